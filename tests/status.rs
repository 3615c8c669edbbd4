//! `kvfleet status` and the scheduler's admin routes, on a real cluster.

mod common;

use std::process::{Command, Output};

use common::{BINARY, TestCluster, wait_until};
use nix::sys::signal::Signal;
use serde_json::{Value, json};

fn run_status(cluster: &TestCluster, flags: &[&str]) -> Output {
    let mut command = Command::new(BINARY);
    command
        .args(["status", "--state-dir"])
        .arg(cluster.state_directory.path());
    command.args(flags).output().unwrap()
}

fn read_stdout(output: Output) -> String {
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

fn has_row(text: &str, name: &str, content: &str) -> bool {
    text.lines()
        .any(|row| row.starts_with(name) && row.contains(content))
}

#[test]
fn status_explains_a_request_and_survives_the_loss_of_nodes() {
    let cluster = TestCluster::start(&[]);
    let body = json!({"model": "kvfleet-sim", "prompt": vec![7; 2000], "max_tokens": 1});
    let response = wait_until("a request is admitted", || {
        ureq::post(format!("{}/v1/completions", cluster.get_gateway_url(0)))
            .header("x-request-id", "job/7 a")
            .header("x-client-request-id", "client-7")
            .content_type("application/json")
            .send(body.to_string())
            .ok()
    });
    let id = response.headers()["x-request-id"].to_str().unwrap();
    let text = read_stdout(run_status(&cluster, &["--json", "--request", id]));
    let decisions: Value = serde_json::from_str(&text).unwrap();
    let mut records =
        (decisions.as_object().unwrap().values()).flat_map(|records| records.as_array().unwrap());
    let admitted = records
        .find(|record| record["state"] == "admitted")
        .expect(&text);
    assert_eq!(admitted["prompt_tokens"], 2000);

    let text = read_stdout(run_status(&cluster, &["--request", "job/7 a"]));
    assert!(
        text.contains(id) && text.contains("It completed") && text.contains("placed attempt 1"),
        "{text}"
    );

    assert!(read_stdout(run_status(&cluster, &["--request", "client-7"])).contains(id));

    let output = run_status(&cluster, &["--request", "0"]);
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains("No request has the id"));

    cluster.send_signal("scheduler-0", Signal::SIGKILL);
    cluster.send_signal("decode-1", Signal::SIGKILL);
    wait_until("status shows both losses", || {
        let text = read_stdout(run_status(&cluster, &[]));
        (has_row(&text, "http", "no status")
            && has_row(&text, "decode-1", "disconnected")
            && has_row(&text, "scheduler-0", "lost")
            && has_row(&text, "gateway-0", "active")
            && text.contains("with impaired nodes")
            && has_row(&text, "decode ", "2 / 3"))
        .then_some(())
    });
    let status: Value =
        serde_json::from_str(&read_stdout(run_status(&cluster, &["--json"]))).unwrap();
    assert_eq!(status["workers"].as_array().unwrap().len(), 5);
}

#[test]
fn status_and_the_manifest_show_zones_and_domains() {
    let cluster = TestCluster::start(&["--zones=2", "--domain-size=2"]);
    let manifest = std::fs::read(cluster.state_directory.path().join("cluster.json")).unwrap();
    let manifest: Value = serde_json::from_slice(&manifest).unwrap();
    let process = &manifest["processes"]
        .as_array()
        .unwrap()
        .iter()
        .find(|process| process["name"] == "decode-1")
        .unwrap();
    assert_eq!(
        [&process["zone"], &process["domain"]],
        ["zone-1", "domain-3"]
    );
    cluster.send_signal("decode-1", Signal::SIGKILL);
    wait_until("status shows the loss in its zone and domain", || {
        let text = read_stdout(run_status(&cluster, &[]));
        (has_row(&text, "zone-0", "2 / 2")
            && has_row(&text, "zone-0", "/s, assumed")
            && has_row(&text, "zone-1", "0 / 1")
            && has_row(&text, "  domain-3", "0 / 1")
            && has_row(&text, "decode-1 (zone-1/domain-3)", "disconnected"))
        .then_some(())
    });
}
