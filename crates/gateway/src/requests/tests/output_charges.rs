//! An output charge follows its answer through renewals, attachments and the loss of its gateway.

use super::rate_limits::{admit_submission, create_gateway, create_refusal, create_upload};
use super::*;

/// The speed of [`generate_tokens`] is 6,000 tokens a minute.
const TOKENS_PER_STEP: u32 = 5;
const STEP_MILLISECONDS: u32 = 50;

fn create_request(harness: &Harness, id: u64, max_tokens: u32, ignore_eos: bool) -> Submission {
    Submission {
        limits: OutputLimits {
            max_tokens,
            min_tokens: 0,
            ignore_eos,
        },
        timeout: Duration::from_secs(600),
        ..create_upload(harness, id, 0)
    }
}

fn admit_request(harness: &mut Harness, id: u64, max_tokens: u32, ignore_eos: bool) -> bool {
    let submission = create_request(harness, id, max_tokens, ignore_eos);
    let event = admit_submission(harness, submission);
    assert!([Observed::Admitted, create_refusal(RateKind::OutputTokens)].contains(&event));
    event == Observed::Admitted
}

fn create_attempt(id: u64, number: u32) -> AttemptId {
    let request = RequestId(id);
    AttemptId { request, number }
}

/// Checks that `expected_count` tokens remain, give or take `tolerance`.
#[track_caller]
fn check_remainder(harness: &mut Harness, expected_count: u32, tolerance: u32) {
    assert!(!admit_request(
        harness,
        900,
        expected_count + tolerance + 1,
        true
    ));
    assert!(admit_request(
        harness,
        901,
        expected_count - tolerance,
        true
    ));
    harness.manager.cancel(harness.now, RequestId(901));
    harness.collect_outputs();
}

fn advance_step(harness: &mut Harness) {
    (0..3).for_each(|rank| harness.receive_heartbeat(rank, true));
    harness.advance_milliseconds(STEP_MILLISECONDS);
}

/// Continues an attempt that has `offset` tokens for `step_count` steps, and calls `after_step` after each.
fn generate_tokens(
    harness: &mut Harness,
    (attempt, offset): (AttemptId, u32),
    step_count: u32,
    mut after_step: impl FnMut(&mut Harness),
) {
    for step in 0..step_count {
        let tokens = [1; TOKENS_PER_STEP as usize];
        harness.receive_tokens(0, attempt, offset + step * TOKENS_PER_STEP, &tokens, false);
        advance_step(harness);
        after_step(harness);
    }
}

fn relay_updates(writer: &mut Harness, reader: &mut Harness) {
    for command in std::mem::take(&mut writer.commands) {
        if let NetworkCommand::Send(scheduler, message @ Message::RateUpdates(_)) = command {
            reader.receive(scheduler, message);
        }
    }
}

fn create_background_kind() -> LeaseKind {
    LeaseKind::Background {
        tenant: "acme".into(),
        response_id: "resp".into(),
    }
}

/// Like [`start_attachment`], with a receipt that has no other charges. Returns the first event.
fn attach_answer(
    harness: &mut Harness,
    submission: Submission,
    terms: (LeaseKind, u64),
    answer: (AnswerState, u32),
) -> Observed {
    let receipt = Message::RateReceipt(create_attempt(submission.id.0, 0), Box::default());
    start_attachment(harness, submission, terms, answer);
    harness.receive(get_scheduler(0), receipt);
    harness.events[0].clone()
}

/// Attaches to an answer of which the client has all `token_count` tokens.
fn start_attachment(
    harness: &mut Harness,
    mut submission: Submission,
    (kind, request_digest): (LeaseKind, u64),
    (state, token_count): (AnswerState, u32),
) {
    let terms = LeaseTerms {
        stream: StreamKey([submission.id.0 as u8; 16]),
        kind,
        request_digest: Some(request_digest),
    };
    submission.lease = Some(terms.clone());
    let lease = Lease {
        terms,
        fencing_token: 1,
        prompt: Some(submission.prompt.clone()),
        limits: submission.limits,
        cached_tokens: 0,
        granted_lifetime: Default::default(),
        engine_failure_score: 0,
        max_deadline_error: Duration::ZERO,
        tokens: vec![1; token_count as usize],
        deltas: Vec::new(),
    };
    let (attempt, deadline_after) = (create_attempt(submission.id.0, 0), submission.timeout);
    let condition = AttachCondition::HasPrefix(StreamPosition::from_tokens(&lease.tokens));
    harness.events.clear();
    (harness.manager).attach_stream(harness.now, submission, condition, Duration::MAX, ());
    let attachment = Attachment {
        lease,
        state,
        deadline_after,
    };
    let message = LeaseMessage::Attached(attempt, Some(attachment));
    harness.receive(get_decode(0), message.into());
}

