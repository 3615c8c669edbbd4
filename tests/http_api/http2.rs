//! Several requests on one HTTP/2 connection.

use http_body_util::BodyExt;
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use nix::sys::signal::Signal;
use serde_json::json;
use ureq::http::Request;

use crate::client::*;
use crate::common::wait_until;
use crate::start_cluster;

#[test]
fn streams_share_a_connection_within_the_limit_and_survive_a_drain() {
    let (cluster, _) = start_cluster(&["gateway.max_connections=2", "gateway.drain_delay=0s"]);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = Client::builder(TokioExecutor::new())
        .http2_only(true)
        .build_http();
    let prompt: Vec<u32> = (0..30_000).collect();
    let send_request = |max_tokens: u32| {
        let body = json!({
            "prompt": prompt, "max_tokens": max_tokens, "ignore_eos": true, "stream": true,
            "return_token_ids": true,
        });
        let request = Request::post(format!("{}{COMPLETIONS}", cluster.get_gateway_url(0)));
        runtime
            .block_on(client.request(request.body(body.to_string()).unwrap()))
            .unwrap()
    };
    let open_stream = |max_tokens| {
        wait_until("the request is not refused", || {
            Some(send_request(max_tokens)).filter(|reply| reply.status() == 200)
        })
    };
    let read_body = |reply: ureq::http::Response<_>| {
        read_text(
            &runtime
                .block_on(BodyExt::collect(reply.into_body()))
                .unwrap()
                .to_bytes()[..],
        )
    };

    let endless_streams = [open_stream(100_000), open_stream(100_000)];
    assert!(read_body(send_request(1)).contains("gateway.max_connections"));
    drop(endless_streams);
    wait_for_metric(
        &cluster,
        r#"requests_total{outcome="cancelled",reason="disconnect"} 2"#,
    );
    wait_for_metric(&cluster, "open_requests 0");
    wait_for_metric(&cluster, "connections 1");

    let stream = open_stream(100);
    cluster.send_signal("gateway-0", Signal::SIGTERM);
    let body = read_body(stream);
    let events = body
        .strip_suffix("data: [DONE]\n\n")
        .unwrap()
        .split_terminator("\n\n");
    let chunks: Vec<_> = events
        .map(|event| parse_data_line(event.lines().last().unwrap()))
        .collect();
    assert_eq!(collect_token_ids(&chunks), compute_answer(&prompt, 100));
}

#[test]
fn stream_with_an_exhausted_window_is_reset_while_its_neighbor_completes() {
    let (cluster, _) = start_cluster(&["gateway.client_timeout=1s"]);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = Client::builder(TokioExecutor::new())
        .http2_only(true)
        .http2_initial_stream_window_size(1000)
        .build_http();
    // Either stream lasts longer than `gateway.client_timeout`.
    let [stalled_body, read_body] = [100_000, 200].map(|max_tokens| {
        let body =
            json!({"prompt": [1], "max_tokens": max_tokens, "ignore_eos": true, "stream": true});
        let reply = wait_until("the request is not refused", || {
            let request = Request::post(format!("{}{COMPLETIONS}", cluster.get_gateway_url(0)));
            let reply = runtime.block_on(client.request(request.body(body.to_string()).unwrap()));
            Some(reply.unwrap()).filter(|reply| reply.status() == 200)
        });
        reply.into_body().collect()
    });
    let events = runtime.block_on(read_body).unwrap().to_bytes();
    assert!(events.ends_with(b"data: [DONE]\n\n"));
    wait_for_metric(
        &cluster,
        r#"requests_total{outcome="cancelled",reason="disconnect"} 1"#,
    );
    wait_for_metric(&cluster, "open_requests 0");
    wait_for_metric(&cluster, "connections 1");
    runtime.block_on(stalled_body).unwrap_err();
}

#[test]
fn answers_that_share_a_slow_connection_all_arrive() {
    read_over_slow_connection(json!({"max_tokens": 1}));
}

#[test]
fn event_streams_that_share_a_slow_connection_all_arrive() {
    read_over_slow_connection(json!({"max_tokens": 30, "ignore_eos": true, "stream": true}));
}

fn read_over_slow_connection(mut body: serde_json::Value) {
    let (cluster, _) = start_cluster(&["gateway.client_timeout=2s"]);
    let url = cluster.get_gateway_url(0);
    body["prompt"] = " gateway".repeat(4000).into();
    body["return_token_ids"] = true.into();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let socket = tokio::net::TcpStream::connect(url.trim_start_matches("http://")).await;
        let (client, connection) = h2::client::handshake(socket.unwrap()).await.unwrap();
        tokio::spawn(connection);
        let link = tokio::sync::Mutex::new(());
        let downloads = (0..40).map(async |_| {
            let mut stream = loop {
                let request = Request::post(format!("{url}{COMPLETIONS}"))
                    .body(())
                    .unwrap();
                let (reply, mut sender) =
                    client.clone().ready().await?.send_request(request, false)?;
                sender.send_data(body.to_string().into(), true)?;
                let reply = reply.await?;
                if !matches!(reply.status().as_u16(), 429 | 503) {
                    assert_eq!(reply.status(), 200);
                    break reply.into_body();
                }
            };
            while let Some(data) = stream.data().await.transpose()? {
                // All streams together read 125 KB/s.
                let _turn = link.lock().await;
                tokio::time::sleep(std::time::Duration::from_micros(8 * data.len() as u64)).await;
                stream.flow_control().release_capacity(data.len())?;
            }
            Ok::<_, h2::Error>(())
        });
        futures::future::try_join_all(downloads).await.unwrap();
    });
}
