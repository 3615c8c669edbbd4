//! Deletion, expiry and decommissioning on real processes.

use std::time::Duration;

use kvfleet_client::{PoolClient, PoolClientOptions, PoolError, PoolSalt};
use nix::sys::signal::Signal;
use serde_json::json;

use crate::client::*;
use crate::common::{TestCluster, wait_until};
use crate::documents::*;

pub fn connect_pool_client(cluster: &TestCluster) -> PoolClient {
    let address = cluster.get_process("scheduler-0")["address"]
        .as_str()
        .unwrap();
    let options = PoolClientOptions {
        api_key: Some("a".to_owned()),
        ..PoolClientOptions::new([address])
    };
    PoolClient::connect(options).unwrap()
}

#[test]
fn deletion_erases_its_scope_and_keeps_other_hits() {
    let cluster = start_cluster("1", "1", "pool.max_idle_age=1h");
    let (first, second) = (create_client(&cluster, "a"), create_client(&cluster, "b"));
    let scopes = [
        (&first, None),
        (&first, Some("x y/é")),
        (&second, Some("x y/é")),
    ];
    let list_hits = || scopes.map(|(client, salt)| complete_document(client, 0, salt));
    assert_eq!(list_hits(), [0, 0, 0]);
    wait_for_disk_blocks(&cluster, 3 * DOCUMENT_BLOCKS);
    let pool_client = connect_pool_client(&cluster);
    pool_client.put(&["key"], 0, &[[7; 5000]]).unwrap();

    for query in ["?salt=x", "?cache_salt=", "?cache_salt=x&cache_salt=y"] {
        delete_cache(&first, query, 400);
    }
    delete_cache(&create_client(&cluster, "unknown"), "", 401);
    let arguments = ["delete-cache", "--api-key", "a", "--cache-salt", "x y/é"];
    assert!(run_command(&cluster, &arguments).status.success());
    assert_eq!(count_fleet_disk_blocks(&cluster), 2 * DOCUMENT_BLOCKS);
    assert_eq!(list_hits(), [DOCUMENT_BLOCKS, 0, DOCUMENT_BLOCKS]);
    wait_for_disk_blocks(&cluster, 3 * DOCUMENT_BLOCKS);
    assert_eq!(list_hits(), [DOCUMENT_BLOCKS; 3]);
    let get_value = || pool_client.get(&["key"], 0, &mut [[0; 5000]]).unwrap();
    assert_eq!(get_value(), [Some(5000)]);

    assert_eq!(delete_cache(&first, "", 200)["confirmed_worker_count"], 2);
    assert_eq!(count_fleet_disk_blocks(&cluster), DOCUMENT_BLOCKS);
    assert_eq!(get_value(), [None]);
    assert_eq!(list_hits(), [0, 0, DOCUMENT_BLOCKS]);
}

#[test]
fn deletion_of_a_salt_covers_its_pool_values_and_open_scopes() {
    let cluster = start_cluster("1", "1", "pool.max_idle_age=1h");
    let pool_client = connect_pool_client(&cluster);
    let [deleted, other, unsalted] = [Some("x"), Some("y"), None].map(PoolSalt::new);
    let open_scopes = || {
        [deleted, PoolSalt::UNKNOWN, other, unsalted]
            .map(|salt| pool_client.with_scope(pool_client.open_scope(salt).unwrap()))
    };
    let put_value = |client: &PoolClient| match client.put(&["key"], 0, &[[7; 5000]]) {
        Err(PoolError::NotStored { reason, .. }) if reason.contains("delet") => false,
        result => result.map(|()| true).unwrap(),
    };
    let has_value =
        |client: &PoolClient| client.get(&["key"], 0, &mut [[0; 5000]]).unwrap() == [Some(5000)];
    let earlier_clients = open_scopes();
    assert_eq!(earlier_clients.each_ref().map(put_value), [true; 4]);
    assert!(!has_value(&pool_client));

    delete_cache(&create_client(&cluster, "a"), "?cache_salt=x", 200);
    let (later_clients, expected) = (open_scopes(), [false, false, true, true]);
    assert_eq!(later_clients.each_ref().map(has_value), expected);
    assert_eq!(earlier_clients.each_ref().map(put_value), expected);
    assert_eq!(later_clients.each_ref().map(put_value), [true; 4]);
    assert_eq!(later_clients.each_ref().map(has_value), [true; 4]);
}

