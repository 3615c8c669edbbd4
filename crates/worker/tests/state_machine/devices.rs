//! Transfers on links and SSDs whose rates the workers were not told.

use std::ops::Range;

use kvfleet_config::Config;
use kvfleet_protocol::*;

use crate::assert_milliseconds;
use crate::cluster::*;

const DOCUMENT_BLOCKS: u32 = 300;
const DOCUMENT_TOKENS: u32 = DOCUMENT_BLOCKS * 512 + 100;

/// Changes the real links. Running workers keep their configuration.
fn set_link_share(cluster: &mut Cluster, share: f64) {
    let rate = &mut cluster.config.hardware.link_rate;
    rate.0 = (share * Config::default().hardware.link_rate.0 as f64) as u64;
}

fn get_estimates(cluster: &mut Cluster, worker: usize) -> RateEstimates {
    let load = cluster.nodes[worker].worker.get_load(cluster.now);
    load.rates.unwrap()
}

#[track_caller]
fn assert_share(rate: u64, nominal_rate: u64, expected: Range<f64>) {
    let share = rate as f64 / nominal_rate as f64;
    assert!(expected.contains(&share), "{share} is not in {expected:?}");
}

fn create_request(document: u32, prefill: usize, sources: &[usize], decode: usize) -> Request {
    let tokens = create_tokens(document, DOCUMENT_TOKENS);
    Request::new(tokens, prefill, &[(0..DOCUMENT_BLOCKS, sources)], decode)
}

/// Workers 1 to 4 fetch a new document from worker 0, and worker 0 another from them in turn.
fn exchange_documents(cluster: &mut Cluster, round: u32, decode: usize) {
    cluster.complete_request(create_request(10 * round, 0, &[], decode));
    let readers: Vec<_> = (1..5)
        .map(|reader| cluster.submit_request(create_request(10 * round, reader, &[0], decode)))
        .collect();
    readers
        .into_iter()
        .for_each(|reader| _ = cluster.expect_answer(reader));
    for source in 1..5 {
        cluster.complete_request(create_request(
            10 * round + source as u32,
            source,
            &[],
            decode,
        ));
    }
    let fetches: Vec<_> = (1..5)
        .map(|source| {
            cluster.submit_request(create_request(
                10 * round + source as u32,
                0,
                &[source],
                decode,
            ))
        })
        .collect();
    fetches
        .into_iter()
        .for_each(|fetch| _ = cluster.expect_answer(fetch));
}

#[test]
fn link_estimates_follow_the_real_rate_and_do_not_drift() {
    let mut cluster = Cluster::new(Config::default(), 5, 1);
    let nominal_rate = get_estimates(&mut cluster, 0).egress;
    for (round, share) in (1..).zip([0.25, 2.0, 0.5]) {
        set_link_share(&mut cluster, share);
        exchange_documents(&mut cluster, 2 * round, 5);
        exchange_documents(&mut cluster, 2 * round + 1, 5);
        let estimates = get_estimates(&mut cluster, 0);
        for rate in [estimates.egress, estimates.ingress] {
            assert_share(rate, nominal_rate, 0.85 * share..1.15 * share);
        }
        cluster.run_for(milliseconds(30_000));
        assert_eq!(get_estimates(&mut cluster, 0).egress, estimates.egress);
    }
}

#[test]
fn handoff_completes_on_a_link_that_takes_longer_for_a_block_than_the_source_timeout() {
    let mut config = Config::default();
    config.hardware.link_rate.0 = 30_000_000;
    let mut cluster = Cluster::new(config, 1, 1);
    cluster.complete_request(Request::new(create_tokens(1, 5000), 0, &[], 1));
}

#[test]
fn prompt_that_fills_the_dram_waits_for_the_ssd_writes_of_the_previous_one() {
    let mut config = Config::default();
    config.hardware.dram_capacity.0 = u64::from(DOCUMENT_TOKENS) * 35_840;
    let mut cluster = Cluster::new(config, 1, 1);
    for document in 1..=4 {
        let request = Request::new(create_tokens(document, DOCUMENT_TOKENS), 0, &[], 1);
        if document == 3 {
            let attempt = cluster.submit_request(request);
            cluster.run_for(milliseconds(5));
            cluster.cancel_attempt(attempt);
        } else {
            cluster.complete_request(request);
        }
        let written_bytes = cluster.get_counters(0).ssd_written_bytes;
        cluster.run_for(milliseconds(300));
        assert!(document == 3 || cluster.get_counters(0).ssd_written_bytes > written_bytes);
    }
}

/// Returns a cluster in which worker 1 has received a part of a document from worker 0.
fn start_fetch() -> (Cluster, AttemptId) {
    let mut cluster = Cluster::new(Config::default(), 2, 1);
    cluster.complete_request(create_request(1, 0, &[], 2));
    let attempt = cluster.submit_request(create_request(1, 1, &[0], 2));
    cluster.run_until(|cluster| cluster.get_counters(1).remote_dram_hit_blocks > 50);
    (cluster, attempt)
}

#[test]
fn a_fetch_continues_after_lost_grants() {
    let (mut cluster, attempt) = start_fetch();
    cluster.drops_flow_messages = true;
    cluster.run_for(milliseconds(40));
    cluster.drops_flow_messages = false;
    assert_milliseconds(cluster.expect_answer(attempt).run_times[0], 110..400);
    assert_eq!(cluster.get_counters(1).failed_fetches, 0);
}

