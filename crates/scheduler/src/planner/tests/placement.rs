use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::*;

fn create_harness(prefill_count: u32, decode_count: u32) -> Harness {
    Harness::new(PolicyName::Kvfleet, prefill_count, decode_count)
}

#[test]
fn stripes_are_fetched_in_parallel_and_a_hole_costs_only_the_hole() {
    let mut harness = create_harness(1, 5);
    let request = harness.create_request(1, 192 * 512 + 100);
    harness.store_blocks(1, &request, 0..64, Tier::Dram);
    harness.store_blocks(2, &request, 128..192, Tier::Ssd);
    let plan = harness.plan(&request).unwrap();
    assert_eq!(
        list_first_sources(&plan.prefill[0]),
        [(0..64, 1), (128..192, 2)]
    );
    assert_close(
        harness.get_summary(0).prefill_backlog_seconds,
        (64.0 * 512.0 + 100.0) / 160_000.0,
        1e-6,
    );
    assert_close(
        harness.get_summary(2).ssd_backlog_seconds,
        64.0 * 512.0 * 35_840.0 / 7e9 * 16.0 / 15.0,
        1e-3,
    );
    assert_eq!(
        plan.decode.worker,
        get_id(1),
        "the decode worker reuses the blocks in its DRAM"
    );
}

#[test]
fn blocks_behind_a_long_ssd_queue_are_recomputed() {
    let mut harness = create_harness(1, 2);
    let request = harness.create_request(1, 20_000);
    harness.store_blocks(1, &request, 0..39, Tier::Ssd);
    let load = WorkerLoad {
        ssd_read_backlog_bytes: 1_000_000,
        ..WorkerLoad::default()
    };
    harness.send_report(
        1,
        Duration::ZERO,
        &WorkerReport {
            load,
            ..WorkerReport::default()
        },
    );
    assert_eq!(harness.plan(&request).unwrap().prefill[0].fetches, []);
}

#[test]
fn prefill_worker_computes_blocks_behind_the_long_queue_of_its_own_ssd() {
    let mut harness = create_harness(1, 2);
    let request = harness.create_request(1, 20_000);
    harness.store_blocks(0, &request, 0..39, Tier::Ssd);
    let mut report = WorkerReport::default();
    report.load.ssd_read_backlog_bytes = 1_000_000;
    harness.send_report(0, Duration::ZERO, &report);
    let steps = &harness.plan(&request).unwrap().prefill[0].fetches;
    let steps =
        Vec::from_iter((steps.iter()).map(|step| (step.blocks.clone(), step.sources.len())));
    assert_eq!(steps, [(0..39, 0)]);
    assert_close(harness.get_summary(0).prefill_backlog_seconds, 0.125, 0.01);
}

#[test]
fn follow_up_overtakes_an_upload() {
    let mut harness = create_harness(1, 2);
    let upload = harness.plan_document(1, 200_000).unwrap();
    let request = harness.create_request(2, 52_000);
    harness.store_blocks(1, &request, 0..100, Tier::Dram);
    let follow_up = harness.plan(&request).unwrap();
    assert!(follow_up.prefill[0].due_after < upload.prefill[0].due_after);
    assert!(follow_up.predicted_first_token_after < Duration::from_millis(150));
}

#[test]
fn long_prompt_is_split_and_later_segments_are_longer() {
    let mut harness = create_harness(8, 2);
    let plan = harness.plan_document(1, 1_000_000).unwrap();
    assert!(plan.prefill.len() >= 5);
    assert!(plan.predicted_first_token_after < Duration::from_secs(2));
    for pair in plan.prefill.windows(2) {
        assert_eq!(
            list_first_sources(&pair[1]),
            [(0..pair[0].block_count, get_index(pair[0].worker))]
        );
    }
    assert!(
        plan.prefill[4].block_count - plan.prefill[3].block_count
            > plan.prefill[0].block_count * 3 / 2
    );

    harness.advance_time(Duration::from_secs(5));
    assert_eq!(harness.plan_document(2, 1500).unwrap().prefill.len(), 1);
}

#[test]
fn prompt_is_not_split_if_its_cached_prefix_takes_longer_to_move_than_the_rest_to_compute() {
    let mut harness = create_harness(8, 2);
    let request = harness.create_request(1, 1000 * 512 + 20_000);
    harness.store_blocks(0, &request, 0..1000, Tier::Dram);
    let plan = harness.plan(&request).unwrap();
    assert_eq!((plan.prefill.len(), plan.prefill[0].worker), (1, get_id(0)));
}

#[test]
fn segments_of_a_resumed_request_overtake_uploads() {
    let mut harness = create_harness(4, 2);
    let uploads: Vec<_> = (0..4)
        .map(|document| harness.plan_document(document, 64_000).unwrap())
        .collect();
    let request = PlanRequest {
        is_admitted: true,
        ..harness.create_request(9, 160_000)
    };
    let plan = harness.plan(&request).unwrap();
    assert!(
        plan.prefill.len() > 1 && plan.predicted_first_token_after < Duration::from_millis(550)
    );
    assert!(
        plan.prefill
            .iter()
            .all(|segment| segment.due_after < uploads[0].prefill[0].due_after)
    );
}

