//! Completion and chat streams that are resumed with `Last-Event-ID`.

use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::choices::count_prefill_tokens;
use crate::client::*;
use crate::common::{TestCluster, wait_until};

const TOKEN_COUNT: u32 = 120;

fn start_cluster() -> TestCluster {
    TestCluster::start(&[
        "--prefill",
        "1",
        "--decode",
        "1",
        "--schedulers",
        "1",
        "--gateways",
        "3",
    ])
}

fn build_request(choice_count: usize) -> Value {
    json!({
        "prompt": vec![7; 600], "max_tokens": TOKEN_COUNT, "ignore_eos": true, "n": choice_count,
        "stream": true, "return_token_ids": true, "stream_options": {"include_usage": true},
    })
}

/// One answer, across its connections.
struct Stream<'a> {
    cluster: &'a TestCluster,
    path: &'a str,
    request: Value,
    last_id: String,
    chunks: Vec<Value>,
}

impl<'a> Stream<'a> {
    fn new(cluster: &'a TestCluster, path: &'a str, request: Value) -> Self {
        Self {
            cluster,
            path,
            request,
            last_id: String::new(),
            chunks: Vec::new(),
        }
    }

    fn create_client(&self, gateway_index: usize) -> Client {
        let mut client = Client::new(self.cluster.get_gateway_url(gateway_index));
        client.headers = vec![
            ("last-event-id", self.last_id.clone()),
            ("x-request-timeout-ms", "60000".into()),
        ];
        client
    }

    /// Reads `chunk_count` chunks, or until `[DONE]`. The returned connection stays open.
    fn read_chunks(&mut self, gateway_index: usize, chunk_count: usize) -> Reply {
        let mut reply = self
            .create_client(gateway_index)
            .post(self.path, &self.request);
        assert_eq!(reply.status, 200);
        for _ in 0..chunk_count {
            let (id, chunk) = reply.read_next_event().unwrap();
            if chunk == "[DONE]" {
                break;
            }
            assert!(chunk["error"].is_null(), "{chunk}");
            if !id.is_empty() {
                self.last_id = id;
            }
            self.chunks.push(chunk);
        }
        reply
    }

    fn assert_complete(&self, choice_count: usize) {
        for index in 0..choice_count {
            let chunks = self
                .chunks
                .iter()
                .filter(|chunk| chunk["choices"][0]["index"] == index);
            assert_eq!(
                collect_token_ids(&Vec::from_iter(chunks.cloned())),
                compute_answer(&[7; 600], TOKEN_COUNT)
            );
        }
        let (first, last) = (&self.chunks[0], self.chunks.last().unwrap());
        assert_eq!(
            (&first["id"], &first["created"]),
            (&last["id"], &last["created"])
        );
        assert_eq!(
            last["usage"]["completion_tokens"],
            TOKEN_COUNT * choice_count as u32
        );
    }

    fn join_content(&self) -> String {
        (self.chunks.iter())
            .filter_map(|chunk| chunk["choices"][0]["delta"]["content"].as_str())
            .collect()
    }
}

#[test]
fn choices_survive_a_killed_and_a_paused_gateway_without_a_prefill() {
    let cluster = start_cluster();
    let mut stream = Stream::new(&cluster, COMPLETIONS, build_request(2));
    let _killed = stream.read_chunks(0, 8);
    let prefill_tokens = count_prefill_tokens(&cluster, 1);
    cluster.send_signal("gateway-0", Signal::SIGKILL);
    let paused = stream.read_chunks(1, 2);
    cluster.send_signal("gateway-1", Signal::SIGSTOP);
    stream.read_chunks(2, usize::MAX);
    stream.assert_complete(2);
    assert_eq!(
        stream.chunks.last().unwrap()["usage"]["prompt_tokens_details"]["cached_tokens"],
        0
    );

    cluster.send_signal("gateway-1", Signal::SIGCONT);
    let last_event = paused.read_events().pop().unwrap();
    // On a busy machine, the answer can end before the third gateway attaches.
    assert!(
        last_event.contains("stream_superseded") || last_event == "data: [DONE]",
        "{last_event}"
    );
    assert_eq!(count_prefill_tokens(&cluster, 1), prefill_tokens);
}

#[test]
fn a_chat_with_a_stop_string_resumes_after_each_of_its_events() {
    let cluster = start_cluster();
    let mut request = json!({"messages": [{"role": "user", "content": "a"}], "max_tokens": 40, "ignore_eos": true, "stream": true});
    let mut whole = Stream::new(&cluster, CHAT, request.clone());
    whole.read_chunks(0, usize::MAX);
    let text = whole.join_content();
    let (expected, rest) = text.split_at(text.floor_char_boundary(text.len() / 2));
    request["stop"] = rest[..rest.floor_char_boundary(40)].into();

    let mut reply = Client::new(cluster.get_gateway_url(0)).post(CHAT, &request);
    let mut events = Vec::from_iter(std::iter::from_fn(|| reply.read_next_event()));
    assert_eq!(events.pop().unwrap().1, "[DONE]");
    for (index, (id, _)) in events.iter().enumerate() {
        let mut stream = Stream::new(&cluster, CHAT, request.clone());
        stream.last_id.clone_from(id);
        stream
            .chunks
            .extend(events[..=index].iter().map(|event| event.1.clone()));
        stream.read_chunks(index % 3, usize::MAX);
        assert_eq!(stream.join_content(), expected, "after event {index}");
        for pointer in ["/choices/0/delta/role", "/choices/0/finish_reason"] {
            let values = stream
                .chunks
                .iter()
                .filter_map(|chunk| chunk.pointer(pointer)?.as_str());
            assert_eq!(values.count(), 1, "{pointer} after event {index}");
        }
    }
}

