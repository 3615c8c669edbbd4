//! SIGHUP: keys, certificates and the scheduler list change while requests run.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use kvfleet_client::{PoolClient, PoolClientOptions, PoolError};
use kvfleet_config::{ApiKey, Config, ConfigArgs, KeyAccess};
use nix::sys::signal::Signal;
use serde_json::{Value, json};
use ureq::tls::{Certificate, RootCerts, TlsConfig};

use crate::client::*;
use crate::common::{BINARY, TestCluster, wait_until};
use crate::start_cluster;

const NODES: [&str; 4] = ["scheduler-0", "gateway-0", "prefill-0", "decode-0"];

/// Dropping it kills the process.
struct ChildGuard(Child);

impl Drop for ChildGuard {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

struct SpareScheduler {
    address: String,
    admin_url: String,
    _child: ChildGuard,
}

impl SpareScheduler {
    fn start() -> Self {
        let mut command = Command::new(BINARY);
        command.args([
            "scheduler",
            "--listen",
            "127.0.0.1:0",
            "--log-format",
            "json",
        ]);
        let mut child = ChildGuard(
            command
                .env("RUST_LOG", "info")
                .stderr(Stdio::piped())
                .spawn()
                .unwrap(),
        );
        let event = (BufReader::new(child.0.stderr.as_mut().unwrap()).lines())
            .map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap())
            .find(|event| event["admin_url"].is_string())
            .unwrap();
        let [address, admin_url] =
            ["address", "admin_url"].map(|key| event[key].as_str().unwrap().to_owned());
        Self {
            address,
            admin_url,
            _child: child,
        }
    }
}

fn replace_node(cluster: &TestCluster, name: &str) -> ChildGuard {
    let process = cluster.get_process(name);
    cluster.send_signal(name, Signal::SIGKILL);
    let path = format!("/proc/{}", process["pid"]);
    wait_until("the node has exited", || {
        (!Path::new(&path).exists()).then_some(())
    });
    let argv: Vec<String> = serde_json::from_value(process["argv"].clone()).unwrap();
    ChildGuard(Command::new(&argv[0]).args(&argv[1..]).spawn().unwrap())
}

pub fn edit_config(cluster: &TestCluster, edit: impl FnOnce(&mut Config)) {
    let path = cluster.state_directory.path().join("generated-config.toml");
    let arguments = ConfigArgs {
        config: Some(path.clone()),
        ..ConfigArgs::default()
    };
    let mut config = arguments.load_config().unwrap();
    edit(&mut config);
    fs::write(path, config.to_toml().unwrap()).unwrap();
}

/// Signals `names` together, and waits until each has counted a reload with `result`.
pub fn reload_nodes(cluster: &TestCluster, names: &[&str], result: &str) {
    let read_sample = |name: &str| {
        let prefix = format!("kvfleet_config_reloads_total{{result=\"{result}\"}}");
        let text = fetch_admin_page(cluster, name, "/metrics");
        text.lines()
            .find(|line| line.starts_with(&prefix))
            .unwrap()
            .to_owned()
    };
    let earlier_samples: Vec<_> = names.iter().map(|name| read_sample(name)).collect();
    for name in names {
        cluster.send_signal(name, Signal::SIGHUP);
    }
    for (name, earlier) in names.iter().zip(earlier_samples) {
        wait_until(&format!("{name} has {result} the reload"), || {
            (read_sample(name) != earlier).then_some(())
        });
    }
}

/// Runs `change` while streams are open and new ones start. Each must end with the right answer.
fn run_under_load(create_client: impl Fn() -> Client + Sync, change: impl FnOnce()) {
    struct StopGuard<'a>(&'a AtomicBool);
    impl Drop for StopGuard<'_> {
        fn drop(&mut self) {
            self.0.store(true, Ordering::Relaxed);
        }
    }
    let (is_stopped, started_count) = (AtomicBool::new(false), AtomicUsize::new(0));
    let send_requests = || {
        while !is_stopped.load(Ordering::Relaxed) {
            let prompt = vec![rand::random(); 600];
            let body = json!({
                "prompt": prompt, "max_tokens": 10, "ignore_eos": true, "stream": true,
                "return_token_ids": true,
            });
            let reply = create_client().post(COMPLETIONS, &body);
            started_count.fetch_add(1, Ordering::Relaxed);
            assert_eq!(
                collect_token_ids(&reply.read_chunks()),
                compute_answer(&prompt, 10)
            );
        }
    };
    let wait_for_streams = || {
        let expected_count = started_count.load(Ordering::Relaxed) + 4;
        wait_until("more streams start", || {
            (started_count.load(Ordering::Relaxed) >= expected_count).then_some(())
        });
    };
    std::thread::scope(|scope| {
        let _guard = StopGuard(&is_stopped);
        for _ in 0..4 {
            scope.spawn(send_requests);
        }
        wait_for_streams();
        change();
        wait_for_streams();
    });
}

