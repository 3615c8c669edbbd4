//! The checker on planted violations.

use kvfleet_bench::Downtime;

use super::*;

#[test]
fn wrong_answers_break_p1() {
    let stop = Some(FinishReason::Stop);
    let cases: [(&[u32], _, &[_]); 8] = [
        (&ANSWER, stop, &[]),
        (
            &[10, 11, 99, 13, 14, 15],
            stop,
            &[ViolationKind::WrongToken],
        ),
        (
            &[10, 11, 12, 13, 14, 15, 99],
            stop,
            &[ViolationKind::WrongToken],
        ),
        (&[10, 11, 13, 14, 15], stop, &[ViolationKind::LostToken]),
        (&[10, 11, 12], stop, &[ViolationKind::LostToken]),
        (
            &[10, 11, 11, 12, 13, 14, 15],
            stop,
            &[ViolationKind::RepeatedToken],
        ),
        (
            &ANSWER,
            Some(FinishReason::Length),
            &[ViolationKind::WrongFinishReason],
        ),
        (&ANSWER, None, &[ViolationKind::WrongFinishReason]),
    ];
    let expected_answer = (ANSWER.to_vec(), FinishReason::Stop);
    for (tokens, finish_reason, expected) in cases {
        assert_violations(
            modify_good_record(|record| {
                record.check_answer(tokens, finish_reason, &expected_answer)
            }),
            expected,
        );
    }
    for (tokens, expected) in [
        ([10, 11], &[][..]),
        ([10, 99], &[ViolationKind::WrongToken]),
    ] {
        let failed = modify_good_record(|record| {
            record.outcome = Some(Outcome::Failed);
            record.check_answer(&tokens, None, &expected_answer);
        });
        assert_violations(failed, expected);
    }
    assert_violations(
        modify_good_record(|record| record.verdict = Verdict::Unchecked),
        &[ViolationKind::UncheckedAnswer],
    );
}

#[test]
fn a_request_with_several_interrupted_attempts_is_one_missing_outcome() {
    let records = create_workload().take(2).map(|arrival| {
        let mut record = RequestRecord::new(&arrival);
        for _ in 0..3 {
            record.record_attempt(arrival.at, 0);
            record.record_interruption();
        }
        record.record_outcome(arrival.at, Outcome::Abandoned);
        record
    });
    let report = create_report(records, Vec::new(), FleetObservations::default());
    assert_eq!(
        report.check.violations.0[&ViolationKind::MissingOutcome].count,
        2
    );
}

#[test]
fn bad_outcomes_break_p2() {
    let cases: [(fn(&mut RequestRecord), _); 7] = [
        (
            |record| record.outcome = None,
            ViolationKind::MissingOutcome,
        ),
        (
            |record| record.outcome = Some(Outcome::Abandoned),
            ViolationKind::MissingOutcome,
        ),
        (
            |record| record.record_interruption(),
            ViolationKind::MissingOutcome,
        ),
        (
            |record| record.record_outcome(Duration::from_secs(1), Outcome::Failed),
            ViolationKind::DuplicateOutcome,
        ),
        (
            |record| record.record_tokens(Duration::from_secs(1), 1),
            ViolationKind::DuplicateOutcome,
        ),
        (
            |record| record.ended_at = record.get_last_call().get_deadline() + 0.001,
            ViolationKind::LateOutcome,
        ),
        (
            |record| record.outcome = Some(Outcome::Invalid),
            ViolationKind::InvalidRequest,
        ),
    ];
    for (modify, expected) in cases {
        assert_violations(modify_good_record(modify), &[expected]);
    }
}

#[test]
fn late_decisions_and_work_for_refused_requests_break_p3() {
    let arrival = create_workload().next().unwrap();
    assert_violations(create_refused_record(&arrival, 49), &[]);
    assert_violations(
        create_refused_record(&arrival, 51),
        &[ViolationKind::LateRefusal],
    );
    for (admitted_after, expected) in [
        (Some(0.3), None),
        (None, Some(ViolationKind::LateAdmission)),
    ] {
        let record =
            modify_good_record(|record| record.attempts[0].admitted_after = admitted_after);
        assert_violations(record, expected.as_slice());
    }
    let mut failed = start_record(&arrival);
    failed.record_outcome(arrival.at, Outcome::Failed);
    assert_violations(failed, &[ViolationKind::FailureWithoutAdmission]);
    let mut refused = create_refused_record(&arrival, 1);
    refused.attempts[0].admitted_after = Some(0.001);
    assert_violations(refused, &[ViolationKind::RefusalAfterAdmission]);
    let observations = FleetObservations {
        prefilled_requests: [RequestId(0)].into_iter().collect(),
        ..Default::default()
    };
    let violations = find_violations(create_refused_record(&arrival, 1), Vec::new(), observations);
    assert_eq!(violations, [ViolationKind::PrefillForRefusedRequest]);
}

