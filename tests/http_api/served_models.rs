//! One gateway in front of deployments with different tokenizers, templates, limits and block sizes.

use std::collections::BTreeSet;

use kvfleet_model::{ModelConfig, generate_reference, mix};
use kvfleet_protocol::OutputLimits;
use nix::sys::signal::Signal;
use serde_json::{Map, Value, json};

use crate::client::*;
use crate::common::{TestCluster, wait_until};
use crate::documents::*;

const NEW_WORKERS: [&str; 2] = ["prefill-1", "decode-1"];
/// Its block size is no slot size of a worker with another geometry.
const NEW_BLOCK_TOKENS: u32 = 274;
const NEW_VERSION: &str = "v2";

fn start_two_pairs() -> (TestCluster, Client) {
    let cluster = start_cluster("2", "2", "gateway.drain_delay=0s");
    let client = create_client(&cluster, "a");
    (cluster, client)
}

fn stop_worker(cluster: &TestCluster, name: &str) {
    cluster.send_signal(name, Signal::SIGTERM);
    wait_for_exit(cluster, name);
}

fn wait_for_worker(cluster: &TestCluster, name: &str) {
    let url = cluster.get_process(name)["admin_url"].as_str().unwrap();
    wait_until("the worker is healthy", || {
        ureq::get(format!("{url}/health")).call().ok()
    });
}

fn format_word(id: u32) -> String {
    String::from_iter(
        mix(id.into())
            .to_le_bytes()
            .map(|byte| char::from(b'a' + byte % 26)),
    )
}

/// Restarts [`NEW_WORKERS`] with `settings`, another block size, and a tokenizer of [`format_word`] that takes
/// several parts to send. Its template appends word 1. Its files are gone when this returns.
fn start_new_workers(cluster: &TestCluster, settings: &[&str]) -> [RestartedNode; 2] {
    let directory = tempfile::tempdir().unwrap();
    let vocabulary = Map::from_iter((0..50_000).map(|id| (format_word(id), id.into())));
    let tokenizer = json!({
        "version": "1.0", "added_tokens": [], "pre_tokenizer": {"type": "WhitespaceSplit"},
        "model": {"type": "WordLevel", "vocab": vocabulary, "unk_token": format_word(0)},
    });
    std::fs::write(
        directory.path().join("tokenizer.json"),
        tokenizer.to_string(),
    )
    .unwrap();
    let template = "{% for message in messages %}{{ message.content }} {% endfor %}".to_owned()
        + &format_word(1);
    std::fs::write(directory.path().join("chat_template.jinja"), template).unwrap();
    NEW_WORKERS.map(|name| {
        stop_worker(cluster, name);
        let node = restart_node_with(cluster, name, |argv| {
            argv.push(format!("--tokenizer={}", directory.path().display()));
            argv.push(format!("--set=model.block_tokens={NEW_BLOCK_TOKENS}"));
            argv.extend(settings.iter().map(|setting| format!("--set={setting}")));
        });
        wait_for_worker(cluster, name);
        node
    })
}

fn create_new_model(version: Option<&str>) -> ModelConfig {
    ModelConfig {
        version: version.map(str::to_owned),
        block_tokens: NEW_BLOCK_TOKENS,
        ..ModelConfig::default()
    }
}

fn compute_expected_ids(prompt: &[u32], model: &ModelConfig) -> Vec<u32> {
    let limits = OutputLimits {
        max_tokens: 4,
        min_tokens: 0,
        ignore_eos: true,
    };
    generate_reference(prompt, limits, model).0
}

fn add_limits(mut body: Value) -> Value {
    (body["max_tokens"], body["ignore_eos"]) = (4.into(), true.into());
    body["return_token_ids"] = true.into();
    body
}

fn get_version(reply: &Reply) -> Option<String> {
    Some(
        reply
            .headers
            .get("x-model-version")?
            .to_str()
            .unwrap()
            .to_owned(),
    )
}

fn list_names(client: &Client) -> Vec<Value> {
    let models = client.get("/v1/models").read_json(200);
    (models["data"].as_array().unwrap().iter())
        .map(|model| model["id"].clone())
        .collect()
}