fn connect_pool(cluster: &TestCluster, key: &str) -> Result<PoolClient, PoolError> {
    let address = cluster.get_process("scheduler-0")["address"]
        .as_str()
        .unwrap();
    PoolClient::connect(PoolClientOptions {
        api_key: Some(key.to_owned()),
        ..PoolClientOptions::new([address])
    })
}

#[test]
fn a_key_that_a_reload_limits_to_inference_can_neither_delete_nor_use_the_pool() {
    let (cluster, mut client) =
        start_cluster(&[r#"security.api_keys=[{key = "app", tenant = "a"}]"#]);
    client.headers = vec![("authorization", "Bearer app".to_owned())];
    let request = json!({"prompt": vec![7; 1025], "max_tokens": 1});
    client.post(COMPLETIONS, &request).read_json(200);
    let pool = connect_pool(&cluster, "app").unwrap();
    pool.put(&["key"], 0, &["value"]).unwrap();

    edit_config(&cluster, |config| {
        config.security.api_keys[0].access = KeyAccess::Inference
    });
    reload_nodes(&cluster, &NODES, "applied");
    for (method, path) in [
        ("DELETE", "/v1/cache"),
        ("DELETE", "/v1/cache?cache_salt=a"),
        ("GET", "/v1/cache"),
        ("DELETE", "/v1/responses/resp_1"),
    ] {
        let reply = client.send(method, path, "").unwrap();
        let error = reply.read_error(403, "invalid_request_error");
        assert_eq!(error["code"], "permission_denied");
    }
    pool.put(&["key"], 0, &["other"]).unwrap_err();
    let error = connect_pool(&cluster, "app").err().unwrap().to_string();
    assert!(error.contains("limited to inference"), "{error}");
    let usage = client.post(COMPLETIONS, &request).read_json(200)["usage"].take();
    assert_eq!(usage["prompt_tokens_details"]["cached_tokens"], 1024);
}

#[test]
fn keys_rotate_under_load_and_an_invalid_file_changes_nothing() {
    let (cluster, client) = start_cluster(&[r#"security.api_keys=[{key = "old", tenant = "a"}]"#]);
    let create_client = |key: &str| {
        let mut client = Client::new(&client.url);
        client.headers = vec![("authorization", format!("Bearer {key}"))];
        client
    };
    let set_keys = |keys: &[&str]| {
        let entries = keys.iter().map(|&key| ApiKey::new(key, "a"));
        edit_config(&cluster, |config| {
            config.security.api_keys = entries.collect()
        });
    };
    let (old_client, old_pool) = (create_client("old"), connect_pool(&cluster, "old").unwrap());
    old_pool.put(&["key"], 0, &["value"]).unwrap();
    assert_eq!(create_client("new").get("/v1/models").status, 401);

    set_keys(&["old", "new"]);
    run_under_load(
        || create_client("old"),
        || reload_nodes(&cluster, &NODES, "applied"),
    );
    old_client.get("/v1/models").read_json(200);
    assert_eq!(old_pool.lookup(&["key"]).unwrap(), 1);

    set_keys(&["new"]);
    run_under_load(
        || create_client("new"),
        || reload_nodes(&cluster, &NODES, "applied"),
    );
    // Both have connections from before the reload.
    assert_eq!(old_client.get("/v1/models").status, 401);
    old_pool.lookup(&["key"]).unwrap_err();
    assert_eq!(
        connect_pool(&cluster, "new")
            .unwrap()
            .lookup(&["key"])
            .unwrap(),
        1
    );

    let path = cluster.state_directory.path().join("generated-config.toml");
    let valid_keys = "[security]\napi_keys = [{key = \"secret-3\", tenant = \"a\"}]";
    for text in [
        String::new(),
        valid_keys.replace('}', ""),
        format!("{valid_keys}\n[scheduler]\naddresses = [\"no-port\"]"),
    ] {
        fs::write(&path, text).unwrap();
        reload_nodes(&cluster, &["gateway-0"], "rejected");
        assert_eq!(create_client("secret-3").get("/v1/models").status, 401);
        assert_eq!(create_client("new").get("/v1/models").status, 200);
    }
    let log =
        fs::read_to_string(cluster.state_directory.path().join("logs/gateway-0.log")).unwrap();
    assert!(
        log.contains("line 2") && log.contains("no-port") && !log.contains("secret-3"),
        "{log}"
    );
}

#[test]
fn a_worker_labels_a_tenant_that_a_reload_adds_with_its_name() {
    let (cluster, mut client) =
        start_cluster(&[r#"security.api_keys=[{key = "a", tenant = "a"}]"#]);
    edit_config(&cluster, |config| {
        config.security.api_keys[0].tenant = "added".into()
    });
    reload_nodes(&cluster, &NODES, "applied");
    client.headers = vec![("authorization", "Bearer a".to_owned())];
    let body = json!({"prompt": vec![1; 2000], "max_tokens": 1});
    client.post(COMPLETIONS, &body).read_json(200);
    wait_until("a worker exports the tenant's name", || {
        ["prefill-0", "decode-0"].into_iter().find(|name| {
            fetch_admin_page(&cluster, name, "/metrics")
                .contains("kvfleet_tenant_cache_bytes{tenant=\"added\"}")
        })
    });
}

#[test]
fn the_admin_token_is_reloaded() {
    let (cluster, _) = start_cluster(&[]);
    edit_config(&cluster, |config| {
        config.security.admin_token = Some("new".into())
    });
    cluster.send_signal("decode-0", Signal::SIGHUP);
    let url = format!(
        "{}/metrics",
        cluster.get_process("decode-0")["admin_url"]
            .as_str()
            .unwrap()
    );
    wait_until("the token is required", || ureq::get(&url).call().err());
    ureq::get(&url)
        .header("authorization", "Bearer new")
        .call()
        .unwrap();
}

fn create_tls_client(url: &str, authorities: &[&Path]) -> Client {
    let load = |directory: &&Path| {
        Certificate::from_pem(&fs::read(directory.join("ca.pem")).unwrap()).unwrap()
    };
    let roots: Vec<_> = authorities.iter().map(load).collect();
    let config = TlsConfig::builder()
        .root_certs(RootCerts::new_with_certs(&roots))
        .unversioned_rustls_crypto_provider(kvfleet_transport::create_provider());
    Client::with_tls(url, config.build())
}

#[test]
fn the_certificate_authority_is_replaced_under_load() {
    let directory = tempfile::tempdir().unwrap();
    let [old, new, live] = ["old", "new", "live"].map(|name| directory.path().join(name));
    for path in [&old, &new] {
        let output = Command::new(BINARY).arg("certs").arg(path).output();
        assert!(output.unwrap().status.success());
    }
    let install_files = |source: &Path, authorities: &[&Path]| {
        for name in ["node.pem", "node.key", "gateway.pem", "gateway.key"] {
            fs::copy(source.join(name), live.join(name)).unwrap();
        }
        let texts = authorities
            .iter()
            .map(|path| fs::read_to_string(path.join("ca.pem")).unwrap());
        fs::write(live.join("ca.pem"), texts.collect::<String>()).unwrap();
    };
    fs::create_dir(&live).unwrap();
    install_files(&old, &[&old]);
    let setting = format!("security.certificate_directory={}", live.display());
    let (cluster, Client { url, .. }) = start_cluster(&[&setting]);

    let rotate = || {
        fs::copy(new.join("gateway.pem"), live.join("gateway.pem")).unwrap();
        reload_nodes(&cluster, &["gateway-0"], "rejected");
        for (source, authorities) in [
            (&old, &[&*old, &new][..]),
            (&new, &[&old, &new]),
            (&new, &[&new]),
        ] {
            install_files(source, authorities);
            reload_nodes(&cluster, &NODES, "applied");
        }
    };
    run_under_load(|| create_tls_client(&url, &[&old, &new]), rotate);
    assert!(
        create_tls_client(&url, &[&old])
            .send("GET", "/v1/models", "")
            .is_err()
    );

    // It has only the new authority, and every other node must connect to it or accept it.
    let _replacement = replace_node(&cluster, "decode-0");
    create_tls_client(&url, &[&new])
        .post(COMPLETIONS, &json!({"prompt": vec![1; 2000]}))
        .read_json(200);
}

#[test]
fn the_only_scheduler_is_replaced_under_load() {
    let (cluster, client) = start_cluster(&[]);
    let spare = SpareScheduler::start();
    let old_address = cluster.get_process("scheduler-0")["address"]
        .as_str()
        .unwrap();
    let set_addresses = |addresses: &[&str]| {
        edit_config(&cluster, |config| {
            config.scheduler.addresses = addresses.iter().map(|&text| text.into()).collect()
        });
        reload_nodes(&cluster, &NODES, "applied");
    };
    let get_overview = |url: &str| {
        let text = ureq::get(format!("{url}/status"))
            .call()
            .unwrap()
            .body_mut()
            .read_to_string();
        serde_json::from_str::<Value>(&text.unwrap()).unwrap()["overview"].take()
    };
    let old_url = cluster.get_process("scheduler-0")["admin_url"]
        .as_str()
        .unwrap();
    run_under_load(
        || Client::new(&client.url),
        || {
            set_addresses(&[old_address, &spare.address]);
            wait_until("the new scheduler has the index and the gateway", || {
                let overview = get_overview(&spare.admin_url);
                (overview["is_index_complete"] == true && overview["gateway_count"] == 1)
                    .then_some(())
            });
            set_addresses(&[&spare.address]);
            wait_until("the old scheduler has no peer", || {
                let overview = get_overview(old_url);
                (overview["is_ready"] == false && overview["gateway_count"] == 0).then_some(())
            });
            cluster.send_signal("scheduler-0", Signal::SIGTERM);
        },
    );
}
