use super::*;

/// Worker 0 holds the first 100 blocks of the returned request and has 500 ms of queued work.
fn create_busy_holder(config: &Config) -> (Harness, PlanRequest) {
    let mut harness = Harness::with_config(config, 2, 2);
    let mut upload = harness.create_request(2, 80_000);
    upload.busy_workers.push(get_id(1));
    harness.plan(&upload).unwrap();
    let request = harness.create_request(1, 52_000);
    harness.store_blocks(0, &request, 0..100, Tier::Dram);
    (harness, request)
}

#[test]
fn mooncake_fetches_to_an_idle_worker() {
    let (mut harness, request) = create_busy_holder(&create_config(PolicyName::Mooncake));
    let plan = harness.plan(&request).unwrap();
    assert_eq!(plan.prefill[0].worker, get_id(1));
    assert_eq!(list_first_sources(&plan.prefill[0]), [(0..100, 0)]);
    assert_eq!(list_first_sources(&plan.decode), [(0..101, 1)]);
}

#[test]
fn mooncake_computes_below_its_threshold() {
    let mut config = create_config(PolicyName::Mooncake);
    config.policy.balancing_threshold = 2.0;
    let (mut harness, request) = create_busy_holder(&config);
    harness.store_blocks(1, &request, 0..60, Tier::Dram);
    let plan = harness.plan(&request).unwrap();
    assert_eq!(
        (plan.prefill[0].worker, plan.prefill[0].fetches.len()),
        (get_id(1), 0)
    );
}

#[test]
fn mooncake_reads_a_decode_workers_ssd() {
    let mut harness = Harness::new(PolicyName::Mooncake, 1, 1);
    let request = harness.create_request(1, 52_000);
    harness.store_blocks(1, &request, 0..100, Tier::Ssd);
    assert_eq!(
        list_first_sources(&harness.plan(&request).unwrap().prefill[0]),
        [(0..100, 1)]
    );
}

#[test]
fn local_cache_prefers_the_holder_but_never_fetches() {
    let (mut harness, request) = create_busy_holder(&create_config(PolicyName::LocalCache));
    let plan = harness.plan(&request).unwrap();
    assert_eq!(
        (plan.prefill[0].worker, plan.prefill[0].fetches.len()),
        (get_id(1), 0)
    );
    harness.advance_time(Duration::from_millis(400));
    assert_eq!(
        harness.plan_document(1, 52_000).unwrap().prefill[0].worker,
        get_id(0)
    );
}

#[test]
fn mooncake_rejects_early_and_least_loaded_never() {
    let count_admitted = |name| {
        let mut harness = Harness::new(name, 1, 1);
        (0..100)
            .filter(|&document| harness.plan_document(document, 80_000).is_ok())
            .count()
    };
    assert_eq!(count_admitted(PolicyName::Mooncake), 3);
    assert_eq!(count_admitted(PolicyName::LeastLoaded), 100);

    let mut harness = Harness::new(PolicyName::Mooncake, 1, 1);
    harness.report_decode_tokens(1, 3_990_000);
    assert_eq!(
        harness.plan_document(1, 80_000),
        Err(RefusalReason::DecodeOverload)
    );
}

#[test]
fn ties_break_by_seed() {
    for name in [
        PolicyName::Kvfleet,
        PolicyName::Mooncake,
        PolicyName::LeastLoaded,
    ] {
        let config = create_config(name);
        let select_workers = |seed| {
            let mut harness = Harness::with_config(&config, 0, 0);
            harness.planner = Planner::new(&config, seed);
            harness.add_workers(&config, 16, 16);
            let plan = harness.plan_document(1, 8000).unwrap();
            (plan.prefill[0].worker, plan.decode.worker)
        };
        let (prefill, decode): (BTreeSet<_>, BTreeSet<_>) = (0..30).map(select_workers).unzip();
        assert!(prefill.len() >= 8 && decode.len() >= 8, "{name:?}");
        assert_eq!(select_workers(7), select_workers(7));
    }
}

#[test]
fn a_backlog_with_short_deadlines_leaves_work_for_a_worker_that_returns() {
    let config = create_config(PolicyName::Mooncake);
    let mut harness = Harness::with_config(&config, 1, 1);
    // They take 10 s of prefill.
    let mut backlog = Vec::from_iter((0..40).map(|index| harness.create_request(index, 40_000)));
    for worker in [0, 2] {
        backlog.retain_mut(|request| {
            (request.is_admitted, request.deadline_after) = (true, Duration::from_secs(20));
            harness.plan(request).is_err()
        });
        let seconds = harness.get_summary(worker).prefill_backlog_seconds;
        assert!((2.0..4.0).contains(&seconds), "worker {worker}: {seconds}");
        harness.add_workers(&config, 1, 0);
    }
}
