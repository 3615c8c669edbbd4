//! Refusals, failures, disconnects and drains.

use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::client::*;
use crate::common::wait_until;
use crate::start_cluster;

fn build_request(max_tokens: u32, is_streaming: bool) -> Value {
    json!({
        "prompt": [1, 2, 3], "max_tokens": max_tokens, "ignore_eos": true, "stream": is_streaming,
        "return_token_ids": true,
    })
}

#[test]
fn lost_workers_fail_open_requests_explicitly_and_refuse_new_ones() {
    let (cluster, client) = start_cluster(&[]);
    let stream = client.post(COMPLETIONS, &build_request(5000, true));
    let whole = std::thread::scope(|scope| {
        let whole = scope.spawn(|| client.post(COMPLETIONS, &build_request(5000, false)));
        wait_for_metric(&cluster, "open_requests 2");
        // Tokens of a later request show that the one before it is past admission.
        client
            .post(COMPLETIONS, &build_request(10, false))
            .read_json(200);
        wait_for_metric(&cluster, "open_requests 2");
        cluster.send_signal("decode-0", Signal::SIGKILL);
        whole.join().unwrap()
    });
    assert!(whole.get_number("x-admitted-after-ms").is_some());
    whole.read_error(502, "request_failed");

    let mut events = stream.read_events();
    let error_event = events.pop().unwrap();
    let [name, comment, data] = error_event.lines().collect::<Vec<_>>()[..] else {
        panic!("{error_event}")
    };
    let error = &parse_data_line(data)["error"];
    assert_eq!(name, "event: error");
    assert_eq!(comment.strip_prefix(": "), error["message"].as_str());
    assert_eq!(
        (&error["type"], &error["retryable"]),
        (&json!("request_failed"), &json!(true))
    );
    let chunks: Vec<_> = events.iter().map(|event| parse_data_line(event)).collect();
    assert!(
        chunks
            .iter()
            .all(|chunk| chunk["choices"][0]["finish_reason"].is_null())
    );
    assert!(compute_answer(&[1, 2, 3], 5000).starts_with(&collect_token_ids(&chunks)));

    let refusal = client
        .send("POST", COMPLETIONS, &build_request(1, true).to_string())
        .unwrap();
    assert_eq!(refusal.get_number("x-admitted-after-ms"), None);
    assert!(refusal.get_number("x-refused-after-ms").is_some());
    assert_eq!(refusal.get_number("retry-after"), Some(1));
    assert!(refusal.get_number("retry-after-ms").is_some());
    refusal.read_error(503, "request_refused");
    wait_until("/health fails", || {
        (client.get("/health").status == 503).then_some(())
    });
}

#[test]
fn only_retries_are_shed_while_prefill_has_no_spare_capacity() {
    let (cluster, _) = start_cluster(&["hardware.prefill_tokens_per_second=100"]);
    let url = cluster.get_gateway_url(0);
    // The prompt computes for 5 minutes. Returns `None` once the gateway is killed.
    let fetch_error_code = |token: u32, retry_count: Option<&str>| {
        let mut client = Client::new(url);
        client
            .headers
            .push(("x-request-timeout-ms", "3600000".to_owned()));
        client
            .headers
            .extend(retry_count.map(|count| ("x-stainless-retry-count", count.to_owned())));
        let reply = client
            .send(
                "POST",
                COMPLETIONS,
                &json!({"prompt": vec![token; 30_000]}).to_string(),
            )
            .ok()?;
        let status = reply.status;
        Some(reply.read_json(status)["error"]["code"].clone())
    };
    // A lack of CPU time can cause other refusals.
    let has_expected_codes = |round: u32| {
        [
            (0, Some("0"), "prefill_overload"),
            (1, Some("2"), "over_fair_share"),
            (2, None, "prefill_overload"),
            (2, Some("no count"), "over_fair_share"),
        ]
        .into_iter()
        .all(|(index, count, code)| fetch_error_code(3 * round + index, count) == Some(json!(code)))
    };
    std::thread::scope(|scope| {
        scope.spawn(|| while fetch_error_code(0, Some("1")).is_some() {});
        let is_expected = (1..300).any(|round| {
            std::thread::sleep(std::time::Duration::from_millis(100));
            wait_for_metric(&cluster, "open_requests 1");
            has_expected_codes(round)
        });
        cluster.send_signal("gateway-0", Signal::SIGKILL);
        assert!(is_expected);
    });
}

