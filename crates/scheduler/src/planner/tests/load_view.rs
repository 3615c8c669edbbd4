use kvfleet_protocol::{AttemptUpdate, QueuedPrefill, WorkerCounters};
use rand::{Rng, SeedableRng};

use super::*;
use crate::planner::PlannerRng;
use crate::planner::load::OutputLengths;

fn create_queue_report(attempt: AttemptId, remaining_tokens: u32) -> WorkerReport {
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
        .handle_cancelled(harness.now, request.attempt);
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
            harness
                .planner
                .handle_shared(harness.now, &stored, &first_plan, &harness.index);
        }
        harness
            .planner
            .handle_cancelled(harness.now, stored.attempt);
        harness.advance_time(Duration::from_secs(3));
        for worker in 0..3 {
            harness.send_report(worker, Duration::from_millis(300), &WorkerReport::default());
        }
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
    harness
        .planner
        .plan(harness.now, &request, &harness.index)
        .result
        .unwrap();
    harness.plan_document(2, 16_000).unwrap();
    assert!(harness.planner.poll_timeout().is_some());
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
fn reports_of_all_participants_end_a_booking() {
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
        standby
            .planner
            .handle_shared(standby.now, &request, &plan, &standby.index);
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
fn learned_speed_steers_long_prompts_away_from_a_straggler() {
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
    for document in 0..2 {
        assert_ne!(
            harness.plan_document(document, 60_000).unwrap().prefill[0].worker,
            get_id(1)
        );
    }
}

#[test]
fn suspended_draining_and_removed_workers_get_no_work() {
    let mut harness = Harness::new(PolicyName::Kvfleet, 4, 1);
    harness.planner.set_suspended(harness.now, 0, true);
    harness.planner.remove_worker(1);
    let load = WorkerLoad {
        is_draining: true,
        ..WorkerLoad::default()
    };
    harness.send_report(
        2,
        Duration::ZERO,
        &WorkerReport {
            load,
            ..WorkerReport::default()
        },
    );
    for document in 0..5 {
        assert_eq!(
            harness.plan_document(document, 20_000).unwrap().prefill[0].worker,
            get_id(3)
        );
    }
    let request = PlanRequest {
        excluded_workers: vec![get_id(3)],
        ..harness.create_request(8, 20_000)
    };
    assert_eq!(harness.plan(&request), Err(RefusalReason::Unavailable));
    harness.planner.set_suspended(harness.now, 3, true);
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