#[test]
fn resumed_request_that_waits_for_an_ssd_is_due_before_queued_work() {
    let mut harness = create_harness(1, 2);
    let upload = harness.plan_document(1, 40_000).unwrap();
    let request = PlanRequest {
        is_admitted: true,
        ..harness.create_request(2, 128 * 512 + 100)
    };
    // The read outlasts the upload, so overtaking it saves no compute time.
    harness.store_blocks(2, &request, 0..128, Tier::Ssd);
    let plan = harness.plan(&request).unwrap();
    assert_eq!(plan.cached_blocks, 128);
    assert!(plan.prefill[0].due_after < upload.prefill[0].due_after / 2);
}

#[test]
fn simultaneous_first_readers_share_one_computation_through_a_tree() {
    let mut harness = create_harness(40, 60);
    let mut readers = vec![BTreeSet::new(); 100];
    let mut participants = BTreeSet::new();
    for _ in 0..100 {
        let plan = harness.plan_document(1, 80_000).unwrap();
        // A worker's later steps are only fallbacks for the blocks that it already receives.
        let assignments = plan.prefill.iter().chain([&plan.decode]);
        for assignment in assignments.filter(|assignment| participants.insert(assignment.worker)) {
            for (_, source) in list_first_sources(assignment) {
                readers[source as usize].insert(assignment.worker);
            }
        }
    }
    let booked_seconds: f64 = (0..40)
        .map(|worker| harness.get_summary(worker).prefill_backlog_seconds)
        .sum();
    assert!(
        booked_seconds < 0.5 * 1.1 + 100.0 * 0.001,
        "{booked_seconds} s are booked"
    );
    assert!(
        readers.iter().all(|readers| readers.len() <= 4),
        "{readers:?}"
    );
}

#[test]
fn readers_of_a_hot_prefix_relieve_its_only_holder() {
    let mut harness = create_harness(400, 600);
    let request = harness.create_request(1, 80_000);
    harness.store_blocks(400, &request, 0..156, Tier::Dram);
    for _ in 0..250 {
        let plan = harness.plan_document(1, 80_300).unwrap();
        assert!(plan.predicted_first_token_after < Duration::from_secs(1));
        harness.advance_time(Duration::from_micros(1333));
    }
    assert!((0..1000).all(|worker| harness.get_summary(worker).egress_load < 0.6));
}

#[test]
fn busy_worker_is_a_source_and_excluded_worker_is_not() {
    let mut harness = create_harness(3, 2);
    let mut request = harness.create_request(1, 52_000);
    harness.store_blocks(0, &request, 0..100, Tier::Dram);
    harness.store_blocks(1, &request, 0..50, Tier::Dram);
    (request.excluded_workers, request.busy_workers) = ([get_id(0)].into(), vec![get_id(1)]);
    assert_eq!(
        list_first_sources(&harness.plan(&request).unwrap().prefill[0]),
        [(0..50, 1)]
    );
}

#[test]
fn second_copy_is_the_fallback_source() {
    let mut harness = create_harness(1, 2);
    let request = harness.create_request(1, 52_000);
    harness.store_blocks(1, &request, 0..100, Tier::Ssd);
    harness.store_blocks(2, &request, 0..100, Tier::Dram);
    assert_eq!(
        harness.plan(&request).unwrap().prefill[0].fetches[0].sources[..],
        [get_id(2), get_id(1)]
    );
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 200, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    /// `Harness::plan` checks each plan's structure.
    #[test]
    fn plans_are_valid_for_any_holdings(
        prefill_count in 1..10u32,
        holdings in prop::collection::vec((0..12u32, 0..6u32, 1..300u32, any::<bool>()), 0..8),
        prompts in prop::collection::vec((0..2u64, prop_oneof![1..2000u32, 1..400_000u32], any::<bool>()), 1..12),
    ) {
        let mut harness = create_harness(prefill_count, 12 - prefill_count);
        let stored = harness.create_request(0, 400_000);
        let mut holders = BTreeSet::new();
        for (worker, stripe, length, is_on_ssd) in holdings {
            if holders.insert(worker) {
                let tier = if is_on_ssd { Tier::Ssd } else { Tier::Dram };
                harness.store_blocks(worker, &stored, stripe * 64..stripe * 64 + length, tier);
            }
        }
        for (position, (document, prompt_tokens, is_admitted)) in prompts.into_iter().enumerate() {
            let request = PlanRequest { is_admitted, is_credited: is_admitted && position % 2 == 0, ..harness.create_request(document, prompt_tokens) };
            let result = harness.plan(&request);
            prop_assert!(result.is_ok() || (position > 0 && !request.is_credited), "{result:?}");
        }
    }
}

#[test]
fn idle_workers_with_slow_links_do_not_fill_the_candidates() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 30, 30);
    let mut config = create_config(PolicyName::Kvfleet);
    config.hardware.link_rate.0 /= 50;
    harness.add_workers(&config, 10, 10);
    for document in 0..300 {
        harness.advance_time(Duration::from_millis(25));
        let plan = harness.plan_document(document, 60_000);
        // The first plans measure the pools' mean link time.
        if document >= 100 {
            let seconds = plan.unwrap().predicted_first_token_after.as_secs_f64();
            assert!(seconds < 0.3, "document {document}: {seconds} s");
        }
    }
}
