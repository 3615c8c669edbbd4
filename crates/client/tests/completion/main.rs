//! The completion client against scripted gateways.

mod mock;

use std::sync::Arc;
use std::time::Duration;

use kvfleet_client::{
    ClientOptions, Completion, CompletionClient, CompletionError, CompletionEvent,
    CompletionRequest, CompletionState, EncodedTokens, ResumePacer, TokenTable,
};
use kvfleet_model::{ModelConfig, generate_reference};
use kvfleet_protocol::{OutputLimits, Timestamp};
use mock::{Behavior, MockGateway, create_response};
use serde_json::json;

/// The answer crosses a block boundary.
const PROMPT: [u32; 509] = [7; 509];
const LIMITS: OutputLimits = OutputLimits {
    max_tokens: 7,
    min_tokens: 7,
    ignore_eos: false,
};
/// Inside the second chunk of the response.
const MID_STREAM_BYTES: usize = 150;

fn create_request() -> CompletionRequest {
    CompletionRequest {
        limits: LIMITS,
        ..CompletionRequest::new("kvfleet-sim", &PROMPT, 7)
    }
}

fn get_expected_tokens() -> Vec<u32> {
    generate_reference(&PROMPT, LIMITS, &ModelConfig::default()).0
}

struct Observation {
    result: Result<Completion, CompletionError>,
    streamed_tokens: Vec<u32>,
    extra_chunk_count: u32,
}

impl Observation {
    fn assert_complete(&self) {
        assert_eq!(self.streamed_tokens, get_expected_tokens());
        assert_eq!(self.result.as_ref().unwrap().tokens, self.streamed_tokens);
    }
}

async fn observe_request(options: &ClientOptions, request: &CompletionRequest) -> Observation {
    let (mut streamed_tokens, mut extra_chunk_count) = (Vec::new(), 0);
    let handle_event = |event: CompletionEvent<'_>| match event {
        CompletionEvent::Tokens(tokens) => streamed_tokens.extend_from_slice(tokens),
        CompletionEvent::ExtraChunk => extra_chunk_count += 1,
        _ => {}
    };
    let result = CompletionClient::new(options)
        .unwrap()
        .complete_prompt(request, handle_event)
        .await;
    Observation {
        result,
        streamed_tokens,
        extra_chunk_count,
    }
}

async fn run_against(
    behaviors: &[Behavior],
    request: &CompletionRequest,
) -> (Observation, Vec<MockGateway>) {
    let gateways =
        futures::future::join_all(behaviors.iter().copied().map(MockGateway::start)).await;
    let options = ClientOptions::new(gateways.iter().map(|gateway| gateway.url.clone()).collect());
    (observe_request(&options, request).await, gateways)
}

#[tokio::test]
async fn body_joins_the_prompt_pieces_and_carries_every_field() {
    let table = TokenTable::new(&[1, 22, u32::MAX, 4]);
    let request = CompletionRequest {
        prompt: vec![
            EncodedTokens::default(),
            table.get_range(1..3),
            EncodedTokens::new(&[0]),
        ],
        priority: -2,
        cache_salt: Some("a\"b".to_owned()),
        api_key: Some("secret".to_owned()),
        ..create_request()
    };
    let (observation, gateways) = run_against(&[Behavior::Answer], &request).await;
    assert_eq!(observation.result.unwrap().cached_tokens, Some(512));
    let received = gateways[0].take_requests().remove(0);
    assert_eq!(received.body["prompt"], json!([22, u32::MAX, 0]));
    assert_eq!(
        (&received.body["priority"], &received.body["cache_salt"]),
        (&json!(-2), &json!("a\"b"))
    );
    assert!(received.head.contains("authorization: bearer secret\r\n"));
    assert!(received.head.contains("x-request-timeout-ms: 10350\r\n"));
}