#[test]
fn unclean_state_breaks_p4_and_the_cleanup_checks() {
    type ModifyState = fn(&mut WorkerState, &mut SchedulerState);
    let cases: [(ModifyState, &[_]); 6] = [
        (|_, _| {}, &[]),
        (
            |worker, _| worker.pin_violation_count = 1,
            &[ViolationKind::PinViolation],
        ),
        (|worker, _| worker.pin_count = 1, &[ViolationKind::Leak]),
        (
            |_, scheduler| scheduler.booking_count = 1,
            &[ViolationKind::Leak],
        ),
        (
            |worker, _| worker.store.ssd.block_count = 1,
            &[ViolationKind::IndexMismatch],
        ),
        (
            |_, scheduler| {
                scheduler
                    .index
                    .entry("gone".to_owned())
                    .or_default()
                    .dram
                    .block_count = 1
            },
            &[ViolationKind::IndexMismatch],
        ),
    ];
    for (modify, expected) in cases {
        let mut state = FleetState::default();
        modify(
            state.workers.entry("decode-0".to_owned()).or_default(),
            state
                .schedulers
                .entry("scheduler-0".to_owned())
                .or_default(),
        );
        assert_eq!(state.is_clean(), expected.is_empty());
        let observations = FleetObservations {
            state: Some(state),
            ..Default::default()
        };
        assert_eq!(
            find_violations(modify_good_record(|_| {}), Vec::new(), observations),
            expected
        );
    }
}

#[test]
fn only_an_overlapping_fault_of_the_own_gateway_excuses_an_interruption() {
    let resumed = modify_good_record(|record| {
        let mut resumed_attempt = record.attempts[0].clone();
        (resumed_attempt.gateway_index, resumed_attempt.started_at) = (1, 0.55);
        record.record_interruption();
        record.attempts.push(resumed_attempt);
    });
    let find_with_fault = |record: &RequestRecord, gateway_index, start| {
        let fault = Fault {
            start,
            end: 2.0,
            gateway_index,
            ..Fault::default()
        };
        find_violations(record.clone(), vec![fault], FleetObservations::default())
    };
    assert_eq!(find_with_fault(&resumed, Some(0), 0.5), []);
    for (gateway_index, start) in [(Some(1), 0.5), (None, 0.5), (Some(0), 0.58)] {
        assert_eq!(
            find_with_fault(&resumed, gateway_index, start),
            [ViolationKind::MissingOutcome]
        );
    }
    let late = RequestRecord {
        ended_at: 200.0,
        ..resumed
    };
    assert_eq!(
        find_with_fault(&late, Some(0), 0.5),
        [ViolationKind::LateOutcome]
    );
}

fn find_with_gateway_fault(
    record: RequestRecord,
    downtime: Option<Downtime>,
) -> Vec<ViolationKind> {
    let fault = Fault {
        end: 1000.0,
        gateway_index: Some(0),
        downtime,
        ..Fault::default()
    };
    find_violations(record, vec![fault], FleetObservations::default())
}

#[test]
fn a_gateway_is_excused_only_while_it_cannot_run() {
    let refused = create_refused_record(&create_workload().next().unwrap(), 51);
    let interrupted = modify_good_record(|record| record.record_interruption());
    for (record, kind) in [
        (refused, ViolationKind::LateRefusal),
        (interrupted, ViolationKind::MissingOutcome),
    ] {
        for is_draining in [false, true] {
            let find_with_stop = |delay: f64| {
                let start = record.scheduled_at + delay;
                let stops = Vec::from_iter(std::iter::once(start..start + 0.07));
                find_with_gateway_fault(record.clone(), Some(Downtime { stops, is_draining }))
            };
            assert_eq!(find_with_stop(0.01), []);
            assert_eq!(find_with_stop(5.0), [kind]);
        }
    }
}

