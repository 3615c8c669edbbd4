//! The copies of granted lifetimes.

use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_protocol::*;

use crate::acquisition::create_reader;
use crate::cluster::*;

const LIFETIME: CacheLifetime = CacheLifetime {
    block_count: 100,
    duration: Duration::from_secs(300),
};

/// Orders a copy of the document of `create_reader`, with `LIFETIME`.
fn order_copy(cluster: &mut Cluster, worker: usize, source: usize, retention: Retention) {
    let order = PoolOrder::Copy {
        block_bytes: 2048,
        history: ChainHistory {
            lifetime: Some(LIFETIME),
            ..ChainHistory::default()
        },
        owner: BlockOwner::default(),
        idle_for: Duration::ZERO,
        ready_after: Duration::ZERO,
        chain: cluster.build_prompt(&create_tokens(1, 51_300)).chain,
        step: FetchStep {
            blocks: 0..100,
            sources: [to_node_id(source)].into_iter().collect(),
        },
        further_steps: Vec::new(),
        retention,
    };
    cluster.send_message(SCHEDULER, worker, Message::PoolOrder(Box::new(order)));
}

fn count_lifetime_blocks(cluster: &Cluster, worker: usize) -> u64 {
    let usage = &cluster.nodes[worker].reports.last().unwrap().load.lifetimes;
    usage.as_ref().map_or(0, |usage| usage.total_bytes / 2048)
}

#[test]
fn a_granted_copy_is_repeated_after_its_source_has_failed() {
    let mut cluster = Cluster::new(Config::default(), 2, 1);
    order_copy(&mut cluster, 1, 0, Retention::Home);
    cluster.run_for(milliseconds(100));
    assert!(cluster.get_counters(1).failed_fetches > 0);
    cluster.complete_request(create_reader(0, &[], 2));
    cluster.run_for(milliseconds(1000));
    assert_eq!(count_lifetime_blocks(&cluster, 1), 100);
    cluster.expect_idle();
}

#[test]
fn a_granted_copy_of_a_cancelled_request_is_repeated_only_a_few_times() {
    let mut cluster = Cluster::new(Config::default(), 2, 1);
    order_copy(&mut cluster, 1, 0, Retention::Home);
    cluster.run_for(Duration::from_secs(60));
    assert!(cluster.get_counters(1).failed_fetches <= 8);
    cluster.expect_idle();
}

#[test]
fn a_granted_copy_waits_for_the_dram_that_a_request_holds() {
    let mut config = Config::default();
    config.hardware.dram_capacity.0 = 80_000 * 35_840;
    let mut cluster = Cluster::new(config, 2, 2);
    cluster.complete_request(create_reader(0, &[], 2));
    let attempt = cluster.submit_request(Request::new(create_tokens(2, 51_300), 1, &[], 3));
    cluster.run_for(milliseconds(10));
    order_copy(&mut cluster, 1, 0, Retention::Home);
    cluster.expect_answer(attempt);
    cluster.run_for(milliseconds(2000));
    assert_eq!(count_lifetime_blocks(&cluster, 1), 100);
}

#[test]
fn only_the_charged_home_copies_get_a_lifetime() {
    let mut cluster = Cluster::new(Config::default(), 1, 1);
    cluster.complete_request(create_reader(0, &[], 1));
    let mut request = create_reader(0, &[], 1);
    request.plan.history.lifetime = Some(LIFETIME);
    request.plan.prefill[0].home_ranges.push(0..30);
    request.plan.decode.home_ranges.push(30..100);
    cluster.complete_request(request);
    let keep_for = milliseconds(100);
    order_copy(&mut cluster, 0, 1, Retention::Surplus { keep_for });
    cluster.run_for(milliseconds(500));
    let counts = [0, 1].map(|worker| count_lifetime_blocks(&cluster, worker));
    assert_eq!(counts, [30, 70]);
}
