//! What the worker learns of its engine, and what it does when the engine hangs.

use kvfleet_config::Config;
use kvfleet_protocol::*;

use crate::acquisition::create_reader;
use crate::assert_milliseconds;
use crate::cluster::*;

#[test]
fn admission_learns_that_the_engine_is_slow() {
    let mut cluster = Cluster::new(Config::default(), 1, 1);
    cluster.speed_factor = 0.25;
    cluster.restart_worker(0);
    let mut submit_pair = |document| {
        let attempts = [document, document + 1].map(|document| {
            cluster.submit_request(Request::new(create_tokens(document, 60_000), 0, &[], 1))
        });
        cluster.expect_answer(attempts[0]);
        cluster.wait_for_outcome(attempts[1]).rejection
    };
    // A pair takes 0.75 s at the nominal speed, and 3 s at the real one.
    assert_eq!(submit_pair(1), None);
    assert_eq!(submit_pair(3), Some(RejectionReason::WouldBeLate));
}

#[test]
fn an_idle_decode_worker_that_misses_the_interval_target_takes_the_choices_of_one_response() {
    let mut config = Config::default();
    config.requests.token_interval_target = std::time::Duration::from_millis(1);
    let mut cluster = Cluster::new(config, 1, 1);
    let attempts = [1, 1, 1, 2].map(|document| {
        cluster.submit_request(Request::new(create_tokens(document, 1000), 0, &[], 1))
    });
    assert_eq!(
        attempts.map(|attempt| cluster.wait_for_outcome(attempt).rejection),
        [None, None, None, Some(RejectionReason::WouldBeLate)]
    );
}

#[test]
fn prefill_time_grows_with_the_context_and_reports_show_it() {
    let mut config = Config::default();
    config.hardware.prefill_context_tokens = 40_000;
    let mut cluster = Cluster::new(config, 1, 1);
    let record = cluster.complete_request(Request::new(create_tokens(1, 80_000), 0, &[], 1));
    // The mean token is at 40,000, so 500 ms become 1,000.
    assert_milliseconds(record.run_times[0], 1012..1016);
    let products = cluster.get_counters(0).prefill_context_token_products;
    assert_eq!(products, 80_000 * 40_000);
    let profile = cluster.nodes[0].reports[0].profile.as_ref().unwrap();
    assert_eq!(profile.prefill_context_tokens, 40_000);
}

#[test]
fn hung_engine_loses_its_requests_and_the_worker_returns_with_it() {
    let mut cluster = Cluster::new(Config::default(), 1, 1);
    let attempt = cluster.submit_request(create_reader(0, &[], 1).with_max_tokens(5000));
    cluster.run_for(milliseconds(1000));
    // The sequence stalls when the 1,024 tokens of its first job are used up.
    cluster.nodes[1].drops_engine_jobs = true;
    let record = cluster.wait_for_outcome(attempt);
    assert_eq!(
        (record.abort, record.tokens.len()),
        (Some(AbortReason::EngineFailed), 1024)
    );
    let stalled_at = record.submitted_at + *record.run_times.last().unwrap();
    assert_milliseconds(cluster.now - stalled_at, 5000..5200);
    let mut loads = cluster.nodes[1].reports.iter().map(|report| &report.load);
    assert!(loads.any(|load| load.is_draining && load.has_engine_failed));
    cluster.nodes[1].drops_engine_jobs = false;
    cluster.complete_request(create_reader(0, &[], 1));
    cluster.expect_idle();
}

#[test]
fn pause_of_every_worker_ends_no_attempt_before_its_deadline() {
    let mut cluster = Cluster::new(Config::default(), 1, 1);
    let mut request = create_reader(0, &[], 1);
    request.plan.first_token_limit = milliseconds(500);
    let attempt = cluster.submit_request(request);
    for (is_paused, duration) in [(false, 100), (true, 6000), (false, 0)] {
        (cluster.nodes.iter_mut()).for_each(|node| node.is_paused = is_paused);
        cluster.run_for(milliseconds(duration));
    }
    cluster.expect_answer(attempt);
}
