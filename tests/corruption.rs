//! One flipped byte in a block on a real socket, with and without checksums.
//!
//! The nodes run in this process, because no flag or config key turns checksums off.

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use kvfleet_admin::AdminClient;
use kvfleet_config::{Config, NodeOptions};
use kvfleet_protocol::{PREAMBLE_BYTES, Role, SchedulerState, decode_frame};
use kvfleet_transport::Purpose;
use kvfleet_worker::driver::{DriverOptions, run_worker};
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio_util::sync::CancellationToken;

const PROMPT_TOKENS: u64 = 2048;
/// The position in a new fetch connection's replies, inside the first block of 2,048 bytes.
const FLIPPED_OFFSET: usize = 1000;

/// The proxy that corrupts blocks: the first through which a fetch passes.
type FaultyProxy = Arc<OnceLock<SocketAddr>>;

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
            admin_listen: self.reserve_address(),
            schedulers: vec![scheduler.to_string()],
        }
    }
}

async fn forward_connection(
    mut dialer: TcpStream,
    target: SocketAddr,
    faulty: FaultyProxy,
) -> std::io::Result<()> {
    let mut handshake = vec![0; PREAMBLE_BYTES];
    dialer.read_exact(&mut handshake).await?;
    let purpose = loop {
        match decode_frame(&handshake[PREAMBLE_BYTES..], usize::MAX)? {
            Some((purpose, _)) => break purpose,
            None => handshake.push(dialer.read_u8().await?),
        }
    };
    let is_faulty =
        matches!(purpose, Purpose::Fetch { .. }) && *faulty.get_or_init(|| target) == target;
    let mut listener = TcpStream::connect(target).await?;
    dialer.set_nodelay(true)?;
    listener.set_nodelay(true)?;
    listener.write_all(&handshake).await?;
    let ((mut requests, mut to_dialer), (mut replies, mut to_listener)) =
        (dialer.split(), listener.split());
    let forward_replies = async {
        if is_faulty {
            tokio::io::copy(
                &mut (&mut replies).take(FLIPPED_OFFSET as u64),
                &mut to_dialer,
            )
            .await?;
            to_dialer.write_u8(replies.read_u8().await? ^ 1).await?;
        }
        tokio::io::copy(&mut replies, &mut to_dialer).await
    };
    tokio::select! {
        result = forward_replies => result.map(drop),
        result = tokio::io::copy(&mut requests, &mut to_listener) => result.map(drop),
    }
}

async fn start_proxy(target: SocketAddr, faulty: FaultyProxy) -> SocketAddr {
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
        FaultyProxy::default(),
    );
    let mut addresses = Addresses::default();
    let [scheduler, gateway, http_address] = [(); 3].map(|()| addresses.reserve_address());
    let to_admin_url = |options: &NodeOptions| format!("http://{}", options.admin_listen);
    let options = addresses.build_options(scheduler, scheduler);
    let scheduler_url = to_admin_url(&options);
    tokio::spawn(kvfleet_scheduler::run_scheduler(
        config.clone(),
        options,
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