#[test]
fn a_gateway_learns_a_second_model_and_its_tokenizer_from_the_workers() {
    let (cluster, client) = start_two_pairs();
    let settings = [
        "model.name=second",
        r#"model.aliases=["alias"]"#,
        "model.context_limit=2000",
    ];
    let workers = start_new_workers(&cluster, &settings);
    wait_until("the model is listed", || {
        (list_names(&client) == ["kvfleet-sim", "second", "alias"]).then_some(())
    });
    let prompt = Vec::from_iter(2..1000);
    let expected_ids = compute_expected_ids(&prompt, &create_new_model(None));
    let check_answers = || {
        for (name, expected_ids) in [
            ("second", &expected_ids),
            ("kvfleet-sim", &compute_answer(&prompt, 4)),
        ] {
            // The name follows the prompt, which is hashed as it arrives.
            let body = add_limits(json!({"prompt": prompt, "model": name}));
            let answer = client.post(COMPLETIONS, &body).read_json(200);
            assert_eq!(answer["model"], name);
            assert_eq!(answer["choices"][0]["token_ids"], json!(expected_ids));
        }
        let chat =
            json!({"model": "alias", "messages": [{"role": "user", "content": format_word(7)}]});
        let answer = client.post(CHAT, &add_limits(chat)).read_json(200);
        assert_eq!(answer["prompt_token_ids"], json!([7, 1]));
    };
    check_answers();
    let body = json!({"tokens": [7], "model": "second"});
    assert_eq!(
        client.post("/detokenize", &body).read_json(200)["prompt"]
            .as_str()
            .unwrap()
            .trim(),
        format_word(7)
    );
    for (name, expected_status) in [("second", 400), ("kvfleet-sim", 200), ("third", 404)] {
        let body = json!({"prompt": vec![1; 3000], "model": name});
        assert_eq!(client.post(COMPLETIONS, &body).status, expected_status);
    }

    kill_node(&cluster, "gateway-0");
    let _gateway = restart_node(&cluster, "gateway-0");
    wait_for_health(&client);
    assert_eq!(list_names(&client).len(), 3);
    check_answers();

    drop(workers);
    wait_until("the model is no longer listed", || {
        (list_names(&client) == ["kvfleet-sim"]).then_some(())
    });
    let body = json!({"model": "second", "prompt": [1]});
    let reply = client.post_past_gateway_overload(COMPLETIONS, &body);
    reply.read_error(503, "request_refused");
    assert_eq!(complete_document(&client, 0, None), 0);
}

#[test]
fn a_session_keeps_its_version_although_the_versions_have_different_tokenizers() {
    let (cluster, client) = start_two_pairs();
    let _workers = start_new_workers(&cluster, &["model.version=v2"]);
    let (mut versions, mut session_count) = (BTreeSet::new(), 0);
    wait_until("both versions have had sessions", || {
        session_count += 1;
        let document =
            Vec::from_iter((0..600).map(|index| format_word(session_count + index))).join(" ");
        let mut session_versions = BTreeSet::new();
        for (turn, choice_count) in [1, 3, 1].into_iter().enumerate() {
            let messages = vec![json!({"role": "user", "content": document}); turn + 1];
            let reply = client.post(
                CHAT,
                &add_limits(json!({"messages": messages, "n": choice_count})),
            );
            let (version, answer) = (get_version(&reply), reply.read_json(200));
            assert_eq!(answer["system_fingerprint"], json!(version));
            let prompt = convert_to_ids(&answer["prompt_token_ids"]);
            assert_eq!(prompt.len() == 600 * (turn + 1) + 1, version.is_some());
            let model = (version.as_deref()).map_or_else(ModelConfig::default, |version| {
                create_new_model(Some(version))
            });
            for index in 0..choice_count {
                assert_eq!(
                    answer["choices"][index]["token_ids"],
                    json!(compute_expected_ids(&prompt, &model))
                );
            }
            session_versions.insert(version);
        }
        assert_eq!(session_versions.len(), 1, "session {session_count} moved");
        versions.extend(session_versions);
        (versions.len() == 2 && session_count >= 10).then_some(())
    });
}

