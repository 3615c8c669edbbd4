//! Stores documents in a cluster, finds them on its disks, and restarts its nodes.

use std::collections::BTreeSet;
use std::path::Path;
use std::process::{Child, Command, Output};

use nix::sys::signal::Signal;
use serde_json::{Value, json};
use tempfile::NamedTempFile;

use crate::client::*;
use crate::common::{BINARY, TestCluster, signal_process, wait_until};

pub const BLOCK_TOKENS: u64 = 512;
pub const DOCUMENT_BLOCKS: u64 = 40;
pub const API_KEYS: &str = r#"security.api_keys=[{key="a",tenant="a"},{key="b",tenant="b"}]"#;

pub fn start_cluster(prefill_count: &str, decode_count: &str, setting: &str) -> TestCluster {
    let mut flags = vec!["--prefill", prefill_count, "--decode", decode_count];
    flags.extend(["--schedulers", "1", "--set", "gateway.drain_delay=0s"]);
    flags.extend(["--set", API_KEYS, "--set", setting]);
    TestCluster::start(&flags)
}

pub fn create_client(cluster: &TestCluster, api_key: &str) -> Client {
    let mut client = Client::new(cluster.get_gateway_url(0));
    (client.headers).push(("authorization", format!("Bearer {api_key}")));
    client
}

/// Completes document `seed`, verifies the answer, and returns the number of cached blocks.
pub fn complete_document(client: &Client, seed: u32, cache_salt: Option<&str>) -> u64 {
    let token_count = (DOCUMENT_BLOCKS * BLOCK_TOKENS + 1) as u32;
    let prompt: Vec<u32> = (0..token_count).map(|index| index + seed).collect();
    let body = json!({
        "prompt": prompt, "max_tokens": 2, "ignore_eos": true,
        "return_token_ids": true, "cache_salt": cache_salt,
    });
    let answer = client.post(COMPLETIONS, &body).read_json(200);
    let token_ids = convert_to_ids(&answer["choices"][0]["token_ids"]);
    assert_eq!(token_ids, compute_answer(&prompt, 2));
    let cached_tokens = &answer["usage"]["prompt_tokens_details"]["cached_tokens"];
    cached_tokens.as_u64().unwrap() / BLOCK_TOKENS
}

pub fn delete_cache(client: &Client, query: &str, expected_status: u16) -> Value {
    let reply = client.send("DELETE", &format!("/v1/cache{query}"), "");
    reply.unwrap().read_json(expected_status)
}

pub fn run_command(cluster: &TestCluster, arguments: &[&str]) -> Output {
    let mut command = Command::new(BINARY);
    command.args(arguments).arg("--state-dir");
    (command.arg(cluster.state_directory.path()).output()).unwrap()
}

pub fn list_workers(cluster: &TestCluster) -> impl Iterator<Item = &Value> {
    let processes = cluster.manifest["processes"].as_array().unwrap().iter();
    processes.filter(|process| process["role"] != "scheduler" && process["role"] != "gateway")
}

pub fn get_data_directory(worker: &Value) -> &Path {
    Path::new(worker["data_dir"].as_str().unwrap())
}

/// Identifies the model blocks whose bytes are in the directory's files: by the key in their record,
/// or by those bytes if the record is erased.
pub fn list_directory_blocks(directory: &Path) -> Vec<Vec<u8>> {
    let read_file = |name| std::fs::read(directory.join(name)).unwrap();
    let (bytes, records) = (
        read_file("kvfleet-v2-2048.blocks"),
        read_file("kvfleet-v2-2048.records"),
    );
    let is_written = |bytes: &&[u8]| bytes.iter().any(|&byte| byte != 0);
    let slots = bytes
        .chunks(2048)
        .enumerate()
        .filter(|(_, slot)| is_written(slot));
    let get_key = |index: usize| records.get(96 * index..96 * index + 16).filter(is_written);
    slots
        .map(|(index, slot)| get_key(index).unwrap_or(slot).to_vec())
        .collect()
}

