//! A service without schedulers, behind an in-memory HTTP/2 connection.

use std::future::{pending, poll_fn};
use std::sync::{Arc, Barrier};
use std::time::Duration;

use bytes::Bytes;
use flate2::write::GzEncoder;
use h2::SendStream;
use h2::client::{ResponseFuture, SendRequest};
use http::{Method, Request, Response, header};
use http_body_util::Either;
use kvfleet_config::{ApiKey, Config, NodeOptions};
use kvfleet_protocol::{Role, TenantId};
use kvfleet_transport::Endpoint;
use prometheus_client::registry::Registry;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::sync::Semaphore;

use super::http2::serve_http2;
use crate::cpu_pool::{CpuPool, Job};
use crate::credentials::watch_credentials;
use crate::driver::Driver;
use crate::http::body::Http2Body;
use crate::http::connection_state::ConnectionState;
use crate::http::socket::SocketActivity;
use crate::http::{CompletionHandler, Router};
use crate::metrics::Metrics;
use crate::models::ModelDiscovery;
use crate::monitoring::{GatewayStatus, Reporter, RequestLog};
use crate::requests::REFUSAL_CUTOFF;

/// Returns the client's end of the connection.
async fn start_server(cpu_pool: CpuPool) -> DuplexStream {
    start_configured_server(cpu_pool, Config::default(), Arc::default()).await
}

async fn start_configured_server(
    cpu_pool: CpuPool,
    config: Config,
    socket: Arc<SocketActivity>,
) -> DuplexStream {
    let models = ModelDiscovery::new(&config).unwrap();
    start_server_with_models(cpu_pool, config, socket, models).await
}

async fn start_server_with_models(
    cpu_pool: CpuPool,
    config: Config,
    socket: Arc<SocketActivity>,
    models: ModelDiscovery,
) -> DuplexStream {
    let config = Arc::new(config);
    let router = create_router(cpu_pool, config.clone(), models).await;
    let mut state = ConnectionState::new(Arc::new(Semaphore::new(1)), Default::default());
    state.socket = socket;
    let state = Arc::new(state);
    let (client, server) = tokio::io::duplex(1 << 16);
    tokio::spawn(async move { serve_http2(server, &router, &config, &state, pending()).await });
    client
}

async fn create_router(
    cpu_pool: CpuPool,
    config: Arc<Config>,
    models: ModelDiscovery,
) -> Arc<Router> {
    let options = NodeOptions {
        reloader: Default::default(),
        name: None,
        listen: None,
        advertise: None,
        zone: None,
        domain: None,
        admin_listen: ([127, 0, 0, 1], 0).into(),
        schedulers: Vec::new(),
    };
    let endpoint = Endpoint::bind(&config, &options, Role::Gateway).await;
    let status = GatewayStatus::new(Default::default());
    let metrics = Arc::new(Metrics::new(&mut Registry::default(), status.clone()));
    let log = Arc::new(RequestLog::new(config.scheduler.decision_history));
    let reporter = Reporter::new(status.clone(), log.clone());
    let (driver, submitter) =
        Driver::new(&config, endpoint.unwrap(), status.clone(), reporter, models);
    tokio::spawn(driver.run());
    let sinks = Arc::new(crate::http::RecordSinks {
        clock: submitter.clock,
        metrics: metrics.clone(),
        log,
        usage_log: None,
        tracer: None,
    });
    let completions =
        CompletionHandler::new(config.clone(), cpu_pool, submitter, None, metrics.clone());
    let credentials = watch_credentials(&config.security, &options.reloader).unwrap();
    Arc::new(Router::new(config, credentials, status, completions, sinks))
}