#[test]
fn absent_worker_stays_unconfirmed_across_a_scheduler_restart_and_catches_up() {
    let cluster = start_cluster("1", "2", "pool.stripe_blocks=2");
    let (client, worker) = (
        create_client(&cluster, "a"),
        cluster.get_process("decode-1"),
    );
    (0..3).for_each(|seed| _ = complete_document(&client, seed, None));
    wait_for_disk_blocks(&cluster, 3 * DOCUMENT_BLOCKS);
    kill_node(&cluster, "decode-1");
    kill_node(&cluster, "scheduler-0");
    let scheduler = restart_node(&cluster, "scheduler-0");
    complete_document(&client, 9, None);

    let answer = delete_cache(&client, "", 202);
    assert_eq!(answer["confirmed_worker_count"], 2);
    assert_eq!(answer["unconfirmed_workers"], json!(["decode-1"]));
    assert!(count_disk_blocks(worker) > 0);
    let restarted_worker = restart_node(&cluster, "decode-1");
    wait_for_disk_blocks(&cluster, 0);
    assert_eq!(complete_document(&client, 0, None), 0);
    assert!(run_command(&cluster, &["confirm-roster"]).status.success());
    delete_cache(&client, "", 200);

    drop(restarted_worker);
    wait_until("the absent worker is forgotten", || {
        let output = run_command(&cluster, &["decommission", "decode-1", "--absent"]);
        output.status.success().then_some(())
    });
    drop(scheduler);
    kill_node(&cluster, "gateway-0");
    let _nodes = ["scheduler-0", "gateway-0"].map(|name| restart_node(&cluster, name));
    let client = create_client(&cluster, "a");
    wait_for_health(&client);
    assert!(run_command(&cluster, &["confirm-roster"]).status.success());
    assert_eq!(delete_cache(&client, "", 200)["confirmed_worker_count"], 2);
}

#[test]
fn idle_blocks_leave_the_disk() {
    let cluster = start_cluster("1", "1", "pool.max_idle_age=4s");
    let client = create_client(&cluster, "a");
    complete_document(&client, 0, None);
    wait_for_disk_blocks(&cluster, DOCUMENT_BLOCKS);
    wait_for_disk_blocks(&cluster, 0);
    assert_eq!(complete_document(&client, 0, None), 0);
}