#[test]
fn repeated_demands_do_not_keep_a_fetch_whose_bytes_are_lost() {
    let (mut cluster, _) = start_fetch();
    cluster.drops_fetch_replies = true;
    cluster.run_for(milliseconds(350));
    assert_eq!(cluster.get_counters(1).failed_fetches, 1);
}

#[test]
fn fan_in_from_many_holders_keeps_the_queue_short_and_the_due_order() {
    const HOLDER_COUNT: usize = 60;
    let decode = HOLDER_COUNT + 1;
    let mut cluster = Cluster::new(Config::default(), decode, 1);
    set_link_share(&mut cluster, 0.25);
    exchange_documents(&mut cluster, 1, decode);
    for holder in 1..=HOLDER_COUNT {
        cluster.complete_request(create_request(1, holder, &[holder - 1], decode));
    }
    cluster.complete_request(create_request(2, 1, &[], decode));

    cluster.nodes[0].longest_ingress_wait = Default::default();
    let holders: Vec<_> = (1..=HOLDER_COUNT).collect();
    let steps: Vec<_> = ((0..).step_by(5).zip(holders.chunks(1)))
        .map(|(start, holder)| (start..start + 5, holder))
        .collect();
    let mut striped = Request::new(create_tokens(1, DOCUMENT_TOKENS), 0, &steps, decode);
    striped.plan.prefill[0].due_after = milliseconds(1500);
    let striped = cluster.submit_request(striped);
    cluster.run_for(milliseconds(100));
    let mut urgent = create_request(2, 0, &[1], decode);
    urgent.plan.prefill[0].due_after = milliseconds(600);
    // A document takes 440 ms on the link, and a decode step 13 ms.
    assert_milliseconds(cluster.complete_request(urgent).run_times[0], 440..520);
    assert_milliseconds(cluster.expect_answer(striped).run_times[0], 880..1000);
    assert_milliseconds(cluster.nodes[0].longest_ingress_wait, 0..10);
    cluster.expect_idle();
}

/// Returns a cluster whose only prefill worker has document 1 on an SSD of `1 / slowdown` of the
/// nominal read rate, and not in DRAM.
fn demote_document(slowdown: u64) -> Cluster {
    let mut config = Config::default();
    config.hardware.dram_capacity.0 = u64::from(DOCUMENT_TOKENS) * 35_840;
    let mut cluster = Cluster::new(config, 1, 1);
    cluster.config.hardware.ssd_read_rate.0 /= slowdown;
    for document in [1, 2] {
        let tokens = create_tokens(document, DOCUMENT_TOKENS);
        cluster.complete_request(Request::new(tokens, 0, &[], 1));
        cluster.run_for(milliseconds(5000));
    }
    cluster
}

#[test]
fn step_without_sources_computes_blocks_that_are_on_the_local_ssd() {
    let mut cluster = demote_document(1);
    let tokens = create_tokens(1, DOCUMENT_TOKENS);
    let record = cluster.complete_request(Request::new(tokens, 0, &[(200..300, &[])], 1));
    assert_eq!(record.computed_tokens, 100 * 512 + 100);
    assert_eq!(cluster.get_counters(0).ssd_hit_blocks, 200);
    cluster.expect_idle();
}

#[test]
fn read_of_a_far_too_slow_local_ssd_is_replaced_on_both_workers() {
    let mut cluster = demote_document(20);
    let mut request = Request::new(create_tokens(1, DOCUMENT_TOKENS), 0, &[], 1);
    request.plan.decode.fetches.clear();
    // The read would take 16 s, and the compute takes 960 ms.
    assert_milliseconds(cluster.complete_request(request).run_times[0], 900..1400);
    cluster.expect_idle();
}

#[test]
fn blocks_whose_read_hangs_are_computed() {
    let mut cluster = demote_document(1);
    cluster.config.hardware.ssd_read_rate.0 /= 10_000;
    let mut request = Request::new(create_tokens(1, DOCUMENT_TOKENS), 0, &[], 1);
    request.plan.decode.fetches.clear();
    cluster.complete_request(request);
    assert_eq!(cluster.get_counters(0).ssd_hit_blocks, 0);
    // The reads return after the request has ended.
    cluster.run_for(milliseconds(600_000));
    cluster.expect_idle();
}

#[test]
fn probes_find_a_slow_ssd_and_its_recovery_without_requests() {
    let mut cluster = Cluster::new(Config::default(), 1, 1);
    let nominal_rate = get_estimates(&mut cluster, 0).ssd_read;
    cluster.config.hardware.ssd_read_rate.0 /= 20;
    let mut request = create_request(1, 0, &[], 1);
    request.plan.prefill[0].retention = Retention::Home;
    cluster.complete_request(request);
    cluster.run_for(milliseconds(120_000));
    assert_share(
        get_estimates(&mut cluster, 0).ssd_read,
        nominal_rate,
        0.04..0.06,
    );
    cluster.config.hardware.ssd_read_rate.0 *= 20;
    cluster.run_for(milliseconds(15_000));
    assert_share(
        get_estimates(&mut cluster, 0).ssd_read,
        nominal_rate,
        0.5..1.05,
    );
    assert_eq!(cluster.get_counters(0).ssd_read_bytes, 0);
    cluster.expect_idle();
}