#[test]
fn request_does_not_outlive_its_timeout_header() {
    let (_cluster, mut client) = start_cluster(&[]);
    client
        .headers
        .push(("x-request-timeout-ms", "300".to_owned()));
    let reply = client
        .send(
            "POST",
            COMPLETIONS,
            &build_request(100_000, false).to_string(),
        )
        .unwrap();
    match reply.get_number("x-admitted-after-ms") {
        Some(_) => reply.read_error(504, "request_failed"),
        None => reply.read_error(429, "request_refused"),
    };
}

#[test]
fn disconnect_cancels_the_work() {
    let (cluster, client) = start_cluster(&[]);
    let stream = client.post(COMPLETIONS, &build_request(100_000, true));
    let body = build_request(100_000, false).to_string();
    let upload = wait_until("both requests are open", || {
        let mut upload = client.start_upload(body.len());
        std::io::Write::write_all(&mut upload, body.as_bytes()).unwrap();
        client
            .post(COMPLETIONS, &build_request(10, false))
            .read_json(200);
        fetch_admin_page(&cluster, "gateway-0", "/state")
            .contains(r#""open_request_count":2"#)
            .then_some(upload)
    });
    drop((stream, upload));
    wait_for_metric(
        &cluster,
        r#"requests_total{outcome="cancelled",reason="disconnect"} 2"#,
    );
    wait_for_metric(&cluster, "open_requests 0");
    wait_until("the worker has no reservation", || {
        fetch_admin_page(&cluster, "decode-0", "/state")
            .contains(r#""reservation_count":0"#)
            .then_some(())
    });
}

#[test]
#[should_panic(expected = "the answer was not cancelled")]
fn known_issue_a_disconnect_after_extra_bytes_cancels_the_work() {
    let (cluster, client) = start_cluster(&[]);
    let body = build_request(400, false).to_string();
    let is_idle =
        || fetch_admin_page(&cluster, "gateway-0", "/state").contains(r#""open_request_count":0"#);
    let upload = wait_until("the request is open", || {
        let mut upload = client.start_upload(body.len());
        std::io::Write::write_all(&mut upload, format!("{body}\r\n").as_bytes()).unwrap();
        (client.post(COMPLETIONS, &build_request(10, false))).read_json(200);
        (!is_idle()).then_some(upload)
    });
    drop(upload);
    wait_for_metric(&cluster, "open_requests 0");
    let metrics = fetch_admin_page(&cluster, "gateway-0", "/metrics");
    let sample = r#"requests_total{outcome="cancelled",reason="disconnect"} 1"#;
    assert!(metrics.contains(sample), "the answer was not cancelled");
}

#[test]
fn draining_gateway_finishes_its_requests_and_closes_its_connections() {
    let (cluster, client) = start_cluster(&["gateway.drain_delay=3s"]);
    let idle_connection = client.connect();
    let stream = client.post(COMPLETIONS, &build_request(400, true));
    cluster.send_signal("gateway-0", Signal::SIGTERM);
    wait_until("/health fails", || {
        (client.get("/health").status == 503).then_some(())
    });

    let late_reply = client.post(COMPLETIONS, &build_request(2, false));
    assert_eq!(late_reply.headers["connection"], "close");
    late_reply.read_json(200);
    assert_eq!(read_text(idle_connection), "");
    assert!(client.send("GET", "/health", "").is_err());
    assert_eq!(
        collect_token_ids(&stream.read_chunks()),
        compute_answer(&[1, 2, 3], 400)
    );
    let admin_client = Client::new(
        cluster.get_process("gateway-0")["admin_url"]
            .as_str()
            .unwrap(),
    );
    let admin_address = admin_client.url.trim_start_matches("http://");
    wait_until("the gateway exits", || {
        std::net::TcpStream::connect(admin_address).err()
    });
}

#[test]
fn a_stream_gets_an_outcome_when_up_stops() {
    let (mut cluster, client) = start_cluster(&["worker.drain_timeout=100ms"]);
    let stream = client.post(COMPLETIONS, &build_request(100_000, true));
    let events = std::thread::spawn(|| stream.read_events());
    assert!(cluster.stop().success());
    let last_event = events.join().unwrap().pop().unwrap();
    assert!(last_event.starts_with("event: error"), "{last_event}");
}