#[test]
fn a_disconnect_frees_the_answer_and_a_resumption_generates_it_again() {
    let cluster = start_cluster();
    let mut stream = Stream::new(&cluster, COMPLETIONS, build_request(1));
    drop(stream.read_chunks(0, 2));
    wait_until("the decode worker is idle", || {
        fetch_admin_page(&cluster, "decode-0", "/state")
            .contains(r#""reservation_count":0"#)
            .then_some(())
    });
    let mut client = stream.create_client(1);
    client.headers.push(("x-regenerate", "false".into()));
    let reply = client.post(COMPLETIONS, &stream.request);
    assert!(reply.get_number("x-admitted-after-ms").is_some());
    assert_eq!(
        reply.read_error(502, "request_failed")["code"],
        "stream_lost"
    );

    // The end of an id is the hash of the client's tokens.
    let valid_id = stream.last_id.clone();
    stream
        .last_id
        .replace_range(valid_id.len() - 8.., "AAAAAAAA");
    let events = stream
        .create_client(1)
        .post(COMPLETIONS, &stream.request)
        .read_events();
    assert!(
        matches!(&events[..], [event] if event.contains("stream_lost")),
        "{events:?}"
    );

    stream.last_id = valid_id;
    stream.read_chunks(1, usize::MAX);
    stream.assert_complete(1);
}

#[test]
fn an_event_id_is_valid_only_for_its_request_and_tenant() {
    let cluster = crate::documents::start_cluster("1", "1", "api.max_tokens_limit=3");
    let request = build_request(1);
    let (id, _) = crate::documents::create_client(&cluster, "a")
        .post(COMPLETIONS, &request)
        .read_next_event()
        .unwrap();
    let mut other_request = request.clone();
    other_request["prompt"][0] = 8.into();
    for (tenant, id, request, expected_status) in [
        ("b", id.as_str(), &request, 400),
        ("a", &id, &other_request, 400),
        ("a", &id, &build_request(2), 400),
        ("a", "17", &request, 400),
        ("a", &id, &request, 200),
    ] {
        let mut client = crate::documents::create_client(&cluster, tenant);
        client.headers.push(("last-event-id", id.to_owned()));
        assert_eq!(client.post(COMPLETIONS, request).status, expected_status);
    }
}

#[test]
fn choices_resume_while_their_first_connection_is_still_served() {
    let cluster = start_cluster();
    let mut stream = Stream::new(&cluster, COMPLETIONS, build_request(3));
    let _first = stream.read_chunks(0, 8);
    let mut client = stream.create_client(1);
    client.headers.push(("x-regenerate", "false".into()));
    let reply = client.post(COMPLETIONS, &stream.request);
    assert_eq!(reply.status, 200);
    stream.chunks.extend(reply.read_chunks());
    stream.assert_complete(3);
}

#[test]
fn a_new_prompt_is_not_cached_for_choices_that_resume_after_their_first_chunk() {
    let cluster = TestCluster::start(&["--prefill", "2", "--decode", "2", "--schedulers", "1"]);
    let mut document = 0;
    let mut count_cached_tokens = || {
        document += 1;
        let mut request = build_request(16);
        (request["prompt"], request["max_tokens"]) = (json!(vec![document; 3020]), json!(5));
        let mut client = Client::new(cluster.get_gateway_url(0));
        let send_request = |client: &Client| {
            let reply = client.send("POST", COMPLETIONS, &request.to_string());
            reply.ok().filter(|reply| reply.status == 200)
        };
        let (id, _) = send_request(&client)?.read_next_event()?;
        client.headers.push(("last-event-id", id));
        let events = send_request(&client)?.read_events();
        let event = events
            .iter()
            .rfind(|event| event.contains("cached_tokens"))?;
        let chunk = parse_data_line(event.lines().last()?);
        chunk["usage"]["prompt_tokens_details"]["cached_tokens"].as_u64()
    };
    // A busy host can refuse a request. The computing choice rarely has the first token.
    let mut uncached_count = 0;
    wait_until("three consecutive answers have no cached tokens", || {
        uncached_count = match count_cached_tokens()? {
            0 => uncached_count + 1,
            _ => 0,
        };
        (uncached_count == 3).then_some(())
    });
}