async fn connect_client(cpu_pool: CpuPool) -> SendRequest<Bytes> {
    let (client, connection) = h2::client::handshake(start_server(cpu_pool).await)
        .await
        .unwrap();
    tokio::spawn(connection);
    client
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

fn start_pool() -> CpuPool {
    CpuPool::start(2, Duration::from_millis(500)).unwrap()
}

/// A gigabyte of text, whose step ends at the barrier.
struct BlockedJob(Arc<Barrier>);

impl Job for BlockedJob {
    fn get_remaining_bytes(&self) -> usize {
        1 << 30
    }

    fn is_urgent(&self) -> bool {
        false
    }

    fn is_long(&self) -> bool {
        true
    }

    fn run_step(self: Box<Self>) -> Option<Box<dyn Job>> {
        self.0.wait();
        None
    }
}

#[tokio::test]
async fn a_congested_pool_refuses_long_text_undecoded_but_passes_ids_and_short_text() {
    const CPU_REFUSAL: &str = "no CPU time to parse it";
    let client = connect_client(start_pool()).await;
    // Only decoding finds that this string has no end.
    let long_text = format!(r#"{{"prompt": "{}"#, "word ".repeat(1000));
    let response = send_request(&client, Method::POST, "/v1/completions", long_text.clone());
    assert_eq!(response.await.status(), 400);

    let barrier = Arc::new(Barrier::new(2));
    let cpu_pool = start_pool();
    cpu_pool.submit(
        TenantId::from_name("default"),
        Box::new(BlockedJob(barrier.clone())),
    );
    let client = connect_client(cpu_pool).await;
    let post = |body| send_request(&client, Method::POST, "/v1/completions", body);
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

/// An empty step that passes the barrier twice, and so takes a thread's core away in between.
struct StalledJob(Arc<Barrier>);

impl Job for StalledJob {
    fn get_remaining_bytes(&self) -> usize {
        0
    }

    fn is_urgent(&self) -> bool {
        false
    }

    fn is_long(&self) -> bool {
        false
    }

    fn run_step(self: Box<Self>) -> Option<Box<dyn Job>> {
        self.0.wait();
        self.0.wait();
        None
    }
}

/// Known issue: a request has no estimate until its whole body is parsed.
#[tokio::test]
#[should_panic(expected = "no CPU time to parse it")]
async fn a_body_of_many_elements_is_judged_on_an_estimate_while_the_cores_are_slow() {
    let (barrier, cpu_pool) = (Arc::new(Barrier::new(3)), start_pool());
    for _ in 0..2 {
        let job = Box::new(StalledJob(barrier.clone()));
        cpu_pool.submit(TenantId::from_name("other"), job);
    }
    barrier.wait();
    let client = connect_client(cpu_pool).await;
    let request = json!({"messages": vec![json!({"role": "user", "content": "a"}); 10_000]});
    let path = "/v1/chat/completions";
    let response = send_request(&client, Method::POST, path, request.to_string()).await;
    barrier.wait();
    // The state machine gives 503, since it has no scheduler.
    assert_eq!(response.status(), 503, "{}", response.body());
}

#[tokio::test]
async fn an_open_request_keeps_no_reference_to_its_read_buffer() {
    let config = Arc::new(Config::default());
    let models = ModelDiscovery::new(&config).unwrap();
    let router = create_router(start_pool(), config, models).await;
    let state = ConnectionState::new(Arc::new(Semaphore::new(1)), Default::default()).into();
    let (client, server) = tokio::io::duplex(1 << 16);
    let (mut client, connection) = h2::client::handshake(client).await.unwrap();
    tokio::spawn(connection);
    let mut server = h2::server::handshake(server).await.unwrap();
    for path in ["/v1/completions", "/tokenize"] {
        let request = Request::post("http://gateway/").body(()).unwrap();
        client = client.ready().await.unwrap();
        let _upload = client.send_request(request, false).unwrap();
        let (request, _responder) = server.accept().await.unwrap().unwrap();
        let mut request =
            request.map(|stream| Either::Right(Http2Body::new(stream, &Default::default())));
        let buffer = Bytes::from(path.to_owned());
        *request.uri_mut() = http::Uri::from_maybe_shared(buffer.clone()).unwrap();
        let value = http::HeaderValue::from_maybe_shared(buffer.clone()).unwrap();
        request.headers_mut().insert("x-padding", value);
        let mut handling = Box::pin(router.handle_request(request, &state));
        assert!(futures::poll!(&mut handling).is_pending());
        assert!(buffer.is_unique(), "{path}");
    }
}

#[tokio::test]
async fn an_http2_head_response_has_the_headers_of_get_and_no_body() {
    let client = connect_client(start_pool()).await;
    let get = send_request(&client, Method::GET, "/v1/models", String::new()).await;
    let head = send_request(&client, Method::HEAD, "/v1/models", String::new()).await;
    assert!(head.body().is_empty() && head.headers().contains_key(header::DATE));
    assert_eq!(
        head.headers()[header::CONTENT_LENGTH],
        get.body().len().to_string()
    );
}

#[tokio::test]
async fn many_cancellations_in_one_read_leave_the_connection_open() {
    const HEADERS: u8 = 1;
    const RST_STREAM: u8 = 3;
    const SETTINGS: u8 = 4;
    const GOAWAY: u8 = 7;
    const END_STREAM_AND_HEADERS: u8 = 5;
    const CANCEL: u32 = 8;
    const LAST_STREAM_ID: u32 = 201;
    // `GET http://g/` in HPACK.
    const REQUEST: &[u8] = b"\x82\x86\x84\x01\x01g";
    let mut input = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
    let mut append_frame = |kind, flags, stream_id: u32, payload: &[u8]| {
        input.extend([0, 0, payload.len() as u8, kind, flags]);
        input.extend(stream_id.to_be_bytes().iter().chain(payload));
    };
    append_frame(SETTINGS, 0, 0, &[]);
    for stream_id in (1..LAST_STREAM_ID).step_by(2) {
        append_frame(HEADERS, END_STREAM_AND_HEADERS, stream_id, REQUEST);
        append_frame(RST_STREAM, 0, stream_id, &CANCEL.to_be_bytes());
    }
    append_frame(HEADERS, END_STREAM_AND_HEADERS, LAST_STREAM_ID, REQUEST);
    let mut client = start_server(start_pool()).await;
    client.write_all(&input).await.unwrap();
    loop {
        let [length @ .., kind] = client.read_u32().await.unwrap().to_be_bytes();
        let _flags = client.read_u8().await.unwrap();
        let stream_id = client.read_u32().await.unwrap();
        assert_ne!(kind, GOAWAY);
        if (kind, stream_id) == (HEADERS, LAST_STREAM_ID) {
            break;
        }
        let mut payload = vec![0; u16::from_be_bytes([length[1], length[2]]).into()];
        client.read_exact(&mut payload).await.unwrap();
    }
}

async fn assert_complete_431(header_bytes: usize) {
    let request =
        Request::get("http://gateway/health").header("x-padding", "a".repeat(header_bytes));
    let mut client = connect_client(start_pool()).await.ready().await.unwrap();
    let (response, _) = (client.send_request(request.body(()).unwrap(), true)).unwrap();
    let response = response.await.unwrap();
    assert_eq!(response.status(), 431);
    assert!(response.headers().contains_key("x-request-id"));
    let body = response.into_body().data().await.unwrap().unwrap();
    assert!(str::from_utf8(&body).unwrap().contains("headers_too_large"));
}

#[tokio::test]
async fn an_http2_431_has_a_request_id() {
    assert_complete_431(33_000).await;
    assert_complete_431(65_000).await;
}

/// Known issue: the `h2` crate answers by itself beyond the size that its SETTINGS frame announces.
#[tokio::test]
#[should_panic(expected = "x-request-id")]
async fn an_http2_431_beyond_the_announced_size_has_a_request_id() {
    assert_complete_431(66_000).await;
}

/// A truncated trailer ends the request with a 400 right after its decoding. Parsing may wait for
/// another thread, which would reorder the responses.
fn create_truncated_gzip(decoded_bytes: usize) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), flate2::Compression::default());
    std::io::Write::write_all(&mut encoder, &vec![b' '; decoded_bytes]).unwrap();
    let mut body = encoder.finish().unwrap();
    body.pop();
    body
}

