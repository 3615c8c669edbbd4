//! The checker on planted violations.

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
            |record| record.ended_at = record.get_deadline() + 0.001,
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
    assert_violations(failed, &[ViolationKind::LateRefusal]);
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
