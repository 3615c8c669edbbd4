//! Two versions of a model in one cluster.

use std::process::{Command, Stdio};
use std::time::Duration;

use kvfleet_bench::{Report, ViolationKind};
use kvfleet_model::{ModelConfig, generate_reference};
use kvfleet_protocol::OutputLimits;
use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::client::*;
use crate::common::{BINARY, KillOnDrop, TestCluster, wait_until};
use crate::documents::*;

const VERSION: &str = "v2";

/// Kills the node, and starts it with `VERSION` and `settings`.
fn switch_version(cluster: &TestCluster, name: &str, settings: &[&str]) -> RestartedNode {
    kill_node(cluster, name);
    restart_node_with(cluster, name, |argv| {
        argv.push(format!("--set=model.version={VERSION}"));
        argv.push(format!("--set=model.aliases=[{VERSION:?}]"));
        argv.extend(settings.iter().map(|setting| format!("--set={setting}")));
    })
}

/// Starts two nodes of each role. Returns a client for each gateway.
fn start_pairs() -> (TestCluster, [Client; 2]) {
    let flags = "--prefill 2 --decode 2 --gateways 2 --schedulers 2 --set gateway.drain_delay=0s \
                 --set model.aliases=['first']";
    let cluster = TestCluster::start(&Vec::from_iter(flags.split(' ')));
    let clients = [0, 1].map(|index| Client::new(cluster.get_gateway_url(index)));
    (cluster, clients)
}

/// Selects `version` by an alias that only it has. Checks that it answers, and returns the answer's tokens and its cached blocks.
fn complete_with_version(client: &Client, version: Option<&str>) -> (Vec<u32>, u64) {
    let prompt = Vec::from_iter(0..=(DOCUMENT_BLOCKS * BLOCK_TOKENS) as u32);
    let body = json!({"model": version.unwrap_or("first"), "prompt": prompt, "max_tokens": 4,
         "ignore_eos": true, "return_token_ids": true});
    let answer = client.post(COMPLETIONS, &body).read_json(200);
    assert_eq!(answer["system_fingerprint"].as_str(), version);
    let model = ModelConfig {
        version: version.map(str::to_owned),
        ..ModelConfig::default()
    };
    let limits = OutputLimits {
        max_tokens: 4,
        min_tokens: 0,
        ignore_eos: true,
    };
    let token_ids = convert_to_ids(&answer["choices"][0]["token_ids"]);
    assert_eq!(token_ids, generate_reference(&prompt, limits, &model).0);
    let cached_tokens = &answer["usage"]["prompt_tokens_details"]["cached_tokens"];
    (token_ids, cached_tokens.as_u64().unwrap() / BLOCK_TOKENS)
}

fn is_node_healthy(cluster: &TestCluster, name: &str) -> bool {
    let url = cluster.get_process(name)["admin_url"].as_str().unwrap();
    ureq::get(format!("{url}/health")).call().is_ok()
}