#[test]
fn decommissioned_worker_hands_over_every_block() {
    let mut flags = vec!["--prefill", "2", "--decode", "3", "--schedulers", "1"];
    let settings = [
        API_KEYS,
        "pool.stripe_blocks=8",
        "gateway.drain_delay=0s",
        // Or the planner would find recomputing as quick as reading.
        "hardware.ssd_read_rate=1TB",
    ];
    flags.extend(settings.iter().flat_map(|setting| ["--set", setting]));
    let cluster = TestCluster::start(&flags);
    let (client, pool_client) = (create_client(&cluster, "a"), connect_pool_client(&cluster));
    (0..20).for_each(|seed| _ = complete_document(&client, seed, None));
    let create_value = |seed: u8| vec![seed; 300 + 5000 * usize::from(seed)];
    (0..30).for_each(|seed| {
        pool_client
            .put(&[[seed]], 0, &[create_value(seed)])
            .unwrap()
    });
    wait_for_disk_blocks(&cluster, 20 * DOCUMENT_BLOCKS);
    let moved_block_count = count_disk_blocks(cluster.get_process("decode-0"));
    assert!(moved_block_count > 0);

    assert!(
        !run_command(&cluster, &["decommission", "decode-9"])
            .status
            .success()
    );
    assert!(
        run_command(&cluster, &["decommission", "decode-0"])
            .status
            .success()
    );
    assert_eq!(count_disk_blocks(cluster.get_process("decode-0")), 0);
    kill_node(&cluster, "decode-0");
    wait_for_disk_blocks(&cluster, 20 * DOCUMENT_BLOCKS);

    // The workers that served the requests have surplus copies in DRAM, which would hide the adopted blocks.
    let remaining_names = ["prefill-0", "prefill-1", "decode-1", "decode-2"];
    for name in remaining_names {
        cluster.send_signal(name, Signal::SIGTERM);
        wait_for_exit(&cluster, name);
    }
    let _workers = remaining_names.map(|name| restart_node(&cluster, name));
    wait_until("the index has every block and value", || {
        let metrics = fetch_admin_page(&cluster, "scheduler-0", "/metrics");
        let prefix = "kvfleet_scheduler_index_blocks ";
        let count = metrics.lines().find_map(|line| line.strip_prefix(prefix))?;
        (count.parse::<u64>().unwrap() >= 20 * DOCUMENT_BLOCKS + 30).then_some(())
    });
    wait_for_health(&client);
    let hit_count: u64 = (0..20)
        .map(|seed| complete_document(&client, seed, None))
        .sum();
    // A plan may compute the blocks of a holder that seems late, but no read may fail.
    let computed_block_count = 20 * DOCUMENT_BLOCKS - hit_count;
    assert!(
        computed_block_count < moved_block_count,
        "{computed_block_count} blocks were computed after {moved_block_count} had moved"
    );
    for name in remaining_names {
        let metrics = fetch_admin_page(&cluster, name, "/metrics");
        for counter in ["failed_fetches", "checksum_failures"] {
            let expected = format!("kvfleet_{counter}_total 0");
            assert!(metrics.lines().any(|line| line == expected), "{metrics}");
        }
    }
    (0..20).for_each(|seed| wait_for_hit(&client, seed));
    let pool_client = connect_pool_client(&cluster);
    for seed in 0..30 {
        let mut buffers = [vec![0; create_value(seed).len()]];
        pool_client.get(&[[seed]], 0, &mut buffers).unwrap();
        assert!(buffers[0] == create_value(seed));
    }
    assert_eq!(delete_cache(&client, "", 200)["confirmed_worker_count"], 4);
    assert_eq!(count_fleet_disk_blocks(&cluster), 0);
}

/// Returns the cached blocks of tenant b's 10 documents after tenant a has put ten times the pool.
fn count_hits_after_flood(share_protection: &str) -> u64 {
    // Two workers hold 1,300 blocks.
    let mut flags = vec!["--prefill", "1", "--decode", "1", "--schedulers", "1"];
    flags.extend(["--dram-capacity", "4GB", "--ssd-capacity", "8GB"]);
    let settings = [
        API_KEYS,
        share_protection,
        "pool.stripe_blocks=4",
        "hardware.ssd_write_rate=1TB",
        // Or the planner would find recomputing as quick as reading.
        "hardware.ssd_read_rate=1TB",
        "hardware.prefill_tokens_per_second=50000",
        "gateway.drain_delay=0s",
    ];
    flags.extend(settings.iter().flat_map(|setting| ["--set", setting]));
    let cluster = TestCluster::start(&flags);
    let (client, pool_client) = (create_client(&cluster, "b"), connect_pool_client(&cluster));
    let count_hits = || {
        (0..10)
            .map(|seed| complete_document(&client, seed, None))
            .sum::<u64>()
    };
    assert_eq!(count_hits(), 0);
    wait_for_disk_blocks(&cluster, 10 * DOCUMENT_BLOCKS);
    for seed in 0..1300 {
        let keys = Vec::from_iter((0..10).map(|index| format!("{seed}-{index}")));
        pool_client.put(&keys, 0, &[[1; 2048]; 10]).unwrap();
        std::thread::sleep(Duration::from_millis(3));
    }
    let hit_count = count_hits();
    let cached_tokens = hit_count * BLOCK_TOKENS;
    wait_for_metric(
        &cluster,
        &format!("tenant_cached_tokens_total{{tenant=\"b\"}} {cached_tokens}"),
    );
    let metrics = fetch_admin_page(&cluster, "prefill-0", "/metrics");
    assert!(metrics.contains("kvfleet_tenant_cache_bytes{tenant=\"a\"}"));
    hit_count
}

#[test]
fn tenant_within_its_share_keeps_its_hits_beside_ten_pools_of_uploads() {
    let hit_count = count_hits_after_flood("pool.share_protection=30m");
    assert!(hit_count * 100 >= 10 * DOCUMENT_BLOCKS * 95, "{hit_count}");
    assert_eq!(count_hits_after_flood("pool.share_protection=0s"), 0);
}