#[test]
fn a_long_answer_counts_once_at_every_gateway_while_its_charge_is_renewed() {
    let [mut writer, mut reader] = [1, 2].map(|seed| create_gateway(seed, [0, 0, 0, 7000]));
    // The charge does not expire at a multiple of the report interval.
    assert!(admit_request(&mut writer, 2, 1, true));
    writer.manager.cancel(writer.now, RequestId(2));
    advance_step(&mut writer);
    advance_step(&mut reader);
    assert!(admit_request(&mut writer, 1, 20_000, true));
    let mut step_count = 0;
    generate_tokens(&mut writer, (create_attempt(1, 1), 0), 1300, |writer| {
        advance_step(&mut reader);
        relay_updates(writer, &mut reader);
        step_count += 1;
        if step_count > 100 {
            check_remainder(&mut reader, 1000, 200);
        }
    });
}

#[test]
fn a_background_response_counts_however_often_its_client_reconnects() {
    let mut harness = create_gateway(1, [0, 0, 0, 7000]);
    let (mut attempt, step_count) = (create_attempt(1, 1), 400);
    assert!(admit_request(&mut harness, 1, 20_000, true));
    for id in 2..8 {
        generate_tokens(&mut harness, (attempt, 0), step_count, |_| {});
        assert!(!admit_request(&mut harness, 900, 1201, true));
        let fencing_token = id as u32;
        let notice = LeaseMessage::Superseded {
            attempt,
            fencing_token,
        };
        harness.receive(get_decode(0), notice.into());
        let offset = (id as u32 - 1) * step_count * TOKENS_PER_STEP;
        let submission = create_request(&harness, id, 20_000, true);
        let answer = (AnswerState::Running { offset }, offset);
        attach_answer(
            &mut harness,
            submission,
            (create_background_kind(), 0),
            answer,
        );
        attempt = create_attempt(id, 0);
    }
}

#[test]
fn the_tokens_of_a_superseded_request_stay_charged_when_its_successor_ends() {
    check_remainder(&mut supersede_long_answer(true), 5000, 0);
}

/// Known issue: the successor predicts a whole window, in which the earlier tokens expire.
#[test]
#[should_panic(expected = "counts for over a window")]
fn a_long_answer_counts_for_one_window_after_a_reconnection() {
    let mut harness = supersede_long_answer(false);
    assert!(
        admit_request(&mut harness, 3, 800, true),
        "the answer counts for over a window"
    );
}

/// Returns a gateway with a limit of 7,000 at which an answer was attached again after 2,000 tokens.
fn supersede_long_answer(is_cancelled: bool) -> Harness {
    let (mut harness, attempt) = (create_gateway(1, [0, 0, 0, 7000]), create_attempt(1, 1));
    assert!(admit_request(&mut harness, 1, 20_000, true));
    generate_tokens(&mut harness, (attempt, 0), 400, |_| {});
    let notice = LeaseMessage::Superseded {
        attempt,
        fencing_token: 2,
    };
    harness.receive(get_decode(0), notice.into());
    let submission = create_request(&harness, 2, 20_000, true);
    let answer = (AnswerState::Running { offset: 2000 }, 2000);
    attach_answer(&mut harness, submission, (LeaseKind::Resumable, 0), answer);
    if is_cancelled {
        harness.manager.cancel(harness.now, RequestId(2));
        harness.collect_outputs();
    }
    harness
}

#[test]
fn all_stopped_choices_restart_at_a_gateway_that_has_measured_no_answer() {
    let mut harness = create_gateway(1, [0, 0, 0, 15_000]);
    for choice_index in 0..4 {
        let submission = Submission {
            choice_index,
            choice_count: 4,
            ..create_request(&harness, choice_index.into(), 16_000, false)
        };
        let terms = (LeaseKind::ResumableChoice, 1);
        let event = attach_answer(&mut harness, submission, terms, (AnswerState::Stopped, 10));
        assert_eq!(event, Observed::Admitted, "choice {choice_index}");
    }
}

#[test]
fn stopped_choices_divide_the_remainder_at_a_gateway_that_has_measured_no_answer() {
    let mut harness = create_gateway(1, [0, 0, 0, 15_000]);
    assert!(admit_request(&mut harness, 9, 5000, true));
    for choice_index in 0..2 {
        let submission = Submission {
            choice_index,
            choice_count: 2,
            ..create_request(&harness, choice_index.into(), 16_000, false)
        };
        let terms = (LeaseKind::ResumableChoice, 1);
        let event = attach_answer(&mut harness, submission, terms, (AnswerState::Stopped, 10));
        assert_eq!(event, Observed::Admitted, "choice {choice_index}");
    }
}