#[test]
fn two_versions_share_deletions_but_no_blocks_or_workers() {
    let (cluster, [old_client, new_client]) = start_pairs();
    let [_scheduler, _gateway, _prefill, decode] =
        ["scheduler-0", "gateway-1", "prefill-1", "decode-1"]
            .map(|name| switch_version(&cluster, name, &[]));
    let versions = [(&old_client, None), (&new_client, Some(VERSION))];
    let answers = versions.map(|(client, version)| {
        wait_for_health(client);
        let (token_ids, cached_blocks) = complete_with_version(client, version);
        assert_eq!(cached_blocks, 0);
        wait_until("the document is cached", || {
            (complete_with_version(client, version).1 == DOCUMENT_BLOCKS).then_some(())
        });
        token_ids
    });
    assert_ne!(answers[0], answers[1]);

    for ((client, version), other) in versions.into_iter().zip([&new_client, &old_client]) {
        let body = json!({"model": version.unwrap_or("first"), "prompt": [1]});
        let epoch = &client.post(COMPLETIONS, &body).headers["x-cache-epoch"];
        let mut resuming = Client::new(&other.url);
        (resuming.headers).push(("x-cache-epoch", epoch.to_str().unwrap().to_owned()));
        for id in 0..4 {
            let answer = resuming
                .post(COMPLETIONS, &json!({"prompt": [id], "max_tokens": 1}))
                .read_json(200);
            assert_eq!(answer["system_fingerprint"].as_str(), version);
        }
    }

    for (deleting_client, _) in versions {
        wait_for_disk_blocks(&cluster, 2 * DOCUMENT_BLOCKS);
        wait_until("every node confirms a deletion", || {
            (deleting_client.send("DELETE", "/v1/cache", "").ok())
                .filter(|reply| reply.status == 200)
        });
        assert_eq!(count_fleet_disk_blocks(&cluster), 0);
        for (client, version) in versions {
            assert_eq!(complete_with_version(client, version).1, 0);
            wait_until("the document is cached again", || {
                (complete_with_version(client, version).1 == DOCUMENT_BLOCKS).then_some(())
            });
        }
    }

    // The other version's decode worker must not take over.
    drop(decode);
    wait_until("the new version is unavailable", || {
        let reply = new_client
            .send("POST", COMPLETIONS, r#"{"model": "v2", "prompt": [1]}"#)
            .unwrap();
        assert_ne!(reply.status, 200);
        (reply.status == 503).then_some(())
    });
    assert_eq!(complete_with_version(&old_client, None).0, answers[0]);
}

#[test]
fn workers_that_crash_and_return_with_the_other_version_change_no_answer() {
    const FLEET_FLAGS: [&str; 3] = [
        "--prefill=4",
        "--decode=4",
        "--set=model.mean_output_tokens=100",
    ];
    let cluster =
        TestCluster::start(&[&FLEET_FLAGS[..], &["--gateways=2", "--schedulers=2"]].concat());
    let names = ["scheduler-1", "gateway-1", "prefill-1", "decode-1"];
    let _nodes = names.map(|name| switch_version(&cluster, name, &[]));
    let new_workers =
        ["prefill-3", "decode-3"].map(|name| (name, switch_version(&cluster, name, &[])));
    let benches = [0, 1].map(|index| {
        let url = cluster.get_gateway_url(index);
        wait_for_health(&Client::new(url));
        let report_path = cluster.state_directory.path().join(format!("{index}.json"));
        let mut command = Command::new(BINARY);
        command
            .args(["bench", "--url", url, "--rate=8", "--duration=6s"])
            .args(FLEET_FLAGS);
        command.args((index == 1).then(|| format!("--set=model.version={VERSION}")));
        command
            .arg("--json")
            .arg(&report_path)
            .stdout(Stdio::null());
        (KillOnDrop(command.spawn().unwrap()), report_path)
    });
    let mut moved_workers = Vec::new();
    for ((name, node), old_name) in new_workers.into_iter().zip(["prefill-2", "decode-2"]) {
        std::thread::sleep(Duration::from_secs(2));
        drop(node);
        moved_workers.push([
            restart_node(&cluster, name),
            switch_version(&cluster, old_name, &[]),
        ]);
    }
    for (mut bench, report_path) in benches {
        bench.0.wait().unwrap();
        let report: Report = serde_json::from_slice(&std::fs::read(report_path).unwrap()).unwrap();
        let violations = &report.check.violations.0;
        // A starved machine may refuse requests late.
        assert!(
            violations
                .keys()
                .all(|kind| *kind == ViolationKind::LateRefusal),
            "{violations:?}"
        );
        assert!(report.total.counts.completed > 0);
    }
}

#[test]
fn a_worker_whose_weights_differ_from_those_of_its_label_waits_until_the_label_is_released() {
    let (cluster, _) = start_pairs();
    let prefill = switch_version(&cluster, "prefill-1", &[]);
    let list_new_workers = || {
        let status: Value =
            serde_json::from_str(&fetch_admin_page(&cluster, "scheduler-0", "/status")).unwrap();
        let workers = status["workers"]
            .as_array()
            .unwrap()
            .iter()
            .filter(|worker| {
                worker["deployment"] == "kvfleet-sim@v2" && worker["condition"] == "active"
            });
        Vec::from_iter(workers.map(|worker| worker["name"].clone()))
    };
    wait_until("the first worker joins", || {
        (list_new_workers() == ["prefill-1"]).then_some(())
    });
    let decode = switch_version(&cluster, "decode-1", &["model.fingerprint=other"]);
    wait_until("the scheduler refuses the other weights", || {
        (decode
            .read_log()
            .contains("a scheduler has refused this worker"))
        .then_some(())
    });
    std::thread::sleep(Duration::from_secs(2));
    assert_eq!(list_new_workers(), ["prefill-1"]);
    assert!(!is_node_healthy(&cluster, "decode-1"));

    let release_label = || run_command(&cluster, &["traffic", "kvfleet-sim@v2", "--release-label"]);
    assert!(!release_label().status.success());

    // Only the schedulers' files have the binding now.
    drop(prefill);
    let names = ["gateway-0", "gateway-1", "scheduler-0", "scheduler-1"];
    names.iter().for_each(|name| kill_node(&cluster, name));
    let schedulers = ["scheduler-0", "scheduler-1"].map(|name| restart_node(&cluster, name));
    wait_until("the restarted schedulers refuse the other weights", || {
        (schedulers.iter())
            .all(|scheduler| scheduler.read_log().contains("refusing a worker"))
            .then_some(())
    });
    assert!(list_new_workers().is_empty());

    assert!(release_label().status.success());
    wait_until("the second worker joins", || {
        (list_new_workers() == ["decode-1"]).then_some(())
    });
}

#[test]
fn a_smaller_deployment_has_a_complete_scheduler_and_keeps_its_last_worker() {
    let cluster = TestCluster::start(&["--prefill=2", "--decode=3", "--schedulers=2"]);
    let _nodes =
        ["prefill-1", "decode-1", "scheduler-1"].map(|name| switch_version(&cluster, name, &[]));
    wait_until("the scheduler is healthy", || {
        is_node_healthy(&cluster, "scheduler-1").then_some(())
    });
    // A scheduler that has too few workers can stay complete for 6 s.
    std::thread::sleep(Duration::from_secs(8));
    wait_until("its index is complete", || {
        let status: Value =
            serde_json::from_str(&fetch_admin_page(&cluster, "scheduler-1", "/status")).unwrap();
        (status["overview"]["is_index_complete"] == true).then_some(())
    });
    for scheduler in ["scheduler-0", "scheduler-1"] {
        let url = cluster.get_process(scheduler)["admin_url"]
            .as_str()
            .unwrap();
        let output = Command::new(BINARY)
            .args(["decommission", "prefill-1", "--url", url])
            .output()
            .unwrap();
        let error = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && error.contains("--force"),
            "{output:?}"
        );
    }
}