#[tokio::test]
async fn answer_survives_a_gateway_that_dies_at_any_byte() {
    let body =
        json!({"prompt": PROMPT.as_slice(), "max_tokens": 7, "min_tokens": 7, "ignore_eos": false});
    let response = create_response(&body, Behavior::Answer);
    let finish_end = response.find("\n\ndata: {\"choices\":[],").unwrap() + 1;
    for byte_count in 0..=response.len() {
        let behaviors = [Behavior::CloseAfter(byte_count), Behavior::Answer];
        let (observation, gateways) = run_against(&behaviors, &create_request()).await;
        observation.assert_complete();
        let resume_count = gateways[1].take_requests().len();
        assert_eq!(
            resume_count,
            usize::from(byte_count < finish_end),
            "cut after {byte_count} bytes"
        );
    }
}

#[tokio::test]
async fn answer_survives_a_paused_gateway() {
    let run_paused = async |byte_count| {
        let behaviors = [Behavior::PauseAfter(byte_count), Behavior::Answer];
        run_against(&behaviors, &create_request())
            .await
            .0
            .assert_complete();
    };
    tokio::join!(
        run_paused(0),
        run_paused(MID_STREAM_BYTES),
        run_paused(usize::MAX)
    );
}

#[tokio::test]
async fn answer_survives_a_gateway_that_pauses_while_it_drains() {
    let behaviors = [
        Behavior::PauseInDrainAfter(MID_STREAM_BYTES),
        Behavior::Answer,
    ];
    run_against(&behaviors, &create_request())
        .await
        .0
        .assert_complete();
}

#[tokio::test]
async fn an_attempt_without_a_response_is_resumed_with_its_age() {
    let behaviors = [Behavior::CloseAfter(0), Behavior::Answer];
    let (_, gateways) = run_against(&behaviors, &create_request()).await;
    let has_age = |gateway: &MockGateway| {
        gateway.take_requests()[0]
            .head
            .contains("x-resumed-after-ms: ")
    };
    assert_eq!(Vec::from_iter(gateways.iter().map(has_age)), [false, true]);
}

#[tokio::test]
async fn a_resumed_answer_keeps_the_first_gateways_token_limit() {
    let mut request = create_request();
    (request.limits.min_tokens, request.limits.ignore_eos) = (0, true);
    let (observation, _) =
        run_against(&[Behavior::LimitAndClose, Behavior::Answer], &request).await;
    assert_eq!(
        observation.result.unwrap().tokens,
        get_expected_tokens()[..4]
    );
}

#[tokio::test]
async fn a_resumed_attempt_separates_the_received_tokens_from_the_prompt() {
    let behaviors = [Behavior::LimitAndClose, Behavior::Answer];
    let (_, gateways) = run_against(&behaviors, &create_request()).await;
    let first_body = &gateways[0].take_requests()[0].body;
    assert_eq!(first_body.get("continued_tokens"), None);
    let body = &gateways[1].take_requests()[0].body;
    let received_count = body["prompt"].as_array().unwrap().len() - PROMPT.len();
    assert!(received_count > 0);
    assert_eq!(body["continued_tokens"], received_count);
}

#[tokio::test]
async fn a_resumed_attempt_returns_the_first_gateways_epoch() {
    let behaviors = [Behavior::LimitAndClose, Behavior::Answer];
    let (_, gateways) = run_against(&behaviors, &create_request()).await;
    assert!(
        gateways[1].take_requests()[0]
            .head
            .contains("x-cache-epoch: 77\r\n")
    );
}

#[tokio::test]
async fn slow_request_on_a_live_gateway_times_out_without_moving() {
    let request = CompletionRequest {
        timeout: Duration::from_secs(2),
        ..create_request()
    };
    let (observation, gateways) = run_against(&[Behavior::Hang, Behavior::Answer], &request).await;
    assert_eq!(observation.result, Err(CompletionError::TimedOut));
    assert!(gateways[1].take_requests().is_empty());
}

