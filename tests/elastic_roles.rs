//! Elastic workers in zones, on a real cluster.

mod common;

use std::process::Command;

use common::{BINARY, TestCluster, wait_until};
use nix::sys::signal::Signal;
use serde_json::{Value, json};

fn is_request_served(cluster: &TestCluster) -> bool {
    let body = json!({"prompt": vec![7; 2000], "max_tokens": 4});
    ureq::post(format!("{}/v1/completions", cluster.get_gateway_url(0)))
        .content_type("application/json")
        .send(body.to_string())
        .is_ok()
}

/// Returns the names of the active workers of `role` in `zone` that are in no switch.
fn list_workers(cluster: &TestCluster, zone: &str, role: &str) -> Vec<String> {
    let output = Command::new(BINARY)
        .args(["status", "--json", "--state-dir"])
        .arg(cluster.state_directory.path())
        .output()
        .unwrap();
    let status: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
    let workers = status["workers"].as_array().into_iter().flatten();
    let names = workers
        .filter(|worker| {
            worker["role"] == role
                && worker["condition"] == "active"
                && worker["next_role"].is_null()
        })
        .map(|worker| worker["name"].as_str().unwrap().to_owned());
    Vec::from_iter(names.filter(|name| cluster.get_process(name)["zone"] == zone))
}

#[test]
fn a_zone_that_loses_its_decode_workers_replaces_them_with_one_of_its_own() {
    let cluster = TestCluster::start(&[
        "--workers=10",
        "--zones=2",
        "--schedulers=1",
        "--set=hardware.role_switch_time=100ms",
        "--set=worker.min_role_time=0s",
    ]);
    let decode_workers = wait_until("each zone has 2+3 workers", || {
        let pools = ["zone-0", "zone-1"]
            .map(|zone| ["prefill", "decode"].map(|role| list_workers(&cluster, zone, role)));
        (pools
            .iter()
            .all(|[prefill, decode]| (prefill.len(), decode.len()) == (2, 3)))
        .then(|| pools[1][1].clone())
    });
    for name in &decode_workers {
        cluster.send_signal(name, Signal::SIGKILL);
    }
    wait_until("zone-1 has 1+1 workers, and requests are served", || {
        let [prefill, decode] =
            ["prefill", "decode"].map(|role| list_workers(&cluster, "zone-1", role));
        let is_replaced = matches!(&decode[..], [name] if !decode_workers.contains(name));
        (is_request_served(&cluster) && is_replaced && prefill.len() == 1).then_some(())
    });
}