/// Sends a gzip body for each tenant and decompressed size. Returns how many ended before the last.
async fn count_earlier_responses(tenants: &[&str], uploads: &[(&str, usize)]) -> usize {
    let mut config = Config::default();
    config.security.api_keys = Vec::from_iter(tenants.iter().map(|&name| ApiKey::new(name, name)));
    let server = start_configured_server(start_pool(), config, Arc::default()).await;
    let (mut client, connection) = h2::client::handshake(server).await.unwrap();
    tokio::spawn(connection);
    let mut responses = tokio::task::JoinSet::new();
    for (index, &(tenant, byte_count)) in uploads.iter().enumerate() {
        let body = create_truncated_gzip(byte_count);
        let request = Request::post("http://gateway/v1/completions")
            .header(header::AUTHORIZATION, format!("Bearer {tenant}"))
            .header(header::CONTENT_ENCODING, "gzip");
        client = client.ready().await.unwrap();
        let (response, mut upload) = client
            .send_request(request.body(()).unwrap(), false)
            .unwrap();
        upload.send_data(body.into(), true).unwrap();
        responses.spawn(async move {
            assert_eq!(response.await.unwrap().status(), 400);
            index
        });
    }
    let indices = responses.join_all().await;
    (indices.iter().position(|&index| index + 1 == uploads.len())).unwrap()
}

