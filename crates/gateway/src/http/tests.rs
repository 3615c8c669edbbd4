//! A service without schedulers, behind an in-memory HTTP/2 connection.

use std::future::pending;
use std::sync::{Arc, Barrier};
use std::time::{Duration, Instant};

use bytes::Bytes;
use h2::client::SendRequest;
use http::{Method, Request, Response, header};
use kvfleet_config::{Config, NodeOptions};
use kvfleet_protocol::Role;
use kvfleet_transport::Endpoint;
use prometheus_client::registry::Registry;
use serde_json::json;

use super::Service;
use super::http2::serve_http2;
use crate::cpu_pool::CpuPool;
use crate::driver::Driver;
use crate::metrics::Metrics;
use crate::tokenizer::Tokenizer;

async fn start_service() -> (Arc<Service>, SendRequest<Bytes>) {
    let config = Config::default();
    let options = NodeOptions {
        name: None,
        listen: None,
        advertise: None,
        admin_listen: ([127, 0, 0, 1], 0).into(),
        schedulers: Vec::new(),
    };
    let endpoint = Endpoint::bind(&config, &options, Role::Gateway).await;
    let metrics = Arc::new(Metrics::new(&mut Registry::default()));
    let (driver, submitter) = Driver::new(&config, endpoint.unwrap(), metrics.clone());
    tokio::spawn(driver.run());
    let (tokenizer, cpu_pool) = (
        Tokenizer::load(&config).unwrap(),
        CpuPool::start(1).unwrap(),
    );
    let service = Arc::new(Service::new(
        config,
        tokenizer,
        cpu_pool,
        submitter,
        metrics,
        Default::default(),
    ));
    let (client_socket, server_socket) = tokio::io::duplex(1 << 16);
    let server = service.clone();
    tokio::spawn(
        async move { serve_http2(server_socket, &server, &Arc::default(), pending()).await },
    );
    let (client, connection) = h2::client::handshake(client_socket).await.unwrap();
    tokio::spawn(connection);
    (service, client)
}

async fn send_request(
    client: &SendRequest<Bytes>,
    method: Method,
    path: &str,
    body: String,
) -> Response<String> {
    let request = Request::builder()
        .method(method)
        .uri(format!("http://gateway{path}"));
    let mut client = client.clone().ready().await.unwrap();
    let (response, mut sender) = client
        .send_request(request.body(()).unwrap(), false)
        .unwrap();
    sender.send_data(body.into(), true).unwrap();
    let (head, mut stream) = response.await.unwrap().into_parts();
    let mut text = String::new();
    while let Some(data) = stream.data().await {
        text.push_str(str::from_utf8(&data.unwrap()).unwrap());
    }
    Response::from_parts(head, text)
}

#[tokio::test]
async fn a_congested_pool_refuses_long_text_undecoded_but_passes_ids_and_short_text() {
    const CPU_REFUSAL: &str = "no CPU time to parse it";
    let (service, client) = start_service().await;
    let post = |body| send_request(&client, Method::POST, "/v1/completions", body);
    // Only decoding finds that this string has no end.
    let long_text = format!(r#"{{"prompt": "{}"#, "word ".repeat(1000));
    assert_eq!(post(long_text.clone()).await.status(), 400);

    let barrier = Arc::new(Barrier::new(2));
    let job_barrier = barrier.clone();
    service.cpu_pool.submit(Instant::now(), move || {
        job_barrier.wait();
        job_barrier.wait();
    });
    barrier.wait();
    (service.cpu_pool).submit(Instant::now() - Duration::from_secs(1), || {});
    let response = post(long_text).await;
    assert_eq!(response.status(), 429);
    assert!(response.body().contains(CPU_REFUSAL));
    for prompt in [json!("short text"), json!(vec![7; 5000])] {
        // The state machine refuses these, since it has no scheduler.
        let body = post(json!({"prompt": prompt}).to_string())
            .await
            .into_body();
        assert!(
            body.contains("request_refused") && !body.contains(CPU_REFUSAL),
            "{body}"
        );
    }
    barrier.wait();
}

#[tokio::test]
async fn an_http2_head_response_has_the_headers_of_get_and_no_body() {
    let (_service, client) = start_service().await;
    let get = send_request(&client, Method::GET, "/v1/models", String::new()).await;
    let head = send_request(&client, Method::HEAD, "/v1/models", String::new()).await;
    assert!(head.body().is_empty() && head.headers().contains_key(header::DATE));
    assert_eq!(
        head.headers()[header::CONTENT_LENGTH],
        get.body().len().to_string()
    );
}