/// Known issue: each stream is charged only what the earlier ones have left, so every one fits.
#[test]
#[should_panic(expected = "the resumed streams can generate")]
fn many_stopped_streams_stay_within_the_limit_at_a_gateway_that_has_measured_no_answer() {
    let mut harness = create_gateway(1, [0, 0, 0, 15_000]);
    let is_admitted = |&id: &u64| {
        let submission = Submission {
            choice_index: id as u32 % 2,
            choice_count: 2,
            ..create_request(&harness, id, 8000, false)
        };
        let terms = (LeaseKind::ResumableChoice, id / 2);
        attach_answer(&mut harness, submission, terms, (AnswerState::Stopped, 10))
            == Observed::Admitted
    };
    let token_count = (2..22).filter(is_admitted).count() * 8000;
    assert!(
        token_count <= 30_000,
        "the resumed streams can generate {token_count} tokens"
    );
}

#[test]
fn a_background_response_that_an_attachment_restarts_is_charged() {
    let mut harness = create_gateway(1, [0, 0, 0, 1000]);
    let submission = create_request(&harness, 1, 700, true);
    let answer = (AnswerState::Stopped, 100);
    attach_answer(
        &mut harness,
        submission,
        (create_background_kind(), 0),
        answer,
    );
    check_remainder(&mut harness, 400, 0);
}

#[test]
fn the_answer_of_a_killed_gateway_is_charged_once() {
    check_remainder(&mut resume_answer_after_kill(61), 1200, 0);
}

/// Known issue: a replica counts the prediction of a killed gateway for 3 s.
#[test]
#[should_panic(expected = "the rest counts twice")]
fn a_resumed_answer_never_counts_twice() {
    let mut survivor = resume_answer_after_kill(1);
    assert!(
        admit_request(&mut survivor, 3, 1200, true),
        "the rest counts twice"
    );
}

/// Known issue: a lease does not say how many of its tokens a gateway has charged.
#[test]
#[should_panic(expected = "the tokens between the kill and the adoption are free")]
fn an_adoption_charges_the_tokens_that_no_gateway_has_counted() {
    let [mut killed, mut survivor] = [1, 2].map(|seed| create_gateway(seed, [0, 0, 0, 2000]));
    assert!(admit_request(&mut killed, 1, 1000, true));
    generate_tokens(&mut killed, (create_attempt(1, 1), 0), 40, |killed| {
        advance_step(&mut survivor);
        relay_updates(killed, &mut survivor);
    });
    let submission = create_request(&survivor, 2, 1000, true);
    // The killed gateway has counted 200 of these tokens.
    let answer = (AnswerState::Running { offset: 500 }, 500);
    let terms = (create_background_kind(), 0);
    attach_answer(&mut survivor, submission, terms, answer);
    generate_tokens(&mut survivor, (create_attempt(2, 0), 0), 61, |_| {});
    assert!(
        !admit_request(&mut survivor, 3, 1001, true),
        "the tokens between the kill and the adoption are free"
    );
}

/// Returns the gateway that has continued an answer of 800 tokens for `step_count` steps. The limit is 2,000.
fn resume_answer_after_kill(step_count: u32) -> Harness {
    let [mut killed, mut survivor] = [1, 2].map(|seed| create_gateway(seed, [0, 0, 0, 2000]));
    assert!(admit_request(&mut killed, 1, 800, true));
    generate_tokens(&mut killed, (create_attempt(1, 1), 0), 40, |killed| {
        advance_step(&mut survivor);
        relay_updates(killed, &mut survivor);
    });
    let submission = create_request(&survivor, 2, 800, true);
    let answer = (AnswerState::Running { offset: 200 }, 200);
    attach_answer(&mut survivor, submission, (LeaseKind::Resumable, 0), answer);
    generate_tokens(&mut survivor, (create_attempt(2, 0), 0), step_count, |_| {});
    survivor
}

#[test]
fn the_prediction_of_a_waiting_answer_counts_while_its_gateway_runs() {
    let [mut writer, mut reader] = [1, 2].map(|seed| create_gateway(seed, [0, 0, 0, 2000]));
    assert!(admit_request(&mut writer, 1, 800, true));
    for _ in 0..160 {
        advance_step(&mut writer);
        advance_step(&mut reader);
        relay_updates(&mut writer, &mut reader);
        check_remainder(&mut reader, 1200, 0);
    }
}

