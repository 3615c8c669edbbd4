use kvfleet_protocol::{AttemptUpdate, QueuedPrefill, WorkerCounters};
use rand::{Rng, SeedableRng};

use super::*;
use crate::planner::PlannerRng;
use crate::planner::load::{Calendar, OutputLengths, Transfer};

pub(super) fn create_queue_report(attempt: AttemptId, remaining_tokens: u32) -> WorkerReport {
    let prefill_queue = vec![QueuedPrefill {
        attempt,
        remaining_tokens,
        due_after: Duration::ZERO,
    }];
    WorkerReport {
        load: WorkerLoad {
            prefill_queue,
            ..WorkerLoad::default()
        },
        ..WorkerReport::default()
    }
}

#[test]
fn credit_and_the_price_of_a_block_follow_the_prefill_curve() {
    let [flat, curved] = [0, 50_000].map(|context_tokens| {
        let mut config = Config::default();
        config.hardware.prefill_context_tokens = context_tokens;
        let mut harness = Harness::with_config(&config, 8, 1);
        let headroom = harness.planner.get_headroom(harness.now, 0);
        assert_eq!(headroom.prefill_context_tokens, context_tokens);
        let request = harness.create_request(1, 100_000);
        harness.decide_request(&request).prices.unwrap()
    });
    assert_close(curved.compute_cost / flat.compute_cost, 2.0, 0.01);
    assert_close(curved.own_compute_cost / flat.own_compute_cost, 2.0, 0.01);
}

#[test]
fn old_report_neither_drops_nor_doubles_a_booking() {
    let mut harness = Harness::new(PolicyName::Mooncake, 1, 1);
    let request = harness.create_request(1, 160_000);
    harness.plan(&request).unwrap();
    harness.advance_time(Duration::from_millis(200));
    harness.send_report(0, Duration::from_millis(300), &WorkerReport::default());
    assert_close(harness.get_summary(0).prefill_backlog_seconds, 0.8, 0.001);

    // The worker is 100 ms behind the booking.
    harness.advance_time(Duration::from_millis(300));
    harness.send_report(
        0,
        Duration::from_millis(300),
        &create_queue_report(request.attempt, 144_000),
    );
    assert_close(harness.get_summary(0).prefill_backlog_seconds, 0.6, 0.001);
}

#[test]
fn cancellation_releases_prefill_time_and_decode_memory() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
    let request = harness.create_request(1, 160_000);
    harness.plan(&request).unwrap();
    assert_close(harness.get_summary(1).decode_memory_share, 0.04, 0.001);
    harness
        .planner
        .release_booking(harness.now, request.attempt);
    assert_eq!(harness.get_summary(0).prefill_backlog_seconds, 0.0);
    assert_eq!(harness.get_summary(1).decode_memory_share, 0.0);
    assert_eq!(harness.planner.get_booking_count(), 0);
}

#[test]
fn report_clears_the_ssd_backlog_of_cancelled_attempts() {
    for name in [PolicyName::Kvfleet, PolicyName::Mooncake] {
        let mut harness = Harness::new(name, 1, 2);
        let stored = harness.create_request(1, 200_000);
        harness.store_blocks(1, &stored, 0..390, Tier::Ssd);
        let first_plan = harness.plan(&stored).unwrap();
        for _ in 0..50 {
            harness.share_plan(&stored, &first_plan);
        }
        harness.planner.release_booking(harness.now, stored.attempt);
        harness.advance_time(Duration::from_secs(3));
        for worker in 0..3 {
            harness.send_report(worker, Duration::from_millis(300), &WorkerReport::default());
        }
        // The price of the SSD follows its recent bookings, and falls more slowly.
        harness.advance_time(Duration::from_secs(5));
        let plan = harness.plan_document(1, 200_000).unwrap();
        assert_close(
            plan.predicted_first_token_after.as_secs_f64(),
            first_plan.predicted_first_token_after.as_secs_f64(),
            0.05,
        );
    }
}

