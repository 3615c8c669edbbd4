//! Admission and placement of sequences that share a prefix in decode memory.

use super::admission::create_batch_report;
use super::*;

/// Returns a question about `document`, which every worker has in DRAM.
fn create_reader(harness: &mut Harness, document: u64, output_tokens: u32) -> PlanRequest {
    let mut request = harness.create_request(document, 80_200);
    let located = harness.locate_request(&request);
    if located.lookup.get_holdings().is_empty() {
        for worker in 0..harness.workers.get_count() as WorkerIndex {
            harness.store_blocks(worker, &request, 0..156, Tier::Dram);
        }
    }
    (request.limits.max_tokens, request.limits.ignore_eos) = (output_tokens, true);
    request
}

/// Returns the decode worker of each admitted request, of `count` simultaneous readers of `document`.
fn plan_readers(harness: &mut Harness, document: u64, count: usize) -> Vec<WorkerIndex> {
    let plan_reader = |_| {
        let request = create_reader(harness, document, 400);
        Some(get_index(harness.plan(&request).ok()?.decode.worker))
    };
    (0..count).filter_map(plan_reader).collect()
}

#[test]
fn readers_of_one_document_fill_the_step_time_instead_of_the_memory() {
    for (is_shared, expected) in [(true, 111), (false, 49)] {
        let mut config = Config::default();
        config.hardware.decode_prefix_sharing = is_shared;
        let mut harness = Harness::with_config(&config, 2, 1);
        assert_eq!(plan_readers(&mut harness, 1, 200).len(), expected);
    }
}

#[test]
fn readers_leave_capacity_for_those_of_a_failed_worker() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 2, 3);
    let workers = plan_readers(&mut harness, 1, 400);
    // Two workers can run 222 of them.
    assert!((210..=228).contains(&workers.len()), "{}", workers.len());
}

#[test]
fn a_reader_joins_the_worker_that_has_its_prefix_in_memory() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 2, 4);
    for worker in 2..6 {
        harness.report_decode_tokens(worker, 3_000_000);
    }
    let workers = plan_readers(&mut harness, 1, 10);
    assert_eq!(workers, [workers[0]; 10]);
}

#[test]
fn a_prefix_is_resident_until_its_last_reader_ends() {
    let mut config = Config::default();
    config.hardware.decode_memory_tokens = 100_000;
    for (output_tokens, is_admitted) in [([20, 20], true), ([20, 1000], false), ([1000, 20], false)]
    {
        for is_rebuilt in [false, true] {
            let mut harness = Harness::with_config(&config, 1, 1);
            let mut report = WorkerReport::default();
            for output_tokens in output_tokens {
                let request = create_reader(&mut harness, 1, output_tokens);
                harness.plan(&request).unwrap();
                (report.updates).push(super::decode_admission::create_reserved_update(&request));
            }
            if is_rebuilt {
                harness.advance_time(Duration::from_millis(20));
                harness.send_report(1, Duration::ZERO, &report);
            }
            let other = create_reader(&mut harness, 2, 20);
            assert_eq!(
                harness.plan(&other).is_ok(),
                is_admitted,
                "{output_tokens:?}, {is_rebuilt}"
            );
        }
    }
}

#[test]
fn a_restarted_scheduler_takes_the_shared_tokens_from_reports() {
    for (shared_context_tokens, is_admitted) in [(59 * 80_000, true), (0, false)] {
        let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
        let mut report = create_batch_report(0, 60, 80_000, 1000, 1);
        report.load.running_context_tokens = 60 * 80_001;
        report.load.shared_context_tokens = shared_context_tokens;
        harness.send_report(1, Duration::ZERO, &report);
        assert_eq!(
            plan_readers(&mut harness, 1, 1).len(),
            usize::from(is_admitted)
        );
    }
}

#[test]
fn a_light_tenant_is_not_refused_for_the_failover_capacity_of_another() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 3);
    plan_readers(&mut harness, 1, 400);
    for index in 0..6 {
        let mut request = create_reader(&mut harness, 2, 100);
        request.tenant = kvfleet_protocol::TenantId(1);
        assert!(harness.plan(&request).is_ok(), "reader {index}");
    }
}
