//! One flipped byte in a block on a real socket, with and without checksums.
//!
//! The nodes run in this process, because no flag or config key turns checksums off.

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use kvfleet_admin::AdminClient;
use kvfleet_config::{Config, NodeOptions};
use kvfleet_protocol::{
    FetchReply, NodeId, PREAMBLE_BYTES, Role, SchedulerState, SharedFetchFrame, decode_frame,
    encode_frame,
};
use kvfleet_transport::HandshakeRequest;
use kvfleet_worker::driver::{DriverOptions, run_worker};
use serde_json::Value;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio_util::sync::CancellationToken;

const PROMPT_TOKENS: u64 = 2048;

/// The worker whose blocks the proxies corrupt: the first that sends any.
type FaultyHolder = Arc<OnceLock<NodeId>>;

#[derive(Default)]
struct Addresses(Vec<TcpSocket>);

impl Addresses {
    /// Returns a port that only a listener with `SO_REUSEADDR` can take.
    fn reserve_address(&mut self) -> SocketAddr {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_reuseaddr(true).unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        self.0.push(socket);
        self.0.last().unwrap().local_addr().unwrap()
    }

    fn build_options(&mut self, listen: SocketAddr, scheduler: SocketAddr) -> NodeOptions {
        NodeOptions {
            reloader: Default::default(),
            name: None,
            listen: Some(listen),
            advertise: None,
            zone: None,
            domain: None,
            admin_listen: self.reserve_address(),
            schedulers: vec![scheduler.to_string()],
        }
    }
}

/// Returns the payload of the next frame, with its length prefix.
async fn read_frame(reader: &mut (impl AsyncRead + Unpin)) -> std::io::Result<Vec<u8>> {
    let length = reader.read_u32_le().await?;
    let mut frame = length.to_le_bytes().to_vec();
    frame.resize(4 + length as usize, 0);
    reader.read_exact(&mut frame[4..]).await?;
    Ok(frame)
}

/// Flips one bit in each reply with blocks, if `sender` is the faulty holder.
async fn forward_frames(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    sender: Option<NodeId>,
    faulty: &FaultyHolder,
) -> std::io::Result<()> {
    loop {
        let mut bytes = read_frame(&mut reader).await?;
        if let Ok(Some((mut frame, _))) = decode_frame(&bytes, usize::MAX)
            && let SharedFetchFrame::Reply { reply, .. } = &mut frame
            && let FetchReply::Blocks { blocks, .. } = reply
            && sender.is_some_and(|sender| *faulty.get_or_init(|| sender) == sender)
        {
            let mut block_bytes = blocks[0].bytes.to_vec();
            block_bytes[1000] ^= 1;
            blocks[0].bytes = block_bytes.into();
            bytes.clear();
            encode_frame(&frame, &mut bytes)?;
        }
        writer.write_all(&bytes).await?;
    }
}

async fn forward_connection(
    mut dialer: TcpStream,
    target: SocketAddr,
    faulty: FaultyHolder,
) -> std::io::Result<()> {
    let mut listener = TcpStream::connect(target).await?;
    dialer.set_nodelay(true)?;
    listener.set_nodelay(true)?;
    let mut preamble = [0; PREAMBLE_BYTES];
    dialer.read_exact(&mut preamble).await?;
    let handshake = read_frame(&mut dialer).await?;
    listener
        .write_all(&[&preamble[..], &handshake].concat())
        .await?;
    listener.read_exact(&mut preamble).await?;
    dialer.write_all(&preamble).await?;
    let dialer_id = match decode_frame(&handshake, usize::MAX)? {
        Some((HandshakeRequest::SharedFetch { node, .. }, _)) => node,
        _ => None,
    };
    let listener_id = Some(dialer.local_addr()?.into());
    let ((from_dialer, to_dialer), (from_listener, to_listener)) =
        (dialer.split(), listener.split());
    tokio::select! {
        result = forward_frames(from_listener, to_dialer, listener_id, &faulty) => result,
        result = forward_frames(from_dialer, to_listener, dialer_id, &faulty) => result,
    }
}

async fn start_proxy(target: SocketAddr, faulty: FaultyHolder) -> SocketAddr {
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = proxy.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((dialer, _)) = proxy.accept().await {
            tokio::spawn(forward_connection(dialer, target, faulty.clone()));
        }
    });
    address
}

struct RunResult {
    is_success: bool,
    report: Value,
    worker_metrics: String,
}