#[test]
fn a_stopped_choice_restarts_only_if_it_fits_or_another_choice_of_its_stream_runs() {
    let mut harness = create_gateway(1, [0, 0, 0, 1000]);
    let (running, refusal) = (
        AnswerState::Running { offset: 10 },
        create_refusal(RateKind::OutputTokens),
    );
    for (id, digest, state, expected) in [
        (1, 1, AnswerState::Stopped, Observed::Admitted),
        (2, 1, AnswerState::Stopped, Observed::Admitted),
        (3, 2, AnswerState::Stopped, refusal.clone()),
        (4, 3, running, Observed::Admitted),
        (5, 3, AnswerState::Stopped, Observed::Admitted),
        (6, 2, AnswerState::Stopped, refusal),
    ] {
        let submission = create_request(&harness, id, 510, true);
        let terms = (LeaseKind::ResumableChoice, digest);
        let event = attach_answer(&mut harness, submission, terms, (state, 10));
        assert_eq!(event, expected, "request {id}");
    }
}

#[test]
fn a_receipt_orders_the_restart_of_a_choice_with_those_at_other_gateways() {
    let admission = vec![Observed::Admitted, Observed::Tokens(vec![1; 10])];
    for (total, max_tokens, expected, remainder) in [
        (Some(1000), 410, admission.clone(), 600),
        (
            Some(1200),
            410,
            vec![create_refusal(RateKind::OutputTokens)],
            1000,
        ),
        (None, 410, admission, 600),
        (
            None,
            610,
            vec![Observed::Refused(Refusal::Unavailable)],
            1000,
        ),
    ] {
        let mut harness = create_gateway(1, [0, 0, 0, 1000]);
        let submission = create_request(&harness, 1, max_tokens, true);
        let terms = (LeaseKind::ResumableChoice, 1);
        start_attachment(&mut harness, submission, terms, (AnswerState::Stopped, 10));
        assert_eq!(harness.events, []);
        match total {
            Some(total) => {
                let receipt = Message::RateReceipt(create_attempt(1, 0), [0, 0, 0, total].into());
                harness.receive(get_scheduler(0), receipt);
            }
            None => (0..5).for_each(|_| advance_step(&mut harness)),
        }
        assert_eq!(harness.events, expected);
        // A request is charged at most the whole limit.
        assert!(admit_request(&mut harness, 2, 1, true));
        check_remainder(&mut harness, remainder - 1, 0);
    }
}

/// Submits `request_count` requests at once, and returns the ids of the admitted ones.
fn admit_burst(harness: &mut Harness, first_id: u64, request_count: u64) -> Vec<u64> {
    (first_id..first_id + request_count)
        .filter(|&id| admit_request(harness, id, 1000, false))
        .collect()
}

fn complete_short_answers(harness: &mut Harness, ids: &[u64]) {
    for &id in ids {
        harness.receive_tokens(0, create_attempt(id, 1), 0, &[1; 12], true);
    }
}

#[test]
fn a_burst_is_admitted_on_short_predictions_only_as_far_as_such_bursts_were_short() {
    let mut harness = create_gateway(1, [0, 0, 0, 10_000]);
    for id in 1000..1100 {
        let ids = admit_burst(&mut harness, id, 1);
        complete_short_answers(&mut harness, &ids);
    }
    let admitted_counts = [2000, 3000, 4000, 5000, 6000].map(|first_id| {
        let ids = admit_burst(&mut harness, first_id, 100);
        complete_short_answers(&mut harness, &ids);
        ids.len()
    });
    assert_eq!(
        admitted_counts.map(|count| count.div_ceil(10)),
        [1, 2, 4, 8, 10]
    );
    assert!(harness.last_retry_after <= Duration::from_secs(1));
}

/// Known issue: nothing distinguishes a burst of long answers from the short ones before it.
#[test]
#[should_panic(expected = "can generate")]
fn long_answers_stay_within_the_limit_after_bursts_of_short_ones() {
    let mut harness = create_gateway(1, [0, 0, 0, 10_000]);
    for first_id in (1..=10).map(|index| index * 1000) {
        let ids = admit_burst(&mut harness, first_id, 50);
        complete_short_answers(&mut harness, &ids);
    }
    let token_count = admit_burst(&mut harness, 20_000, 50).len() * 1000;
    assert!(
        token_count <= 20_000,
        "the burst can generate {token_count} tokens"
    );
}