#[test]
fn choices_that_are_admitted_on_credit_for_two_versions_are_not_refused_later() {
    let (cluster, client) = start_two_pairs();
    let _workers = start_new_workers(&cluster, &["model.version=v2"]);
    let get_credited_count = || {
        let metrics = fetch_admin_page(&cluster, "gateway-0", "/metrics");
        let mut lines = metrics.lines();
        let line = lines.find(|line| line.starts_with("kvfleet_gateway_credited_requests"));
        line.unwrap().to_owned()
    };
    let body = json!({"prompt": format_word(7), "max_tokens": 2, "n": 2}).to_string();
    let send_request = || client.send("POST", COMPLETIONS, &body).unwrap();
    // A busy host can make the gateway refuse a request before it uses credit.
    wait_until(
        "a request is admitted and fails without a scheduler",
        || {
            let model = client.get("/v1/models/kvfleet-sim").read_json(200);
            (!model["kvfleet_versions"][1].is_null() && send_request().status == 200)
                .then_some(())?;
            let credited_count = get_credited_count();
            cluster.send_signal("scheduler-0", Signal::SIGSTOP);
            let status = send_request().status;
            cluster.send_signal("scheduler-0", Signal::SIGCONT);
            (status == 502 && get_credited_count() != credited_count).then_some(())
        },
    );
}

#[test]
fn a_paused_gateway_admits_no_choices_beyond_the_decode_memory_of_two_versions() {
    const REQUEST_COUNT: usize = 12;
    let cluster = start_cluster("2", "2", "hardware.decode_memory_tokens=20000");
    let _workers = start_new_workers(&cluster, &["model.version=v2"]);
    let mut client = create_client(&cluster, "a");
    wait_until("both versions serve", || {
        let model = client.get("/v1/models/kvfleet-sim").read_json(200);
        (!model["kvfleet_versions"][1].is_null()).then_some(())
    });
    let mut body = json!({"prompt": format_word(7), "max_tokens": 1});
    client.post(COMPLETIONS, &body).read_json(200);
    // No credit covers this deadline. The choices of one request nearly fill a decode worker.
    (client.headers).push(("x-request-timeout-ms", "45000".to_owned()));
    body = json!({"prompt": format_word(7), "max_tokens": 1000, "ignore_eos": true, "n": 16, "stream": true});
    let barrier = std::sync::Barrier::new(REQUEST_COUNT);
    let send_request = || {
        let reply = client.send("POST", COMPLETIONS, &body.to_string());
        barrier.wait();
        reply.is_ok_and(|reply| !matches!(reply.status, 429 | 503))
    };
    cluster.send_signal("gateway-0", Signal::SIGSTOP);
    let admitted_count: usize = std::thread::scope(|scope| {
        let threads = [(); REQUEST_COUNT].map(|()| scope.spawn(send_request));
        std::thread::sleep(std::time::Duration::from_millis(150));
        cluster.send_signal("gateway-0", Signal::SIGCONT);
        let results = threads.map(|thread| usize::from(thread.join().unwrap()));
        results.iter().sum()
    });
    assert!(admitted_count <= REQUEST_COUNT / 2, "{admitted_count}");
}