impl RunResult {
    fn sum_metric(&self, name: &str) -> u64 {
        let values = self
            .worker_metrics
            .lines()
            .filter_map(|line| line.strip_prefix(name));
        values
            .map(|value| value.trim().parse::<u64>().unwrap())
            .sum()
    }
}

/// Sends one request through two prefill workers, one of which corrupts what it serves.
async fn run_one_request(ignores_checksums: bool) -> RunResult {
    let (config, shutdown, faulty) = (
        Config::default(),
        CancellationToken::new(),
        FaultyHolder::default(),
    );
    let mut addresses = Addresses::default();
    let [scheduler, gateway, http_address] = [(); 3].map(|()| addresses.reserve_address());
    let to_admin_url = |options: &NodeOptions| format!("http://{}", options.admin_listen);
    let options = addresses.build_options(scheduler, scheduler);
    let scheduler_url = to_admin_url(&options);
    tokio::spawn(kvfleet_scheduler::run_scheduler(
        config.clone(),
        options,
        None,
        shutdown.clone(),
    ));
    let options = addresses.build_options(gateway, scheduler);
    let gateway_url = to_admin_url(&options);
    tokio::spawn(kvfleet_gateway::run_gateway(
        config.clone(),
        options,
        http_address,
        shutdown.clone(),
    ));
    let mut worker_urls = Vec::new();
    for role in [Role::Prefill, Role::Prefill, Role::Decode, Role::Decode] {
        let address = addresses.reserve_address();
        let mut options = addresses.build_options(address, scheduler);
        if role == Role::Prefill {
            options.advertise = Some(start_proxy(address, faulty.clone()).await.to_string());
        }
        worker_urls.push(to_admin_url(&options));
        let driver_options = DriverOptions {
            ignores_checksums,
            ..DriverOptions::new(role)
        };
        tokio::spawn(run_worker(
            config.clone(),
            options,
            driver_options,
            shutdown.clone(),
        ));
    }

    let admin = AdminClient::new(None);
    let is_ready = async || -> anyhow::Result<bool> {
        admin.get_text(&gateway_url, "/health").await?;
        let scheduler: SchedulerState = admin.get_json(&scheduler_url, "/state").await?;
        Ok(scheduler.index.len() == 4)
    };
    let wait_until_ready = async {
        while !is_ready().await.unwrap_or(false) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait_until_ready)
        .await
        .unwrap();

    let report_file = tempfile::NamedTempFile::new().unwrap();
    let output = tokio::process::Command::new(env!("CARGO_BIN_EXE_kvfleet"))
        .args([
            "bench",
            "--url",
            &format!("http://{http_address}"),
            "--prefill",
            "2",
            "--decode",
            "2",
        ])
        .args([
            "--load",
            "0",
            "--duration",
            "1s",
            "--burst",
            "1",
            "--burst-tokens",
            &PROMPT_TOKENS.to_string(),
        ])
        .arg("--json")
        .arg(report_file.path())
        .output()
        .await
        .unwrap();
    let mut worker_metrics = String::new();
    for url in worker_urls {
        worker_metrics += &admin.get_text(&url, "/metrics").await.unwrap();
    }
    shutdown.cancel();
    let report = serde_json::from_reader(report_file).unwrap_or_else(|_| panic!("{output:?}"));
    RunResult {
        is_success: output.status.success(),
        report,
        worker_metrics,
    }
}

#[tokio::test]
async fn without_checksums_the_answer_changes_and_the_checker_reports_it() {
    let result = run_one_request(true).await;
    let check = &result.report["check"];
    assert_eq!(check["violations"]["wrong_token"]["count"], 1, "{check}");
    assert!(!result.is_success);
    assert_eq!(
        result.sum_metric("kvfleet_prefill_tokens_total"),
        PROMPT_TOKENS
    );
}

#[tokio::test]
async fn with_checksums_the_block_is_recomputed_and_the_answer_is_right() {
    let result = run_one_request(false).await;
    let (check, total) = (&result.report["check"], &result.report["total"]);
    assert!(check["violations"].get("wrong_token").is_none(), "{check}");
    assert!(
        total["completed"] == 1 && check["verified_answer_count"] == 1,
        "{total}"
    );
    assert!(result.sum_metric("kvfleet_checksum_failures_total") >= 1);
    assert!(result.sum_metric("kvfleet_prefill_tokens_total") > PROMPT_TOKENS);
}
