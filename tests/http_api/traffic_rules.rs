//! The order of traffic rules under faults, and the bindings of labels.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::time::Duration;

use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::client::*;
use crate::common::{TestCluster, wait_until};
use crate::documents::*;

const SCHEDULERS: [&str; 3] = ["scheduler-0", "scheduler-1", "scheduler-2"];

fn list_flags(flags: &str) -> Vec<&str> {
    (flags.split(' ').chain(["--set=gateway.drain_delay=0s"])).collect()
}

/// Sends a request for the share of the only label, and leaves the response unread.
fn send_share(cluster: &TestCluster, scheduler: &str, share: f64) -> TcpStream {
    let url = cluster.get_process(scheduler)["admin_url"]
        .as_str()
        .unwrap();
    let mut stream = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
    let request = format!("PUT /traffic/kvfleet-sim/{share} HTTP/1.1\r\nconnection: close\r\n\r\n");
    stream.write_all(request.as_bytes()).unwrap();
    stream
}

fn read_response(mut stream: TcpStream) -> String {
    let mut response = String::new();
    _ = stream.read_to_string(&mut response);
    response
}

fn set_share(cluster: &TestCluster, scheduler: &str, share: f64) {
    wait_until("a majority confirms the rule", || {
        let response = read_response(send_share(cluster, scheduler, share));
        response.starts_with("HTTP/1.1 200").then_some(())
    });
}

/// Returns null until a worker has connected to `scheduler`.
fn get_fixed_share(cluster: &TestCluster, scheduler: &str) -> Value {
    let status = fetch_admin_page(cluster, scheduler, "/status");
    serde_json::from_str::<Value>(&status).unwrap()["deployments"][0]["fixed_share"].clone()
}

#[test]
fn requests_that_waited_at_a_paused_scheduler_do_not_undo_a_later_rule() {
    let cluster = TestCluster::start(&list_flags("--prefill 1 --decode 1"));
    cluster.send_signal("scheduler-2", Signal::SIGSTOP);
    let requests = [0.25, 0.5].map(|share| send_share(&cluster, "scheduler-2", share));
    requests[0].shutdown(Shutdown::Write).unwrap();
    // The kernel measures a request's age in ticks of up to 10 ms.
    std::thread::sleep(Duration::from_millis(100));
    set_share(&cluster, "scheduler-0", 0.0);
    cluster.send_signal("scheduler-2", Signal::SIGCONT);
    for response in requests.map(read_response) {
        assert!(!response.starts_with("HTTP/1.1 200"), "{response}");
    }
    for scheduler in SCHEDULERS {
        wait_until("the scheduler has the rollback", || {
            (get_fixed_share(&cluster, scheduler) == 0.0).then_some(())
        });
    }
}

#[test]
fn a_minority_sets_no_rule_and_schedulers_exchange_rules_without_a_gateway() {
    let cluster = TestCluster::start(&list_flags("--prefill 1 --decode 1"));
    kill_node(&cluster, "gateway-0");
    kill_node(&cluster, "scheduler-2");
    set_share(&cluster, "scheduler-0", 0.5);
    kill_node(&cluster, "scheduler-0");
    let response = read_response(send_share(&cluster, "scheduler-1", 0.0));
    assert!(response.starts_with("HTTP/1.1 503"), "{response}");

    kill_node(&cluster, "scheduler-1");
    let _schedulers = ["scheduler-1", "scheduler-2"].map(|name| restart_node(&cluster, name));
    let url = cluster.get_process("scheduler-2")["admin_url"]
        .as_str()
        .unwrap();
    wait_until("the scheduler that was down has the confirmed rule", || {
        ureq::get(format!("{url}/status")).call().ok()?;
        (get_fixed_share(&cluster, "scheduler-2") == 0.5).then_some(())
    });
}

#[test]
fn a_backup_of_the_log_restores_the_rules() {
    let flags = list_flags("--prefill 1 --decode 1 --schedulers 1");
    let mut cluster = TestCluster::start(&flags);
    set_share(&cluster, "scheduler-0", 0.5);
    let directory = get_data_directory(cluster.get_process("scheduler-0")).to_owned();
    let backup = std::fs::read(directory.join("kvfleet-v3.log")).unwrap();
    cluster.stop();
    std::fs::remove_dir_all(&directory).unwrap();
    std::fs::create_dir(&directory).unwrap();
    std::fs::write(directory.join("kvfleet-v3.log"), backup).unwrap();
    cluster.restart(&flags);
    assert_eq!(get_fixed_share(&cluster, "scheduler-0"), 0.5);
}