#[tokio::test]
async fn a_body_does_not_wait_for_the_earlier_bodies_of_another_tenant() {
    let mut uploads = vec![("heavy", 512 << 10); 200];
    uploads.push(("light", 512 << 10));
    let earlier_count = count_earlier_responses(&["heavy", "light"], &uploads).await;
    assert!(earlier_count < 100, "{earlier_count}");
}

#[tokio::test]
async fn a_typical_gzip_body_ends_before_the_next_one_starts() {
    let uploads = [("sole", 350_000), ("sole", 1)];
    assert_eq!(count_earlier_responses(&["sole"], &uploads).await, 1);
}

/// Starts `body_count` gzip requests, and waits until the gateway asks for their bodies.
async fn start_uploads(
    server: DuplexStream,
    body_count: usize,
) -> Vec<(ResponseFuture, SendStream<Bytes>)> {
    let (mut client, connection) = h2::client::handshake(server).await.unwrap();
    tokio::spawn(connection);
    let mut uploads = Vec::new();
    for _ in 0..body_count {
        let request = Request::post("http://gateway/v1/completions")
            .header(header::EXPECT, "100-continue")
            .header(header::CONTENT_ENCODING, "gzip");
        client = client.ready().await.unwrap();
        let (mut response, upload) = client
            .send_request(request.body(()).unwrap(), false)
            .unwrap();
        poll_fn(|context| response.poll_informational(context))
            .await
            .unwrap()
            .unwrap();
        uploads.push((response, upload));
    }
    uploads
}

/// Starts `body_count` requests, whose bodies the gateway then reads at their cutoff. Returns how many
/// it decodes to their end.
async fn count_overdue_decodings(body_count: usize, decoded_bytes: usize) -> usize {
    let socket = Arc::<SocketActivity>::default();
    let server = start_configured_server(start_pool(), Config::default(), socket.clone()).await;
    let mut uploads = start_uploads(server, body_count).await;
    // A body is never older than its headers.
    tokio::time::sleep(REFUSAL_CUTOFF).await;
    socket.set_read_wait(REFUSAL_CUTOFF);
    let body = Bytes::from(create_truncated_gzip(decoded_bytes));
    for (_, upload) in &mut uploads {
        upload.send_data(body.clone(), true).unwrap();
    }
    let mut decoded_count = 0;
    for (response, _) in uploads {
        match response.await.unwrap().status().as_u16() {
            400 => decoded_count += 1,
            status => assert_eq!(status, 429),
        }
    }
    decoded_count
}

/// Known issue: a request is decided only after its whole body is decoded, because the options and
/// the keys of its prompt are unknown until then.
#[tokio::test]
#[should_panic(expected = "bodies were decoded after the cutoff")]
async fn large_bodies_are_refused_at_their_cutoff_without_decoding_the_rest() {
    let decoded_count = count_overdue_decodings(12, 2 << 20).await;
    assert_eq!(decoded_count, 0, "bodies were decoded after the cutoff");
}

/// Known issue: the decompressed size of a body is unknown until it is decoded, so the refusal for
/// memory comes only when the decoded bytes reach the limit.
#[tokio::test]
#[should_panic(expected = "the refusal for body memory came after")]
async fn a_body_that_exhausts_the_body_memory_is_refused_within_50_milliseconds() {
    let mut config = Config::default();
    // As if other bodies held the rest of the memory.
    config.gateway.body_memory_limit = "8MiB".parse().unwrap();
    let server = start_configured_server(start_pool(), config, Arc::default()).await;
    let (response, mut upload) = start_uploads(server, 1).await.remove(0);
    let body = create_truncated_gzip(8 << 20);
    upload.send_data(body.into(), true).unwrap();
    // Gives each turn of the decoder a minimum duration on any CPU.
    tokio::spawn(poll_fn(|context| {
        std::thread::sleep(Duration::from_millis(10));
        context.waker().wake_by_ref();
        std::task::Poll::<()>::Pending
    }));
    let (head, mut body) = response.await.unwrap().into_parts();
    let error = body.data().await.unwrap().unwrap();
    let error = str::from_utf8(&error).unwrap();
    assert!(
        head.status == 429 && error.contains("body_memory_limit"),
        "{error}"
    );
    let latency = head.headers["x-refused-after-ms"].to_str().unwrap();
    assert!(
        latency.parse::<f64>().unwrap() <= 50.0,
        "the refusal for body memory came after {latency} ms"
    );
}