#[tokio::test]
async fn refusal_is_final_and_becomes_a_failure_while_resuming() {
    let refusal = Behavior::Reject(429, "overloaded");
    let (observation, gateways) =
        run_against(&[refusal, Behavior::Answer], &create_request()).await;
    let retry_after = Some(Duration::from_millis(750));
    assert_eq!(
        observation.result,
        Err(CompletionError::Refused {
            message: "cause overloaded".to_owned(),
            retry_after
        })
    );
    assert!(gateways[1].take_requests().is_empty());
    for byte_count in [0, MID_STREAM_BYTES] {
        let (observation, _) = run_against(
            &[Behavior::CloseAfter(byte_count), refusal],
            &create_request(),
        )
        .await;
        assert!(matches!(
            observation.result,
            Err(CompletionError::Failed { .. })
        ));
    }
}

#[tokio::test]
async fn explicit_errors_end_the_completion() {
    let (observation, _) =
        run_against(&[Behavior::FailStream, Behavior::Answer], &create_request()).await;
    assert_eq!(
        observation.result,
        Err(CompletionError::Failed {
            message: "lost".to_owned()
        })
    );
    assert_eq!(observation.streamed_tokens, get_expected_tokens()[..6]);
    let (observation, _) = run_against(
        &[Behavior::Reject(401, "invalid_api_key")],
        &create_request(),
    )
    .await;
    assert!(!observation.result.unwrap_err().is_retryable());
}

#[tokio::test]
async fn chunk_after_the_outcome_is_reported_and_dropped() {
    let (observation, _) = run_against(&[Behavior::RepeatLastChunk], &create_request()).await;
    observation.assert_complete();
    assert_eq!(observation.extra_chunk_count, 1);
}

#[tokio::test]
async fn closed_port_is_skipped_or_reported() {
    // Bound but not listening, so connections are refused and no other test can take the port.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let closed_url = format!("http://{}", socket.local_addr().unwrap());
    let refusing = MockGateway::start(Behavior::Reject(429, "overloaded")).await;
    let options = ClientOptions::new(vec![closed_url.clone(), refusing.url.clone()]);
    let result = observe_request(&options, &create_request()).await.result;
    assert!(
        matches!(result, Err(CompletionError::Refused { .. })),
        "nothing was sent, so this is no resume"
    );
    let result = observe_request(&ClientOptions::new(vec![closed_url]), &create_request())
        .await
        .result;
    assert!(
        matches!(result, Err(CompletionError::Unreachable { message }) if message.contains("cannot connect"))
    );
}

#[tokio::test]
async fn tls_trusts_only_the_ca_file() {
    let create_identity = || rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let (identity, other_identity) = (create_identity(), create_identity());
    let key = rustls::pki_types::PrivateKeyDer::Pkcs8(identity.signing_key.serialize_der().into());
    let config = rustls::ServerConfig::builder_with_provider(kvfleet_transport::create_provider())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth();
    let config = config
        .with_single_cert(vec![identity.cert.der().clone()], key)
        .unwrap();
    let gateway =
        MockGateway::start_with_tls(Behavior::Answer, Some(Arc::new(config).into())).await;
    let mut options = ClientOptions::new(vec![gateway.url.clone()]);
    assert!(
        format!("{:#}", CompletionClient::new(&options).err().unwrap()).contains("needs a CA file")
    );
    let ca_file = tempfile::NamedTempFile::new().unwrap();
    options.ca_file = Some(ca_file.path().to_owned());
    std::fs::write(&ca_file, identity.cert.pem()).unwrap();
    observe_request(&options, &create_request())
        .await
        .assert_complete();
    std::fs::write(&ca_file, other_identity.cert.pem()).unwrap();
    let result = observe_request(&options, &create_request()).await.result;
    assert!(
        matches!(result, Err(CompletionError::Unreachable { message }) if message.contains("certificate"))
    );

    // A rotation appends an authority while the client exists.
    let client = CompletionClient::new(&options).unwrap();
    std::fs::write(&ca_file, other_identity.cert.pem() + &identity.cert.pem()).unwrap();
    client
        .complete_prompt(&create_request(), |_| {})
        .await
        .unwrap();
}