#[test]
fn every_api_names_its_version_and_a_stored_conversation_outlives_it() {
    let (cluster, client) = start_two_pairs();
    let workers = start_new_workers(&cluster, &["model.version=v2"]);
    let text = format_word(7);
    let messages = json!([{"role": "user", "content": text}]);
    let mut session_count = 0;
    let [completion, _, _, response] = [
        (COMPLETIONS, json!({"prompt": text})),
        (CHAT, json!({"messages": messages, "max_tokens": 2})),
        (
            "/v1/messages",
            json!({"messages": messages, "max_tokens": 2}),
        ),
        (
            "/v1/responses",
            json!({"input": text, "max_output_tokens": 2}),
        ),
    ]
    .map(|(path, mut body)| {
        wait_until("the new version answers", || {
            session_count += 1;
            body["cache_salt"] = session_count.to_string().into();
            let reply = client.post(path, &body);
            assert_eq!(reply.status, 200);
            (get_version(&reply)? == NEW_VERSION).then_some(reply)
        })
    });
    let mut resuming_client = create_client(&cluster, "a");
    let epoch = completion.headers["x-cache-epoch"].to_str().unwrap();
    resuming_client
        .headers
        .push(("x-cache-epoch", epoch.to_owned()));
    for id in 0..10 {
        let reply = resuming_client.post(COMPLETIONS, &add_limits(json!({"prompt": [7, id]})));
        assert_eq!(get_version(&reply).unwrap(), NEW_VERSION);
    }

    drop(workers);
    wait_until("the gateway has lost the version", || {
        let model = client.get("/v1/models/kvfleet-sim").read_json(200);
        model["kvfleet_versions"][1].is_null().then_some(())
    });
    let reply = resuming_client.send("POST", COMPLETIONS, r#"{"prompt": [7, 1]}"#);
    let error = reply
        .unwrap()
        .read_error(503, "request_refused")
        .to_string();
    assert!(error.contains("another deployment"), "{error}");

    let response = response.read_json(200);
    let [continued, repeated] = [
        json!({"previous_response_id": response["id"], "input": text}),
        json!({"input": [messages[0], response["output"][0], messages[0]]}),
    ]
    .map(|mut body| {
        (body["cache_salt"], body["max_output_tokens"]) =
            (session_count.to_string().into(), 4.into());
        let reply = client.post("/v1/responses", &body);
        assert_eq!(get_version(&reply), None);
        reply.read_json(200)["output"][0]["content"][0]["text"].take()
    });
    assert!(
        continued.is_string() && continued == repeated,
        "{continued}, {repeated}"
    );
}

#[test]
fn workers_that_restart_with_another_geometry_serve_and_erase_their_old_blocks() {
    let (cluster, client) = start_two_pairs();
    let readers = ["prefill-0", "decode-0"];
    readers.iter().for_each(|name| stop_worker(&cluster, name));
    wait_for_hit(&client, 0);
    let _holders = start_new_workers(&cluster, &["model.name=second"]);
    let _readers = readers.map(|name| restart_node(&cluster, name));
    for name in readers {
        wait_for_worker(&cluster, name);
        assert_eq!(count_disk_blocks(cluster.get_process(name)), 0);
    }
    let count_indexed_blocks = || {
        let state: Value =
            serde_json::from_str(&fetch_admin_page(&cluster, "scheduler-0", "/state")).unwrap();
        let stores = state["index"].as_object().unwrap().values();
        (stores.flat_map(|store| {
            ["dram", "ssd"].map(|tier| store[tier]["block_count"].as_u64().unwrap())
        }))
        .sum::<u64>()
    };
    let stored_count: u64 = list_workers(&cluster).map(count_disk_blocks).sum();
    wait_until("the old blocks are indexed", || {
        (count_indexed_blocks() >= stored_count).then_some(())
    });
    assert_eq!(complete_document(&client, 0, None), DOCUMENT_BLOCKS);

    let body = json!({"model": "second", "prompt": vec![1; 10 * NEW_BLOCK_TOKENS as usize + 1]});
    let count_cached_tokens = || {
        client.post(COMPLETIONS, &body).read_json(200)["usage"]["prompt_tokens_details"]["cached_tokens"].take()
    };
    wait_until("the second model has a hit", || {
        (count_cached_tokens() == 10 * NEW_BLOCK_TOKENS).then_some(())
    });
    wait_until("every node confirms a deletion", || {
        (client.send("DELETE", "/v1/cache", "").ok()).filter(|reply| reply.status == 200)
    });
    assert_eq!(count_fleet_disk_blocks(&cluster), 0);
    wait_until("no block is indexed", || {
        (count_indexed_blocks() == 0).then_some(())
    });
    assert_eq!(complete_document(&client, 0, None), 0);
    assert_eq!(count_cached_tokens(), 0);
}

#[test]
fn a_gateway_that_has_not_reached_the_cluster_calls_no_model_unknown() {
    let (cluster, _) = start_two_pairs();
    for name in ["scheduler-0", "gateway-0"] {
        kill_node(&cluster, name);
    }
    let _gateway = restart_node(&cluster, "gateway-0");
    let client = create_client(&cluster, "a");
    let url = cluster.get_process("gateway-0")["admin_url"]
        .as_str()
        .unwrap();
    wait_until("the gateway listens", || {
        ureq::get(format!("{url}/metrics")).call().ok()
    });
    let body = json!({"prompt": "a", "model": "other"});
    wait_until("the request is refused", || {
        let status = (client.send("POST", COMPLETIONS, body.to_string()))
            .unwrap()
            .status;
        assert_ne!(status, 404);
        (status == 503).then_some(())
    });
    let _scheduler = restart_node(&cluster, "scheduler-0");
    wait_until("the model is unknown", || {
        (client.post(COMPLETIONS, &body).status == 404).then_some(())
    });
}

#[test]
fn token_ids_reach_only_the_vocabulary_of_tokenize() {
    let (cluster, client) = start_two_pairs();
    let _workers = start_new_workers(&cluster, &[&format!("model.version={NEW_VERSION}")]);
    let complete = |fields: &Value| {
        let reply = client.post(COMPLETIONS, &add_limits(fields.clone()));
        assert_eq!(reply.status, 200);
        get_version(&reply)
    };
    wait_until("text reaches the new version", || {
        complete(&json!({"prompt": "Hello", "stop_token_ids": [], "logit_bias": null}))
    });
    let tokens = client.post("/tokenize", &json!({"prompt": "Hello"}));
    let tokens = tokens.read_json(200)["tokens"].take();
    assert_eq!(tokens, json!([15496]));
    for fields in [
        json!({"prompt": tokens}),
        json!({"prompt": [tokens]}),
        json!({"prompt": "Hello", "stop_token_ids": tokens}),
    ] {
        for _ in 0..8 {
            assert_eq!(complete(&fields), None, "{fields}");
        }
    }
}

#[test]
fn a_returning_version_does_not_change_the_vocabulary() {
    let (cluster, client) = start_two_pairs();
    let _workers = start_new_workers(&cluster, &[&format!("model.version={NEW_VERSION}")]);
    let tokenize = || {
        let body = json!({"prompt": format_word(7)}).to_string();
        let reply = client.send("POST", "/tokenize", body).ok()?;
        (reply.status == 200).then(|| reply.read_json(200)["tokens"].take())
    };
    let old_names = ["prefill-0", "decode-0"];
    old_names
        .iter()
        .for_each(|name| stop_worker(&cluster, name));
    wait_until("the name has the new vocabulary", || {
        tokenize().filter(|tokens| *tokens == json!([7]))
    });
    let _old_workers = old_names.map(|name| restart_node(&cluster, name));
    wait_until("the old version has returned", || {
        let model = client.get("/v1/models/kvfleet-sim").read_json(200);
        (!model["kvfleet_versions"][1].is_null()).then_some(())
    });
    assert_eq!(tokenize(), Some(json!([7])));
}

#[test]
#[should_panic(expected = "kept ids were answered")]
fn known_issue_token_ids_that_outlast_their_version_are_refused() {
    let (cluster, client) = start_two_pairs();
    let _workers = start_new_workers(&cluster, &[&format!("model.version={NEW_VERSION}")]);
    let tokenize = || {
        let body = json!({"prompt": format_word(7)}).to_string();
        let reply = client.send("POST", "/tokenize", body).ok()?;
        (reply.status == 200).then(|| reply.read_json(200)["tokens"].take())
    };
    let old_ids = wait_until("the name has the old vocabulary", tokenize);
    for name in ["prefill-0", "decode-0"] {
        stop_worker(&cluster, name);
    }
    wait_until("the name has the new vocabulary", || {
        tokenize().filter(|ids| *ids != old_ids)
    });
    let body = add_limits(json!({"prompt": old_ids})).to_string();
    let status = wait_until("the request is not refused", || {
        let status = client.send("POST", COMPLETIONS, &body).ok()?.status;
        (![429, 503].contains(&status)).then_some(status)
    });
    assert_ne!(status, 200, "kept ids were answered");
}

#[test]
#[should_panic(expected = "token ids are refused")]
fn known_issue_token_ids_are_served_while_the_oldest_version_has_one_role() {
    let (cluster, client) = start_two_pairs();
    let _workers = start_new_workers(&cluster, &[&format!("model.version={NEW_VERSION}")]);
    stop_worker(&cluster, "prefill-0");
    let get_status = |prompt: Value| {
        let body = add_limits(json!({"prompt": prompt})).to_string();
        client.send("POST", COMPLETIONS, body).unwrap().status
    };
    wait_until("text is served", || {
        (get_status(json!("Hello")) == 200).then_some(())
    });
    assert_eq!(get_status(json!([7])), 200, "token ids are refused");
}

#[test]
fn a_label_keeps_its_first_template_at_every_gateway_until_it_is_released() {
    let flags = "--prefill 3 --decode 2 --schedulers 1 --set gateway.drain_delay=0s";
    let cluster = TestCluster::start(&Vec::from_iter(flags.split(' ')));
    let client = Client::new(cluster.get_gateway_url(0));
    let start_worker = |name: &str, template: &str| {
        restart_node_with(&cluster, name, |argv| {
            argv.push("--set=model.name=m".to_owned());
            argv.push(format!("--set=api.chat_template={template:?}"));
        })
    };
    let count_tokens = || {
        let body = json!({"model": "m", "messages": [{"role": "user", "content": "Hello"}]});
        let reply = client.send("POST", "/tokenize", body.to_string()).ok()?;
        (reply.status == 200).then(|| reply.read_json(200)["count"].take())
    };
    for name in ["prefill-1", "prefill-2", "decode-1"] {
        kill_node(&cluster, name);
    }
    let first_worker = start_worker("prefill-1", "one");
    wait_until("the label has the first template", count_tokens);
    let other_workers = ["prefill-2", "decode-1"].map(|name| {
        let worker = start_worker(name, "one two");
        wait_until("the worker finds that its template differs", || {
            worker
                .read_log()
                .contains("so it fails /health")
                .then_some(())
        });
        let url = cluster.get_process(name)["admin_url"].as_str().unwrap();
        assert!(ureq::get(format!("{url}/health")).call().is_err());
        worker
    });
    // The gateway loads the description again when its source leaves.
    drop(first_worker);
    for _ in 0..10 {
        assert_eq!(count_tokens().unwrap(), 1);
        std::thread::sleep(std::time::Duration::from_millis(100));
    }

    kill_node(&cluster, "gateway-0");
    let gateway = restart_node(&cluster, "gateway-0");
    wait_until("the new gateway refuses the other template", || {
        gateway
            .read_log()
            .contains("differs from the first")
            .then_some(())
    });
    assert_eq!(count_tokens(), None);
    let first_worker = start_worker("prefill-1", "one");
    assert_eq!(wait_until("the label is served", count_tokens), 1);

    drop((first_worker, other_workers));
    wait_until("the label is released", || {
        let output = run_command(&cluster, &["traffic", "m", "--release-label"]);
        output.status.success().then_some(())
    });
    let _worker = start_worker("decode-1", "one two");
    wait_until("the label has the other template", || {
        count_tokens().filter(|count| count == 2)
    });
    wait_for_worker(&cluster, "decode-1");
}

#[test]
fn the_exit_of_a_worker_does_not_load_replaced_tokenizer_files() {
    let (cluster, client) = start_two_pairs();
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("tokenizer.json");
    let write_tokenizer = |id: u32| {
        let model = json!({"type": "WordLevel", "vocab": {"a": id, "b": 1 - id}, "unk_token": "a"});
        let tokenizer = json!({"version": "1.0", "added_tokens": [], "model": model});
        std::fs::write(&path, tokenizer.to_string()).unwrap();
    };
    kill_node(&cluster, "gateway-0");
    // The workers start without the file, so the gateway reads it.
    let [first_worker, second_worker] = NEW_WORKERS.map(|name| {
        kill_node(&cluster, name);
        let node = restart_node_with(&cluster, name, |argv| {
            argv.push("--set=model.name=m".to_owned());
            argv.push(format!("--tokenizer={}", path.display()));
        });
        wait_for_worker(&cluster, name);
        node
    });
    write_tokenizer(0);
    second_worker.send_signal(Signal::SIGSTOP);
    let gateway = restart_node(&cluster, "gateway-0");
    let tokenize = || {
        let reply = client
            .send("POST", "/tokenize", r#"{"model": "m", "prompt": "a"}"#)
            .ok()?;
        (reply.status == 200).then(|| reply.read_json(200)["tokens"].take())
    };
    assert_eq!(wait_until("the model is loaded", tokenize), json!([0]));
    second_worker.send_signal(Signal::SIGCONT);
    write_tokenizer(1);
    drop(first_worker);
    wait_until("the gateway has loaded the description again", || {
        (gateway.read_log().matches("loaded a deployment").count() > 1).then_some(())
    });
    assert_eq!(tokenize().unwrap(), json!([0]));
}