#[test]
fn an_alias_is_listed_and_shares_the_blocks_of_its_model() {
    let (_cluster, client) = crate::start_cluster(&[r#"model.aliases=["latest"]"#]);
    let models = client.get("/v1/models").read_json(200);
    let names = models["data"]
        .as_array()
        .unwrap()
        .iter()
        .map(|model| &model["id"]);
    assert_eq!(Vec::from_iter(names), ["kvfleet-sim", "latest"]);
    assert_eq!(
        client.get("/v1/models/latest").read_json(200)["id"],
        "latest"
    );
    wait_for_hit(&client, 0);
    let prompt = Vec::from_iter(0..=DOCUMENT_BLOCKS * BLOCK_TOKENS);
    let complete_as = |name| client.post(COMPLETIONS, &json!({"model": name, "prompt": prompt}));
    let answer = complete_as("latest").read_json(200);
    assert_eq!(answer["model"], "kvfleet-sim");
    assert_eq!(
        answer["usage"]["prompt_tokens_details"]["cached_tokens"],
        DOCUMENT_BLOCKS * BLOCK_TOKENS
    );
    assert_eq!(complete_as("other").status, 404);
}

#[test]
fn a_share_and_a_rollback_apply_at_one_gateway_and_survive_a_restart_of_the_control_plane() {
    let cluster = TestCluster::start(&[
        "--prefill=2",
        "--decode=2",
        "--gateways=1",
        "--schedulers=2",
    ]);
    let client = Client::new(cluster.get_gateway_url(0));
    let _workers = ["prefill-1", "decode-1"].map(|name| switch_version(&cluster, name, &[]));
    // The first scheduler learns the rules only through the gateway.
    let url = cluster.get_process("scheduler-1")["admin_url"]
        .as_str()
        .unwrap();
    let run_command = |arguments: &str| {
        let output = Command::new(BINARY)
            .args(arguments.split(' '))
            .args(["--url", url])
            .output()
            .unwrap();
        output
            .status
            .success()
            .then(|| String::from_utf8(output.stdout).unwrap())
    };
    let wait_for_share = |expected: usize| {
        wait_until("the new version gets its share of 8 sessions", || {
            let mut count = 0;
            for _ in 0..8 {
                let reply = client
                    .send("POST", COMPLETIONS, r#"{"prompt": [1], "max_tokens": 1}"#)
                    .ok()
                    .filter(|reply| reply.status == 200)?;
                count += usize::from(reply.read_json(200)["system_fingerprint"] == VERSION);
            }
            (count == expected).then_some(())
        })
    };
    wait_for_share(4);
    assert_eq!(run_command("traffic kvfleet-sim@v3 --roll-back"), None);
    run_command("traffic kvfleet-sim@v2 --share 25%").unwrap();
    wait_for_share(2);
    let status = run_command("status").unwrap();
    let row = status
        .lines()
        .find(|line| line.starts_with("kvfleet-sim@v2"));
    assert_eq!(
        Vec::from_iter(row.unwrap().split_whitespace().take(4)),
        ["kvfleet-sim@v2", "1+1", "25.0%", "25.0%"]
    );

    let names = ["scheduler-0", "scheduler-1", "gateway-0"];
    for name in names {
        kill_node(&cluster, name);
    }
    let _nodes = names.map(|name| restart_node(&cluster, name));
    wait_for_share(2);
    wait_until("the metrics have the share", || {
        fetch_admin_page(&cluster, "scheduler-0", "/metrics")
            .contains("kvfleet_scheduler_deployment_share{deployment=\"kvfleet-sim@v2\"} 0.25\n")
            .then_some(())
    });
    run_command("traffic kvfleet-sim@v2 --roll-back").unwrap();
    wait_for_share(0);
    kill_node(&cluster, "decode-0");
    wait_for_share(8);
}

#[test]
fn a_gateway_follows_a_change_of_aliases_under_one_label() {
    let (cluster, [client, _]) = start_pairs();
    let names = ["prefill-1", "decode-1"];
    for name in names {
        kill_node(&cluster, name);
    }
    for alias in ["old", "new"] {
        let _workers = names.map(|name| {
            restart_node_with(&cluster, name, |argv| {
                argv.push(format!("--set=model.version={VERSION}"));
                argv.push(format!("--set=model.aliases=[{alias:?}]"));
            })
        });
        wait_until("the alias is served", || {
            let body = json!({"prompt": [1], "max_tokens": 1, "model": alias});
            (client.post(COMPLETIONS, &body).status == 200).then_some(())
        });
    }
}

#[test]
fn a_cached_prompt_is_admitted_as_cached_beside_a_version_with_other_timeouts() {
    let flags =
        "--prefill 2 --decode 2 --schedulers 1 --set hardware.prefill_tokens_per_second=10000";
    let cluster = TestCluster::start(&Vec::from_iter(flags.split(' ')));
    let mut client = Client::new(cluster.get_gateway_url(0));
    let _workers = ["prefill-1", "decode-1"]
        .map(|name| switch_version(&cluster, name, &["requests.base_timeout=77s"]));
    wait_until("the version is served", || {
        let body = json!({"prompt": [1], "max_tokens": 1, "model": VERSION});
        (client.post(COMPLETIONS, &body).status == 200).then_some(())
    });
    let body = json!({"prompt": vec![7; 40_000], "max_tokens": 1});
    client.post(COMPLETIONS, &body).read_json(200);
    // Computing the prompt again takes 4 s.
    client.headers.push(("x-request-timeout-ms", "3000".into()));
    wait_until("the prompt is admitted", || {
        let reply = client.send("POST", COMPLETIONS, body.to_string()).unwrap();
        (reply.status == 200).then_some(())
    });
}

#[test]
fn a_scheduler_starts_with_damaged_traffic_rules() {
    let (cluster, _) = start_pairs();
    kill_node(&cluster, "scheduler-0");
    let directory = cluster.get_process("scheduler-0")["data_dir"]
        .as_str()
        .unwrap();
    std::fs::write(format!("{directory}/traffic-rules.json"), "{").unwrap();
    let _scheduler = restart_node(&cluster, "scheduler-0");
    wait_until("the scheduler is healthy", || {
        is_node_healthy(&cluster, "scheduler-0").then_some(())
    });
}

#[test]
fn a_worker_whose_tokenizer_no_node_has_fails_its_health_check() {
    let (cluster, _) = start_pairs();
    let _worker = switch_version(
        &cluster,
        "decode-1",
        &["gateway.tokenizer=/missing/tokenizer"],
    );
    for _ in 0..200 {
        assert!(
            !is_node_healthy(&cluster, "decode-1"),
            "a worker whose tokenizer no node has is healthy"
        );
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
}

/// It has about 3 bytes a token, so its estimate is within a limit of 131,072 tokens and its prompt is not.
fn generate_long_text(indices: &mut impl Iterator<Item = u64>) -> String {
    String::from_iter(indices.take(80_000).flat_map(|index| {
        let bytes = kvfleet_model::mix(index).to_le_bytes();
        let letters = bytes.map(|byte| char::from(b"etaoinshr"[usize::from(byte) % 9]));
        letters.into_iter().take(5).chain([' '])
    }))
}

#[test]
fn a_text_that_its_admitted_version_rejects_waits_for_the_workers_of_the_other() {
    let (cluster, [client, _]) = start_pairs();
    let _workers = ["prefill-1", "decode-1"]
        .map(|name| switch_version(&cluster, name, &["model.context_limit=131072"]));
    wait_until("the version is served", || {
        let body = json!({"prompt": [1], "max_tokens": 1, "model": VERSION});
        (client.post(COMPLETIONS, &body).status == 200).then_some(())
    });
    kill_node(&cluster, "prefill-0");
    let mut indices = 0_u64..;
    wait_until(
        "a text outlasts the absence of its version's prefill worker",
        || {
            let body = json!({"prompt": generate_long_text(&mut indices), "max_tokens": 1});
            std::thread::scope(|scope| {
                let request = scope.spawn(|| client.send("POST", COMPLETIONS, body.to_string()));
                // A request that does not wait has ended by then.
                std::thread::sleep(Duration::from_secs(1));
                let _worker = (!request.is_finished()).then(|| restart_node(&cluster, "prefill-0"));
                (request.join().unwrap().unwrap().status == 200).then_some(())
            })
        },
    );
}

#[test]
fn a_long_text_that_one_version_rejects_after_its_estimate_is_served_by_the_other() {
    let (cluster, [client, _]) = start_pairs();
    let _workers = ["prefill-1", "decode-1"]
        .map(|name| switch_version(&cluster, name, &["model.context_limit=131072"]));
    wait_until("the version is served", || {
        let body = json!({"prompt": [1], "max_tokens": 1, "model": VERSION});
        (client.post(COMPLETIONS, &body).status == 200).then_some(())
    });
    let mut indices = 0_u64..;
    for _ in 0..6 {
        let reply = wait_until("the text is admitted", || {
            let text = generate_long_text(&mut indices);
            let body = json!({"prompt": text, "max_tokens": 1}).to_string();
            let reply = client.send("POST", COMPLETIONS, body).unwrap();
            (![429, 502, 503].contains(&reply.status)).then_some(reply)
        });
        assert!(reply.headers.contains_key("x-admitted-after-ms"));
        let answer = reply.read_json(200);
        assert!(answer["usage"]["prompt_tokens"].as_u64() > Some(131_072));
    }
}

#[test]
fn the_resumed_stream_of_a_background_response_names_its_version() {
    let (cluster, [client, _]) = start_pairs();
    let _workers = ["prefill-1", "decode-1"].map(|name| switch_version(&cluster, name, &[]));
    let response = wait_until("the version is served", || {
        let body =
            json!({"input": "a", "max_output_tokens": 20, "model": VERSION, "background": true});
        let reply = client.post("/v1/responses", &body);
        (reply.status == 200).then(|| reply.read_json(200))
    });
    let path = format!(
        "/v1/responses/{}?stream=true",
        response["id"].as_str().unwrap()
    );
    // The second stream replays the stored events.
    for _ in 0..2 {
        assert_eq!(client.get(&path).headers["x-model-version"], VERSION);
    }
}

#[test]
fn a_rollout_of_both_roles_keeps_the_last_old_prefill_worker_until_the_new_version_can_serve() {
    check_rollout_hold(2, false);
}

#[test]
fn a_rollout_of_both_roles_keeps_two_old_prefill_workers_that_could_stop_together() {
    check_rollout_hold(4, false);
}

#[test]
fn a_scheduler_that_starts_during_a_drain_keeps_the_last_old_prefill_worker() {
    check_rollout_hold(2, true);
}

/// Replaces half of the prefill workers, `prefill-1` last, while a decode worker drains.
fn check_rollout_hold(prefill_count: usize, restarts_scheduler: bool) {
    let flags = format!(
        "--prefill {prefill_count} --decode 2 --schedulers 1 --set worker.drain_timeout=10m \
         --set gateway.drain_delay=0s"
    );
    let cluster = TestCluster::start(&Vec::from_iter(flags.split_whitespace()));
    let client = Client::new(cluster.get_gateway_url(0));
    let body = json!({"prompt": [1], "max_tokens": 20_000, "ignore_eos": true, "stream": true});
    let mut streams = Vec::new();
    wait_until("the decode worker has an answer to drain", || {
        streams.push(client.post(COMPLETIONS, &body));
        streams.last_mut()?.read_next_data();
        let state: Value =
            serde_json::from_str(&fetch_admin_page(&cluster, "decode-1", "/state")).unwrap();
        (state["running_sequence_count"] != 0).then_some(())
    });
    cluster.send_signal("decode-1", Signal::SIGTERM);
    let wait_for_drain = || {
        wait_until("the scheduler knows of the drain", || {
            let status = fetch_admin_page(&cluster, "scheduler-0", "/status");
            status.contains(r#""condition":"draining""#).then_some(())
        });
    };
    wait_for_drain();
    let _scheduler = restarts_scheduler.then(|| {
        kill_node(&cluster, "scheduler-0");
        let scheduler = restart_node(&cluster, "scheduler-0");
        wait_until("the scheduler is healthy", || {
            is_node_healthy(&cluster, "scheduler-0").then_some(())
        });
        wait_for_drain();
        scheduler
    });
    let _first_prefill = (prefill_count > 2).then(|| {
        let worker = switch_version(&cluster, "prefill-3", &[]);
        wait_until("the first new worker is healthy", || {
            is_node_healthy(&cluster, "prefill-3").then_some(())
        });
        worker
    });
    let prefill = switch_version(&cluster, "prefill-1", &[]);
    // A prefill worker without the delay is healthy once the gateways have loaded its version.
    wait_until("the gateway lists the new version", || {
        (client.get(&format!("/v1/models/{VERSION}")).status == 200).then_some(())
    });
    for _ in 0..10 {
        assert!(
            !is_node_healthy(&cluster, "prefill-1"),
            "{}",
            prefill.read_log()
        );
        std::thread::sleep(Duration::from_millis(100));
    }
    let _decode = switch_version(&cluster, "decode-1", &[]);
    drop(streams);
    wait_until("both new workers are healthy", || {
        (is_node_healthy(&cluster, "prefill-1") && is_node_healthy(&cluster, "decode-1"))
            .then_some(())
    });
}