#[test]
fn unclaimed_bookings_expire() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
    let request = harness.create_request(1, 16_000);
    harness.propose_plan(&request).unwrap();
    harness.plan_document(2, 16_000).unwrap();
    harness.advance_time(Duration::from_millis(1100));
    assert_eq!(
        harness.planner.get_booking_count(),
        1,
        "only the admitted booking remains"
    );
    harness.advance_time(Duration::from_secs(3));
    assert_eq!(harness.planner.get_booking_count(), 0);
    harness.send_report(1, Duration::ZERO, &WorkerReport::default());
    assert_eq!(harness.get_summary(1).decode_memory_share, 0.0);
}

#[test]
fn the_start_of_decode_ends_a_booking() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
    let request = harness.create_request(1, 16_000);
    harness.plan(&request).unwrap();
    let attempt = request.attempt;
    let updates = [
        AttemptUpdate::PrefillFinished { attempt },
        AttemptUpdate::DecodeStarted {
            attempt,
            at_step: 0,
        },
    ];
    for (worker, update) in (0..).zip(updates) {
        assert_eq!(harness.planner.get_booking_count(), 1);
        harness.send_report(
            worker,
            Duration::ZERO,
            &WorkerReport {
                updates: vec![update],
                ..WorkerReport::default()
            },
        );
    }
    assert_eq!(harness.planner.get_booking_count(), 0);
}

#[test]
fn standby_books_a_shared_plan_like_its_author_and_only_once() {
    let mut author = Harness::new(PolicyName::Kvfleet, 4, 2);
    let mut standby = Harness::new(PolicyName::Kvfleet, 4, 2);
    let request = author.create_request(1, 200_000);
    let plan = author.plan(&request).unwrap();
    for _ in 0..2 {
        standby.share_plan(&request, &plan);
    }
    for worker in 0..6 {
        let (actual, expected) = (standby.get_summary(worker), author.get_summary(worker));
        assert_close(
            actual.prefill_backlog_seconds,
            expected.prefill_backlog_seconds,
            1e-9,
        );
        assert_eq!(actual.decode_memory_share, expected.decode_memory_share);
    }
    assert_eq!(standby.planner.get_booking_count(), 1);
}

#[test]
fn learned_speed_gives_a_straggler_less_work() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 3, 1);
    for second in 1..=5 {
        let counters = WorkerCounters {
            prefill_charged_tokens: 80_000 * second,
            busy_time: Duration::from_secs(second),
            ..WorkerCounters::default()
        };
        harness.send_report(
            1,
            Duration::ZERO,
            &WorkerReport {
                counters,
                ..WorkerReport::default()
            },
        );
    }
    assert_close(harness.get_summary(1).relative_speed, 0.5, 0.01);
    for document in 0..4 {
        harness.plan_document(document, 60_000).unwrap();
    }
    let [fast, slow] = [0, 1].map(|worker| harness.get_summary(worker));
    let count_work =
        |summary: &WorkerSummary| summary.prefill_backlog_seconds * summary.relative_speed;
    assert!(
        count_work(&slow) < count_work(&fast) * 0.6,
        "{slow:?} {fast:?}"
    );
}

#[test]
fn growth_of_prefill_time_with_the_context_is_learned() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
    let (mut report, mut rng) = (WorkerReport::default(), PlannerRng::seed_from_u64(1));
    // A token at a context of 128,000 takes four times as long as the first.
    let get_seconds_per_token = |context: f64| (1.0 + 3.0 * context / 128_000.0) / 160_000.0;
    for _ in 0..300 {
        let (context, counters) = (rng.random_range(0..60_000), &mut report.counters);
        counters.prefill_charged_tokens += 4096;
        counters.prefill_context_token_products += 4096 * context;
        let seconds = 4096.0 * get_seconds_per_token(context as f64) * rng.random_range(0.9..1.1);
        counters.busy_time += Duration::from_secs_f64(seconds);
        harness.send_report(0, Duration::ZERO, &report);
    }
    harness.plan_document(1, 128_000).unwrap();
    let expected_seconds = 128_000.0 * get_seconds_per_token(64_000.0);
    assert_close(
        harness.get_summary(0).prefill_backlog_seconds,
        expected_seconds,
        0.1,
    );
}