#[test]
fn a_healthy_gateway_owes_a_resumed_attempt_its_outcome() {
    for (remaining_seconds, expected) in [(0.01, None), (0.2, Some(ViolationKind::MissingOutcome))]
    {
        let record = modify_good_record(|record| {
            let mut attempt = record.attempts[0].clone();
            attempt.started_at = record.ended_at - remaining_seconds;
            (attempt.gateway_index, attempt.sent_at) = (1, Some(attempt.started_at));
            record.record_interruption();
            record.attempts.push(attempt);
            record.outcome = Some(Outcome::Abandoned);
        });
        assert_eq!(find_with_gateway_fault(record, None), expected.as_slice());
    }
}

#[test]
fn over_one_percent_of_refusals_breaks_p5_only_within_its_scope() {
    let fleet = FleetSize::from_elastic_workers(20);
    for (load, refused_count, is_kept) in [(1.0, 1, true), (1.0, 3, false), (1.1, 3, true)] {
        let options = WorkloadOptions {
            load,
            ..WorkloadOptions::default()
        };
        let workload = Workload::new(&options, &Config::default(), fleet).unwrap();
        let mut recorder = Recorder::new(workload.get_plan().clone(), Vec::new(), true);
        for arrival in workload.take(200) {
            recorder.add_record(&match arrival.index < refused_count {
                true => create_refused_record(&arrival, 1),
                false => create_good_record(&arrival),
            });
        }
        let report = recorder.create_report(FleetObservations::default());
        assert_eq!(report.require_first_token_latency().is_ok(), is_kept);
    }
}

/// Returns a request whose first attempt ended with `outcome` after `milliseconds`, and whose retry
/// completed after the first attempt's deadline.
fn create_retried_record(outcome: Outcome, is_admitted: bool, milliseconds: u64) -> RequestRecord {
    let mut arrival = create_workload().next().unwrap();
    let mut first = start_record(&arrival);
    first.record_response(
        Some(RequestId(77)),
        is_admitted.then_some(Duration::ZERO),
        outcome == Outcome::Refused,
    );
    first.record_retried_error(arrival.at + Duration::from_millis(milliseconds), outcome);
    arrival.at += 2 * arrival.timeout;
    let retry = create_good_record(&arrival);
    RequestRecord {
        scheduled_at: first.scheduled_at,
        attempts: first.attempts.into_iter().chain(retry.attempts).collect(),
        ..retry
    }
}

#[test]
fn p2_and_p3_apply_to_an_attempt_that_was_retried() {
    use ViolationKind::*;
    for (outcome, is_admitted, milliseconds, expected) in [
        (Outcome::Refused, false, 49, None),
        (Outcome::Failed, true, 112_000, None),
        (Outcome::Refused, false, 51, Some(LateRefusal)),
        (Outcome::Refused, true, 3, Some(RefusalAfterAdmission)),
        (Outcome::Failed, false, 3, Some(FailureWithoutAdmission)),
        (Outcome::Failed, true, 113_000, Some(LateOutcome)),
        (Outcome::Abandoned, true, 3, Some(MissingOutcome)),
    ] {
        assert_violations(
            create_retried_record(outcome, is_admitted, milliseconds),
            expected.as_slice(),
        );
    }
    let observations = FleetObservations {
        prefilled_requests: [RequestId(77)].into_iter().collect(),
        ..FleetObservations::default()
    };
    let record = create_retried_record(Outcome::Refused, false, 3);
    assert_eq!(
        find_violations(record, Vec::new(), observations),
        [PrefillForRefusedRequest]
    );
}

#[test]
fn a_retry_has_its_own_admission_but_its_ttft_runs_from_the_first_attempt() {
    let mut record = create_retried_record(Outcome::Failed, true, 100);
    assert!((record.get_first_token_latency() - 2.0 * record.timeout - 0.5).abs() < 1e-6);
    (record.outcome, record.output_tokens) = (Some(Outcome::Refused), 0);
    record.ended_at = record.get_last_call().get_start();
    record.record_response(None, None, true);
    assert_violations(record, &[]);
}