/// Returns a gateway with a limit of 10,000 that predicts short answers, and how many of 50 flex requests with a
/// `max_tokens` of 1,000 it has admitted.
fn admit_flex_burst() -> (Harness, usize) {
    let mut harness = create_gateway(1, [0, 0, 0, 10_000]);
    for id in 1000..1100 {
        let ids = admit_burst(&mut harness, id, 1);
        complete_short_answers(&mut harness, &ids);
    }
    let is_admitted = |&id: &u64| {
        let submission = Submission {
            service_tier: ServiceTier::Flex,
            ..create_request(&harness, id, 1000, false)
        };
        admit_submission(&mut harness, submission) == Observed::Admitted
    };
    let admitted_count = (2000..2050).filter(is_admitted).count();
    (harness, admitted_count)
}

#[test]
fn flex_requests_without_output_exclude_no_request_that_fits() {
    let (mut harness, admitted_count) = admit_flex_burst();
    assert!(admit_request(&mut harness, 1, 1000, false));
    assert_eq!(admitted_count, 50);
}

/// Known issue: only predictions bound the output of flex requests.
#[test]
#[should_panic(expected = "can generate")]
fn long_flex_answers_stay_within_the_limit_after_short_answers() {
    let token_count = admit_flex_burst().1 * 1000;
    assert!(
        token_count <= 20_000,
        "the burst can generate {token_count} tokens"
    );
}

#[test]
fn a_retry_delay_is_short_only_if_the_open_answers_can_refund_enough() {
    for (ignore_eos, has_cut_answer, can_refund) in [
        (false, false, true),
        (true, false, false),
        (false, true, false),
    ] {
        let mut harness = create_gateway(1, [0, 0, 0, 250]);
        assert!(admit_request(&mut harness, 1, 100, ignore_eos));
        if has_cut_answer {
            harness.receive_tokens(0, create_attempt(1, 1), 0, &[1; 100], true);
        }
        assert!(admit_request(&mut harness, 2, 100, ignore_eos));
        assert!(!admit_request(&mut harness, 3, 100, ignore_eos));
        assert_eq!(harness.last_retry_after < RATE_WINDOW, can_refund);
    }
}

fn admit_estimate(harness: &mut Harness, id: u64) -> Observed {
    harness.events.clear();
    let submission = create_upload(harness, id, id as u32);
    (harness.manager).submit_estimate(harness.now, submission, 5000, ());
    let attempt = create_attempt(id, 1);
    harness.accept_attempt(attempt, 0);
    harness.receive(
        get_scheduler(0),
        Message::RateReceipt(attempt, Box::default()),
    );
    harness.events[0].clone()
}

#[test]
fn an_estimate_excludes_only_other_estimates_and_only_until_its_plan() {
    let [mut writer, mut reader] = [1, 2].map(|seed| create_gateway(seed, [0, 1500, 0, 0]));
    assert_eq!(admit_estimate(&mut writer, 1), Observed::Admitted);
    relay_updates(&mut writer, &mut reader);
    for harness in [&mut reader, &mut writer] {
        assert_eq!(
            admit_estimate(harness, 2),
            create_refusal(RateKind::UncachedTokens)
        );
        assert!(harness.last_retry_after <= Duration::from_secs(1));
        assert!(admit_request(harness, 3, 1, true));
    }
}

#[test]
fn a_receipt_counts_earlier_estimates_only_against_an_estimate() {
    let refusal = create_refusal(RateKind::UncachedTokens);
    for (is_estimate, total, expected) in [
        (true, 5000, Observed::Admitted),
        (true, 10_000, refusal),
        (false, 10_000, Observed::Admitted),
    ] {
        let mut harness = create_gateway(1, [0, 4000, 0, 0]);
        let submission = create_upload(&harness, REQUEST.0, 0);
        match is_estimate {
            true => (harness.manager).submit_estimate(harness.now, submission, 5000, ()),
            false => harness.manager.submit(harness.now, submission, ()),
        };
        harness.accept_attempt(get_attempt(1), 0);
        assert_eq!(harness.events, []);
        let receipt = Message::RateReceipt(get_attempt(1), [0, total, 0, 0].into());
        harness.receive(get_scheduler(0), receipt);
        assert_eq!(harness.events, [expected], "{is_estimate}, {total}");
    }
}

/// Known issue: an estimate counts as uncached against other estimates.
#[test]
#[should_panic(expected = "an estimate was refused")]
fn simultaneous_estimates_that_may_be_cached_are_admitted() {
    let mut harness = create_gateway(1, [0, 1500, 0, 0]);
    assert_eq!(admit_estimate(&mut harness, 1), Observed::Admitted);
    assert_eq!(
        admit_estimate(&mut harness, 2),
        Observed::Admitted,
        "an estimate was refused"
    );
}