#[test]
fn jitter_of_two_large_reports_is_no_growth() {
    for tiny_count in [0, 50] {
        let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
        let mut report = WorkerReport::default();
        let large_reports = [(4000, 2000, 0.9), (4000, 6000, 1.1)];
        for (tokens, context, factor) in
            std::iter::repeat_n((10, 4000, 1.0), tiny_count).chain(large_reports)
        {
            let counters = &mut report.counters;
            counters.prefill_charged_tokens += tokens;
            counters.prefill_context_token_products += tokens * context;
            counters.busy_time += Duration::from_secs_f64(tokens as f64 * factor / 160_000.0);
            harness.send_report(0, Duration::ZERO, &report);
        }
        harness.plan_document(1, 160_000).unwrap();
        assert_close(harness.get_summary(0).prefill_backlog_seconds, 1.0, 0.1);
    }
}

#[test]
fn missed_budgets_are_counted_and_widen_the_margin() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
    let old_margin = harness.planner.deployments[0].accuracy.get_margin_seconds();
    let request = harness.create_request(1, 260_000);
    harness.plan(&request).unwrap();
    harness.advance_time(Duration::from_millis(2100));
    let updates = vec![AttemptUpdate::DecodeStarted {
        attempt: request.attempt,
        at_step: 0,
    }];
    harness.send_report(
        1,
        Duration::ZERO,
        &WorkerReport {
            updates,
            ..WorkerReport::default()
        },
    );
    let errors = harness.planner.get_prediction_errors();
    assert_eq!(errors.counts.iter().sum::<u64>(), 1);
    assert_close(errors.sum_seconds, 2.1 - 1.64, 0.02);
    assert!(harness.planner.deployments[0].accuracy.get_margin_seconds() > old_margin);
}

#[test]
fn unusable_and_switching_workers_get_no_work_until_they_return() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 3, 1);
    (harness.workers).degrade_worker(0, Severity::Unusable, String::new());
    harness.update_state(1, |state| state.is_switching = true);
    let mut request = harness.create_request(1, 52_000);
    harness.store_blocks(0, &request, 0..100, Tier::Dram);
    harness.store_blocks(1, &request, 0..50, Tier::Dram);
    let plan = harness.plan(&request).unwrap();
    assert_eq!((plan.prefill.len(), plan.prefill[0].worker), (1, get_id(2)));
    assert_eq!(list_first_sources(&plan.prefill[0]), [(0..50, 1)]);

    harness.workers.restore_worker(harness.now, 0);
    harness.update_state(1, |state| state.role = Role::Decode);
    harness.update_state(1, |state| state.is_switching = false);
    assert!(harness.workers[0].get_weight(harness.now.as_secs_f64()) < 0.1);
    harness.advance_time(Duration::from_secs(10));
    harness.send_report(0, Duration::ZERO, &WorkerReport::default());
    request.excluded_workers = [get_id(2), get_id(3)].into();
    let plan = harness.plan(&request).unwrap();
    assert_eq!(
        [plan.prefill[0].worker, plan.decode.worker],
        [get_id(0), get_id(1)]
    );
}

#[test]
fn calendar_delays_a_transfer_only_within_its_slack() {
    let mut calendar = Calendar::new(0.015, 1.0);
    let create_transfer = |byte_count, supply_time, latest_end| Transfer {
        attempt: AttemptId::default(),
        byte_count,
        release_time: 0.0,
        supply_time,
        latest_end,
    };
    // A byte takes 16 ms, with the share of background copies.
    assert_close(
        calendar.book_transfer(0.0, create_transfer(50.0, 0.0, 0.9)),
        0.8,
        1e-9,
    );
    assert_close(calendar.predict_finish_time(0.0, 5.0), 0.08, 1e-9);
    calendar.book_transfer(0.0, create_transfer(5.0, 0.0, 0.08));
    assert_close(calendar.predict_finish_time(0.0, 5.0), 0.96, 1e-9);
    // A stream that ends at 2 s leaves the time before it free.
    assert_close(
        calendar.book_transfer(0.0, create_transfer(25.0, 2.0, 2.0)),
        2.0,
        1e-9,
    );
    assert_close(calendar.predict_finish_time(0.0, 40.0), 1.52, 1e-9);
    assert_close(calendar.predict_finish_time(0.0, 50.0), 2.08, 1e-9);
}

