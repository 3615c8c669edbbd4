//! A listed address leads to a scheduler of another cluster.

use serde_json::{Value, json};

use crate::client::*;
use crate::common::{TestCluster, wait_until};
use crate::documents::*;

fn start_with_flags(flags: &str) -> (TestCluster, Client) {
    let flags = format!("--prefill 1 --decode 1 --set gateway.drain_delay=0s {flags}");
    let cluster = TestCluster::start(&Vec::from_iter(flags.split(' ')));
    let client = Client::new(cluster.get_gateway_url(0));
    (cluster, client)
}

#[test]
fn every_role_refuses_a_listed_scheduler_of_another_cluster() {
    let (cluster, client) = start_with_flags("--schedulers 3");
    let (other_cluster, other_client) =
        start_with_flags("--schedulers 1 --set model.version=other");
    let other_address = &other_cluster.get_process("scheduler-0")["address"];
    let addresses = [
        other_address,
        &cluster.get_process("scheduler-1")["address"],
        &cluster.get_process("scheduler-2")["address"],
    ];
    // The restarted nodes know no log, and the scheduler has an empty disk.
    let _nodes = ["scheduler-1", "decode-0", "gateway-0"].map(|name| {
        kill_node(&cluster, name);
        if name == "scheduler-1" {
            std::fs::remove_dir_all(get_data_directory(cluster.get_process(name))).unwrap();
        }
        let node = restart_node_with(&cluster, name, |argv| {
            argv.push(format!("--set=scheduler.addresses={}", json!(addresses)));
        });
        wait_until(&format!("{name} refuses the other cluster"), || {
            node.read_log().contains("of another cluster").then_some(())
        });
        node
    });
    let body = json!({"prompt": [1], "max_tokens": 1});
    let answer = wait_until("the other schedulers serve", || {
        let reply = client.send("POST", COMPLETIONS, body.to_string()).ok()?;
        (reply.status == 200).then(|| reply.read_json(200))
    });
    assert_eq!(answer["system_fingerprint"], Value::Null);

    let status = fetch_admin_page(&other_cluster, "scheduler-0", "/status");
    let status: Value = serde_json::from_str(&status).unwrap();
    assert_eq!(status["workers"].as_array().unwrap().len(), 2);
    assert_eq!(status["overview"]["gateway_count"], 1);
    delete_cache(&other_client, "", 200);
}
