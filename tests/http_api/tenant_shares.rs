//! What one client leaves of a gateway's limits for another tenant.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

use serde_json::json;
use ureq::http::Request;

use crate::client::*;
use crate::common::{TestCluster, wait_until};
use crate::reload::{edit_config, reload_nodes};
use crate::start_cluster;

const TWO_TENANTS: &str =
    r#"security.api_keys=[{key = "heavy", tenant = "heavy"}, {key = "light", tenant = "light"}]"#;

/// Returns the client of the tenant `light`.
fn start_shared_cluster() -> (TestCluster, Client) {
    let (cluster, mut client) = start_cluster(&[
        TWO_TENANTS,
        "gateway.max_connections=8",
        "gateway.client_timeout=100s",
        "gateway.max_body_size=512KiB",
        "gateway.body_memory_limit=1MiB",
    ]);
    client.headers = vec![("authorization", "Bearer light".to_owned())];
    (cluster, client)
}

/// Returns a connection that is idle after one response.
fn open_idle_connection(client: &Client, key: &str) -> TcpStream {
    let mut stream = client.connect();
    write!(
        stream,
        "GET /v1/cache HTTP/1.1\r\nauthorization: Bearer {key}\r\n\r\n"
    )
    .unwrap();
    BufReader::new(&stream).lines().next().unwrap().unwrap();
    stream
}

async fn connect_http2(client: &Client) -> h2::client::SendRequest<bytes::Bytes> {
    let socket = tokio::net::TcpStream::connect(client.url.trim_start_matches("http://")).await;
    let (sender, connection) = h2::client::handshake(socket.unwrap()).await.unwrap();
    tokio::spawn(connection);
    sender
}

fn assert_served(client: &Client) {
    let body = json!({"prompt": [1]});
    let reply = client.send("POST", COMPLETIONS, body.to_string()).unwrap();
    let status = reply.status;
    let response = reply.read_json(status).to_string();
    assert!(!response.contains("gateway.max_connections"), "{response}");
    client.post(COMPLETIONS, &body).read_json(200);
}

#[test]
fn connections_of_one_tenant_and_of_clients_without_a_key_leave_capacity_for_another_tenant() {
    let (_cluster, client) = start_shared_cluster();
    let _silent_connections = [(); 8].map(|()| client.connect());
    let _idle_connections =
        ["invalid", "heavy"].map(|key| [(); 8].map(|()| open_idle_connection(&client, key)));
    assert_served(&client);
}

#[test]
fn unfinished_uploads_of_one_tenant_leave_requests_for_another() {
    let (_cluster, client) = start_shared_cluster();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let (response_sender, responses) = std::sync::mpsc::channel();
    let mut sender = runtime.block_on(connect_http2(&client));
    let refusal = wait_until("an upload is beyond the limit", || {
        let request = Request::post(format!("{}{COMPLETIONS}", client.url))
            .header("authorization", "Bearer heavy");
        sender = runtime.block_on(sender.clone().ready()).unwrap();
        let (response, upload) = sender
            .send_request(request.body(()).unwrap(), false)
            .unwrap();
        let response_sender = response_sender.clone();
        runtime.spawn(async move {
            let _upload = upload;
            let body = response.await.ok()?.into_body().data().await?.ok()?;
            response_sender.send(read_text(&body[..])).ok()
        });
        responses
            .try_iter()
            .find(|body| body.contains("gateway.max_connections"))
    });
    assert_served(&client);
    // `gateway_overload` would count toward withdrawing the gateway.
    assert!(refusal.contains("over_fair_share"), "{refusal}");
}