#[test]
fn suspended_draining_and_removed_workers_get_no_work() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 4, 1);
    harness.update_state(0, |state| state.suspension = Some(Suspension::Silent));
    harness.planner.fleet.remove_worker(1);
    harness.update_state(2, |state| state.is_draining = true);
    for document in 0..5 {
        assert_eq!(
            harness.plan_document(document, 20_000).unwrap().prefill[0].worker,
            get_id(3)
        );
    }
    let request = PlanRequest {
        excluded_workers: [get_id(3)].into(),
        ..harness.create_request(8, 20_000)
    };
    assert_eq!(harness.plan(&request), Err(RefusalReason::Unavailable));
    harness.update_state(3, |state| state.suspension = Some(Suspension::Silent));
    assert_eq!(
        harness.plan_document(9, 20_000),
        Err(RefusalReason::Unavailable)
    );
}

#[test]
fn output_lengths_are_learned_despite_censoring() {
    let mut rng = PlannerRng::seed_from_u64(1);
    let mut lengths = OutputLengths::default();
    let cut_limits = OutputLimits {
        max_tokens: 1000,
        ..LIMITS
    };
    for _ in 0..20_000 {
        let natural_tokens = (-1200.0 * rng.random::<f64>().ln()).ceil() as u32;
        lengths.record_tokens(
            cut_limits,
            0..natural_tokens.min(1000),
            natural_tokens <= 1000,
        );
    }
    assert_close(lengths.predict_mean_tokens(cut_limits), 678.0, 30.0);
    assert_close(
        lengths.predict_mean_tokens(OutputLimits {
            max_tokens: 50_000,
            ..LIMITS
        }),
        1200.0,
        100.0,
    );
    assert_close(
        lengths.predict_tail_tokens(
            OutputLimits {
                max_tokens: 50_000,
                ..LIMITS
            },
            0.01,
        ),
        5526.0,
        500.0,
    );
    assert_eq!(
        lengths.predict_mean_tokens(OutputLimits {
            ignore_eos: true,
            ..LIMITS
        }),
        2048.0
    );
}

#[test]
fn blocks_are_recomputed_while_their_holder_reports_a_slow_ssd_or_link() {
    for (egress, ssd_read, expected_blocks) in [
        (5_000_000, 780_000, 100),
        (5_000_000, 7800, 0),
        (5000, 780_000, 0),
    ] {
        let mut harness = Harness::new(PolicyName::Kvfleet, 1, 2);
        let request = harness.create_request(1, 52_000);
        harness.store_blocks(2, &request, 0..100, Tier::Ssd);
        let mut report = WorkerReport::default();
        report.load.rates = Some(kvfleet_protocol::RateEstimates {
            egress,
            ingress: 5_000_000,
            ssd_read,
        });
        harness.send_report(2, Duration::ZERO, &report);
        assert_eq!(
            harness.plan(&request).unwrap().cached_blocks,
            expected_blocks
        );
    }
}

#[test]
fn a_booking_ends_when_its_decode_worker_lacks_the_attempt_however_late_its_prediction_is() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 1, 1);
    let mut request = harness.create_request(1, 1_000_000);
    (request.is_admitted, request.is_credited) = (true, true);
    harness.plan(&request).unwrap();
    harness.advance_time(crate::PLAN_TIMEOUT);
    assert_eq!(harness.planner.get_booking_count(), 1);
    harness.send_report(1, Duration::ZERO, &WorkerReport::default());
    harness.advance_time(crate::PLAN_TIMEOUT);
    assert_eq!(harness.planner.get_booking_count(), 0);
}