/// Known issue: each body whose headers were accepted is decoded to its end, even beyond its cutoff,
/// so the work that precedes a burst's last refusal grows with the number of bodies.
#[tokio::test]
#[should_panic(expected = "64 MB were decoded after the cutoff")]
async fn the_decoding_of_a_burst_after_its_cutoff_is_bounded() {
    let megabytes = count_overdue_decodings(64, 1_000_000).await;
    assert!(
        megabytes <= 8,
        "{megabytes} MB were decoded after the cutoff"
    );
}

#[tokio::test]
async fn a_resumption_adds_no_token_ids_to_the_cache() {
    check_segment_counts(&[
        ("x-cache-epoch", "deleted", 0),
        ("x-cache-epoch", "7", 0),
        ("x-resumed-after-ms", "900", 0),
        ("x-request-id", "a", 1),
    ])
    .await;
}

#[tokio::test]
async fn a_resumption_that_no_deletion_covers_keeps_its_token_ids_for_a_retry() {
    for (name, value, is_covered) in [
        ("x-cache-epoch", "0", false),
        ("x-resumed-after-ms", "900", false),
        ("x-cache-epoch", "7", true),
        ("x-cache-epoch", "deleted", true),
    ] {
        let config = Config::default();
        let models = ModelDiscovery::new(&config).unwrap();
        let versions = models.watch_catalog().borrow().resolve_name(None).unwrap();
        let server = start_server_with_models(start_pool(), config, Arc::default(), models);
        let (client, connection) = h2::client::handshake(server.await).await.unwrap();
        tokio::spawn(connection);
        let body = json!({"messages": [{"role": "user", "content": "word ".repeat(2000)}]});
        let get_segment_count =
            || (versions[0].tokenizer.prompt_builder).get_cached_segment_count();
        // Each attempt is refused, for lack of a scheduler. A busy gateway refuses some before they are tokenized.
        for _ in 0..if is_covered { 5 } else { 1000 } {
            let request = Request::post("http://gateway/v1/chat/completions").header(name, value);
            let mut client = client.clone().ready().await.unwrap();
            let (response, mut sender) =
                (client.send_request(request.body(()).unwrap(), false)).unwrap();
            sender.send_data(body.to_string().into(), true).unwrap();
            assert!([429, 503].contains(&response.await.unwrap().status().as_u16()));
            if get_segment_count() > 0 {
                break;
            }
        }
        assert_eq!(get_segment_count() == 0, is_covered, "{name}: {value}");
    }
}

/// Each case is a chat's header, its value, and the count of cached segments after that chat.
async fn check_segment_counts(cases: &[(&str, &str, usize)]) {
    let mut config = Config::default();
    config.model.context_limit = 1024;
    let models = ModelDiscovery::new(&config).unwrap();
    let versions = models.watch_catalog().borrow().resolve_name(None).unwrap();
    let tokenizer = &versions[0].tokenizer;
    let server = start_server_with_models(start_pool(), config, Arc::default(), models);
    let (client, connection) = h2::client::handshake(server.await).await.unwrap();
    tokio::spawn(connection);
    // The chat proves too long only after it is tokenized. A busy gateway refuses it earlier.
    let message = json!({"role": "user", "content": "word ".repeat(2000)});
    let body = json!({"messages": [message]});
    let count_segments_after = async |name: &str, value: &str| {
        for _ in 0..1000 {
            let request = Request::post("http://gateway/v1/chat/completions").header(name, value);
            let mut client = client.clone().ready().await.unwrap();
            let (response, mut sender) =
                (client.send_request(request.body(()).unwrap(), false)).unwrap();
            sender.send_data(body.to_string().into(), true).unwrap();
            let data = response.await.unwrap().into_body().data().await;
            let error = String::from_utf8(data.unwrap().unwrap().into()).unwrap();
            if !error.contains("request_refused") {
                assert!(error.contains("context_length_exceeded"), "{error}");
                return tokenizer.prompt_builder.get_cached_segment_count();
            }
        }
        panic!("every request with {name} was refused");
    };
    for &(name, value, expected_count) in cases {
        assert_eq!(
            count_segments_after(name, value).await,
            expected_count,
            "{name}: {value}"
        );
    }
}