#[test]
fn the_prompt_ids_of_a_response_count_toward_the_share_of_memory() {
    let (cluster, client) = start_shared_cluster();
    let mut upload = client.connect();
    let head = "authorization: Bearer light\r\ncontent-length: 300001";
    write!(
        upload,
        "POST {COMPLETIONS} HTTP/1.1\r\n{head}\r\n\r\n{}",
        " ".repeat(300_000)
    )
    .unwrap();
    wait_for_metric(&cluster, "body_bytes 300000");
    let mut body = json!({"prompt": "\u{7f}".repeat(100_000), "max_tokens": 1});
    client.post(COMPLETIONS, &body).read_json(200);
    body["return_token_ids"] = true.into();
    let reply = client.send("POST", COMPLETIONS, body.to_string()).unwrap();
    assert_eq!(reply.status, 429);
}

#[test]
fn connections_of_one_tenant_leave_a_share_for_a_tenant_that_a_reload_adds() {
    let (cluster, mut client) = start_cluster(&[
        r#"security.api_keys=[{key = "heavy", tenant = "heavy"}]"#,
        "gateway.max_connections=8",
        "gateway.client_timeout=100s",
    ]);
    edit_config(&cluster, |config| {
        config
            .security
            .api_keys
            .push(kvfleet_config::ApiKey::new("light", "light"));
    });
    reload_nodes(&cluster, &["gateway-0"], "applied");
    let _idle_connections = [(); 8].map(|()| open_idle_connection(&client, "heavy"));
    client.headers = vec![("authorization", "Bearer light".to_owned())];
    assert_served(&client);
}

#[test]
fn a_tenant_that_a_reload_removes_loses_its_share_and_its_connections() {
    let (cluster, client) = start_shared_cluster();
    let mut removed_connection = open_idle_connection(&client, "heavy");
    edit_config(&cluster, |config| drop(config.security.api_keys.remove(0)));
    reload_nodes(&cluster, &["gateway-0"], "applied");
    write!(removed_connection, "GET /health HTTP/1.1\r\n\r\n").unwrap();
    assert!(read_text(removed_connection).contains("connection: close"));
    let _idle_connections = [(); 6].map(|()| open_idle_connection(&client, "light"));
    assert_served(&client);
}

#[cfg(target_os = "linux")]
#[test]
fn http2_input_stays_in_the_socket_until_it_can_be_decompressed() {
    let (cluster, client) = start_cluster(&[
        TWO_TENANTS,
        "gateway.http_threads=1",
        "gateway.client_timeout=100s",
    ]);
    let read_peak_kibibytes = || -> u64 {
        let status = std::fs::read_to_string(format!(
            "/proc/{}/status",
            cluster.get_process("gateway-0")["pid"]
        ))
        .unwrap();
        let mut words = status.split_once("VmHWM:").unwrap().1.split_whitespace();
        words.next().unwrap().parse().unwrap()
    };
    let [start, padding] = [r#"{"prompt": [1,"#, &" ".repeat(1 << 20)].map(|text| {
        let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::best());
        encoder.write_all(text.as_bytes()).unwrap();
        encoder.finish().unwrap()
    });
    let body = bytes::Bytes::from([start, padding.repeat(900)].concat());
    let initial_kibibytes = read_peak_kibibytes();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let mut streams = Vec::new();
        for _ in 0..24 {
            let mut sender = connect_http2(&client).await;
            for _ in 0..16 {
                let request = Request::post(format!("{}{COMPLETIONS}", client.url))
                    .header("authorization", "Bearer heavy")
                    .header("content-encoding", "gzip");
                sender = sender.ready().await.unwrap();
                streams.push(
                    sender
                        .send_request(request.body(()).unwrap(), false)
                        .unwrap(),
                );
            }
        }
        for (_, upload) in &mut streams {
            let _ = upload.send_data(body.clone(), true);
        }
        for (response, _) in &mut streams {
            assert!(response.await.unwrap().status().is_client_error());
        }
    });
    // The decoders take 36 MiB, and the compressed bodies 350 MiB.
    let growth_mebibytes = (read_peak_kibibytes() - initial_kibibytes) >> 10;
    assert!(growth_mebibytes < 128, "{growth_mebibytes} MiB");
}
