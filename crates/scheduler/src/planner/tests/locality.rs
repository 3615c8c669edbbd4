//! Tests of follow-ups whose blocks are on a prefill and a decode worker.

use super::*;

fn create_harness(prefill_count: u32, decode_count: u32) -> Harness {
    let mut config = create_config(PolicyName::Kvfleet);
    config.hardware.link_rate.0 /= 8;
    Harness::with_config(&config, prefill_count, decode_count)
}

#[test]
fn follow_up_returns_to_its_holders_which_read_each_ssd_block_once() {
    let mut harness = create_harness(40, 60);
    let request = harness.create_request(1, 96 * 512 + 100);
    harness.store_blocks(77, &request, 0..48, Tier::Ssd);
    harness.store_blocks(33, &request, 48..96, Tier::Ssd);
    let plan = harness.plan(&request).unwrap();
    assert_eq!(
        [plan.prefill[0].worker, plan.decode.worker],
        [33, 77].map(get_id)
    );
    for assignment in [&plan.prefill[0], &plan.decode] {
        assert_eq!(list_first_sources(assignment), [(0..48, 77), (48..96, 33)]);
        let read_seconds = harness
            .get_summary(get_index(assignment.worker))
            .ssd_backlog_seconds;
        assert_close(read_seconds, 48.0 * 512.0 * 35_840.0 / 7e9, 0.01);
    }
}

#[test]
fn follow_up_leaves_a_decode_holder_that_is_full() {
    let mut harness = create_harness(4, 6);
    let request = harness.create_request(1, 96 * 512 + 100);
    harness.store_blocks(7, &request, 0..96, Tier::Dram);
    harness.report_decode_tokens(7, 3_990_000);
    let plan = harness.plan(&request).unwrap();
    assert!(plan.decode.worker != get_id(7) && plan.cached_blocks == 96);
}

#[test]
fn reads_of_one_ssd_are_due_in_the_order_of_their_bookings() {
    let mut harness = create_harness(1, 2);
    let due_times = (0..3).map(|document| {
        let request = harness.create_request(document, 48 * 512 + 100);
        harness.store_blocks(0, &request, 0..48, Tier::Ssd);
        harness.plan(&request).unwrap().prefill[0].due_after
    });
    let due_times = Vec::from_iter(due_times);
    assert!(due_times.is_sorted(), "{due_times:?}");
}

#[test]
fn later_segment_does_not_fetch_back_the_blocks_of_its_own_ssd() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 2, 1);
    let request = harness.create_request(1, 900 * 512);
    harness.store_blocks(0, &request, 0..24, Tier::Ssd);
    harness.store_blocks(1, &request, 24..48, Tier::Ssd);
    harness.store_blocks(2, &request, 48..72, Tier::Ssd);
    let plan = harness.plan(&request).unwrap();
    let expected = match get_index(plan.prefill[1].worker) {
        0 => vec![(0..24, 0), (24..plan.prefill[0].block_count, 1)],
        _ => vec![
            (0..24, 0),
            (24..48, 1),
            (48..plan.prefill[0].block_count, 0),
        ],
    };
    assert_eq!(list_first_sources(&plan.prefill[1]), expected);
}