#[test]
fn a_new_gateway_knows_the_alias_of_a_model_without_workers() {
    let cluster = TestCluster::start(&list_flags("--prefill 2 --decode 1 --schedulers 1"));
    let client = Client::new(cluster.get_gateway_url(0));
    kill_node(&cluster, "prefill-1");
    let worker = restart_node_with(&cluster, "prefill-1", |argv| {
        argv.extend(["--set=model.name=m", "--set=model.aliases=['alias']"].map(String::from));
    });
    let get_status = || client.get("/v1/models/alias").status;
    wait_until("the alias is listed", || {
        (get_status() == 200).then_some(())
    });
    wait_until("the scheduler has saved the alias", || {
        let directory = get_data_directory(cluster.get_process("scheduler-0"));
        let rules = std::fs::read_to_string(directory.join("traffic-rules.json")).ok()?;
        rules.contains(r#""alias""#).then_some(())
    });
    drop(worker);
    kill_node(&cluster, "gateway-0");
    let _gateway = restart_node(&cluster, "gateway-0");
    wait_for_health(&client);
    assert_eq!(get_status(), 503);
    assert_eq!(client.get("/v1/models/unknown").status, 404);
}

#[test]
#[should_panic(expected = "the gateways build different prompts")]
fn known_issue_gateways_with_one_simulated_label_in_their_configs_share_its_template() {
    let cluster = TestCluster::start(&list_flags("--prefill 1 --decode 1 --gateways 2"));
    kill_node(&cluster, "gateway-1");
    let _gateway = restart_node_with(&cluster, "gateway-1", |argv| {
        argv.push("--set=api.chat_template='other'".to_owned());
    });
    let [first, second] = [0, 1].map(|index| {
        let client = Client::new(cluster.get_gateway_url(index));
        wait_for_health(&client);
        let body = json!({"messages": [{"role": "user", "content": "Hello"}]});
        client.post("/tokenize", &body).read_json(200)["tokens"].take()
    });
    assert_eq!(first, second, "the gateways build different prompts");
}

#[test]
fn up_binds_its_labels_to_its_present_settings() {
    let flags = "--prefill 2 --decode 2 --models a:50,b:50";
    let mut cluster = TestCluster::start(&list_flags(flags));
    // A confirmed rule is saved together with the bindings.
    set_share(&cluster, "scheduler-0", 0.5);
    cluster.restart(&list_flags(&format!("{flags} --bytes-per-token 8")));
    let model = Client::new(cluster.get_gateway_url(0)).get("/v1/models/b");
    assert_eq!(model.read_json(200)["kvfleet"]["bytes_per_token"], 8);
}

#[test]
fn a_model_without_workers_is_unavailable_at_a_new_gateway_and_does_not_withdraw_it() {
    let flags = "--prefill 2 --decode 2 --gateways 2 --schedulers 1 --models a:50,b:50";
    let cluster = TestCluster::start(&list_flags(flags));
    let clients = [0, 1].map(|index| Client::new(cluster.get_gateway_url(index)));
    for name in ["prefill-0", "decode-0", "gateway-1"] {
        kill_node(&cluster, name);
    }
    let _gateway = restart_node(&cluster, "gateway-1");
    wait_for_health(&clients[1]);
    let complete = |client: &Client, model: &str| {
        let body = json!({"model": model, "prompt": [1], "max_tokens": 1});
        client.post_past_gateway_overload(COMPLETIONS, &body)
    };
    complete(&clients[1], "c").read_json(404);
    wait_until("the scheduler has noticed the loss", || {
        let status = fetch_admin_page(&cluster, "scheduler-0", "/status");
        let status: Value = serde_json::from_str(&status).unwrap();
        (status["deployments"][0]["label"] != "a" || status["deployments"][0]["share"] == 0.0)
            .then_some(())
    });
    // A withdrawal takes three intervals of 500 ms.
    for _ in 0..25 {
        for client in &clients {
            complete(client, "a").read_json(503);
            assert_eq!(client.get("/health").status, 200);
        }
        std::thread::sleep(Duration::from_millis(100));
    }
}