fn list_disk_blocks(worker: &Value) -> Vec<Vec<u8>> {
    let others = worker["other_data_dirs"].as_array().into_iter().flatten();
    (others.chain([&worker["data_dir"]]))
        .flat_map(|path| list_directory_blocks(path.as_str().unwrap().as_ref()))
        .collect()
}

pub fn count_disk_blocks(worker: &Value) -> u64 {
    list_disk_blocks(worker).len() as u64
}

/// A block with several homes counts once.
pub fn count_fleet_disk_blocks(cluster: &TestCluster) -> u64 {
    BTreeSet::from_iter(list_workers(cluster).flat_map(list_disk_blocks)).len() as u64
}

pub fn wait_for_disk_blocks(cluster: &TestCluster, block_count: u64) {
    wait_until(&format!("the disks have {block_count} blocks"), || {
        (count_fleet_disk_blocks(cluster) == block_count).then_some(())
    });
}

/// A failing test prints the state and the standard error of the process.
pub struct RestartedNode {
    process: Child,
    name: String,
    stderr_file: NamedTempFile,
}

impl RestartedNode {
    pub fn wait_for_exit(mut self) {
        self.process.wait().unwrap();
    }

    pub fn read_log(&self) -> String {
        String::from_utf8_lossy(&std::fs::read(&self.stderr_file).unwrap()).into()
    }

    pub fn send_signal(&self, signal: Signal) {
        signal_process(self.process.id(), signal);
    }
}

impl Drop for RestartedNode {
    fn drop(&mut self) {
        let exit_status = self.process.try_wait().unwrap();
        self.process.kill().unwrap();
        self.process.wait().unwrap();
        eprintln!(
            "{} (earlier exit: {exit_status:?}):\n{}",
            self.name,
            self.read_log()
        );
    }
}

pub fn restart_node(cluster: &TestCluster, name: &str) -> RestartedNode {
    restart_node_with(cluster, name, |_| {})
}

pub fn restart_node_with(
    cluster: &TestCluster,
    name: &str,
    edit_argv: impl FnOnce(&mut Vec<String>),
) -> RestartedNode {
    let mut argv: Vec<String> =
        serde_json::from_value(cluster.get_process(name)["argv"].clone()).unwrap();
    edit_argv(&mut argv);
    let stderr_file = NamedTempFile::new().unwrap();
    let process = Command::new(&argv[0])
        .args(&argv[1..])
        .stderr(stderr_file.reopen().unwrap())
        .spawn()
        .unwrap();
    RestartedNode {
        process,
        name: name.to_owned(),
        stderr_file,
    }
}

pub fn kill_node(cluster: &TestCluster, name: &str) {
    cluster.send_signal(name, Signal::SIGKILL);
    wait_for_exit(cluster, name);
}

pub fn wait_for_exit(cluster: &TestCluster, name: &str) {
    let path = format!("/proc/{}", cluster.get_process(name)["pid"]);
    wait_until("the node has exited", || {
        (!Path::new(&path).exists()).then_some(())
    });
}

pub fn remove_flag(argv: &mut Vec<String>, flag: &str) {
    let index = argv.iter().position(|argument| argument == flag).unwrap();
    argv.drain(index..index + 2);
}

pub fn wait_for_health(client: &Client) {
    wait_until("the gateway serves", || {
        (client.send("GET", "/health", "").ok()).filter(|reply| reply.status == 200)
    });
}

pub fn wait_for_hit(client: &Client, seed: u32) {
    wait_until("the document is cached", || {
        (complete_document(client, seed, None) == DOCUMENT_BLOCKS).then_some(())
    });
}

/// A drain writes every block that may be written.
pub fn drain_workers(cluster: &TestCluster) {
    for name in list_worker_names(cluster) {
        cluster.send_signal(name, Signal::SIGTERM);
        wait_for_exit(cluster, name);
    }
}

pub fn list_worker_names(cluster: &TestCluster) -> impl Iterator<Item = &str> {
    list_workers(cluster).map(|worker| worker["name"].as_str().unwrap())
}