#[tokio::test]
async fn response_time_excludes_the_clients_own_delay() {
    use std::io::{Read, Write};
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let options = ClientOptions::new(vec![format!("http://{}", listener.local_addr().unwrap())]);
    // Runs on the client's only thread, and blocks it after writing the refusal.
    let refuse_and_block = async {
        loop {
            let stream = listener.accept().await.unwrap().0;
            stream.peek(&mut [0]).await.unwrap();
            let mut stream = stream.into_std().unwrap();
            let mut buffer = [0; 8192];
            let byte_count = stream.read(&mut buffer).unwrap();
            if buffer[..byte_count].starts_with(b"POST") {
                // The kernel enables timestamps shortly after the first socket asks for them.
                std::thread::sleep(Duration::from_millis(100));
                stream
                    .write_all(
                        create_response(&json!({}), Behavior::Reject(429, "overloaded")).as_bytes(),
                    )
                    .unwrap();
                std::thread::sleep(Duration::from_millis(200));
                return stream;
            }
        }
    };
    let mut response_age = Duration::ZERO;
    let (client, request) = (CompletionClient::new(&options).unwrap(), create_request());
    let complete = client.complete_prompt(&request, |event| {
        if let CompletionEvent::Response(head) = event {
            response_age = head.received_at.elapsed();
        }
    });
    let (result, _stream) = tokio::join!(complete, refuse_and_block);
    assert!(
        result.is_err() && response_age >= Duration::from_millis(100),
        "{response_age:?}"
    );
}

#[test]
fn resumed_attempt_keeps_the_first_deadline_and_reduces_the_limits() {
    let at = |milliseconds| Timestamp::ZERO + Duration::from_millis(milliseconds);
    let mut state = CompletionState::new(at(0), LIMITS, Duration::from_secs(10), 2, 3);
    assert_eq!(state.start_attempt(at(0), |_| true).gateway_index, 2);
    state.handle_sent(at(100));
    state.handle_tokens(&[1, 2]);
    assert_eq!(state.handle_interruption("closed"), Ok(Duration::ZERO));
    let attempt = state.start_attempt(at(4000), |index| index != 0);
    state.handle_sent(at(4100));
    assert_eq!(
        (attempt.gateway_index, attempt.limits),
        (1, LIMITS.subtract_tokens(2))
    );
    assert_eq!(
        (attempt.timeout, state.get_expiry()),
        (Duration::from_millis(6080), at(10_080))
    );
}

#[test]
fn resumes_are_spaced_out_within_their_remaining_time() {
    let mut state =
        CompletionState::new(Timestamp::ZERO, LIMITS, Duration::from_millis(1020), 0, 2);
    let mut pacer = ResumePacer::default();
    let mut schedule_all = |state: &CompletionState| -> Vec<u64> {
        (0..200)
            .map(|_| pacer.schedule_attempt(Timestamp::ZERO, state).0 / 1_000_000)
            .collect()
    };
    assert_eq!(
        schedule_all(&state),
        [0; 200],
        "nothing was sent, so these are no resumes"
    );
    state.handle_sent(Timestamp::ZERO);
    state.handle_interruption("closed").unwrap();
    let start_times = schedule_all(&state);
    assert_eq!(
        (start_times[0], start_times[100], start_times[199]),
        (0, 300, 500)
    );
}

#[tokio::test]
async fn the_retry_count_is_sent_only_if_the_request_has_one() {
    let gateway = MockGateway::start(Behavior::Answer).await;
    let client = CompletionClient::new(&ClientOptions::new(vec![gateway.url.clone()])).unwrap();
    for (retry_count, expected) in [(None, None), (Some(3), Some("3"))] {
        let request = CompletionRequest {
            retry_count,
            ..create_request()
        };
        client.complete_prompt(&request, |_| {}).await.unwrap();
        let head = gateway.take_requests().remove(0).head;
        let value = head
            .lines()
            .find_map(|line| line.strip_prefix("x-stainless-retry-count: "));
        assert_eq!(value, expected);
    }
}
