use std::sync::Arc;

use kvfleet_protocol::{
    FinishReason, LeaseTerms, Namespace, OutputLimits, RequestId, StreamPosition,
};

use super::*;

const DIGEST: Option<u64> = Some(5);
const FINISHED: AttemptEnd = AttemptEnd::Finished(FinishReason::Stop);

fn get_deadline() -> Timestamp {
    Timestamp::ZERO + 10 * ANSWER_RETENTION
}

fn get_stream(index: u64) -> StreamKey {
    StreamKey(u128::from(index).to_le_bytes())
}

fn get_attempt(index: u64) -> AttemptId {
    (RequestId(index), 1).into()
}

fn open_lease(table: &mut LeaseTable, index: u64, tenant: u64, kind: LeaseKind) {
    let prompt = kvfleet_model::build_prompt(Namespace::default(), &[1, 2], 512);
    table.insert_answer(Box::new(LeasedAnswer {
        lease: Lease {
            terms: LeaseTerms {
                stream: get_stream(index),
                kind,
                request_digest: DIGEST,
            },
            fencing_token: 0,
            prompt: Some(Arc::new(prompt)),
            limits: OutputLimits::default(),
            cached_tokens: 0,
            granted_lifetime: Default::default(),
            engine_failure_score: 0,
            max_deadline_error: Default::default(),
            tokens: Vec::new(),
            deltas: Vec::new(),
        },
        tenant: TenantId(tenant),
        has_discarded_deltas: false,
        charge: LeaseCharge::default(),
        state: AnswerState::Running { offset: 0 },
        attempt: get_attempt(index),
        engine_attempt: get_attempt(index),
        gateway: None,
        gateway_process: (std::net::SocketAddr::from(([127, 0, 0, 1], 1)).into(), 0),
        orphaned_at: None,
        offer_count: 0,
        deadline_at: get_deadline(),
        expires_at: get_deadline(),
    }));
}

fn add_delta(table: &mut LeaseTable, index: u64, mebibytes: usize) {
    table.record_deltas(&mut AnswerDeltas {
        attempt: get_attempt(index),
        first_index: 0,
        deltas: vec!["a".repeat(mebibytes << 20)],
    });
}

fn is_found(table: &LeaseTable, index: u64, request_digest: Option<u64>) -> bool {
    let query = LeaseQuery {
        request: RequestId(0),
        stream: get_stream(index),
        condition: AttachCondition::HasPrefix(StreamPosition::default()),
        skips_prefill: false,
        skips_saving: false,
        can_repeat_save: true,
        request_digest,
    };
    table.find_match(&query).is_some()
}

#[test]
fn only_a_choice_is_kept_until_its_deadline_and_without_its_prompt() {
    let stopped = AttemptEnd::Aborted(kvfleet_protocol::AbortReason::Expired);
    for (kind, end, is_kept) in [
        (LeaseKind::Resumable, FINISHED, false),
        (LeaseKind::Resumable, stopped, false),
        (LeaseKind::ResumableChoice, FINISHED, true),
        (LeaseKind::ResumableChoice, stopped, true),
    ] {
        let mut table = LeaseTable::new(0);
        open_lease(&mut table, 1, 0, kind);
        table.record_attempt_end(Timestamp::ZERO, get_attempt(1), end);
        assert!(is_found(&table, 1, None) && !is_found(&table, 1, Some(6)));
        table.remove_expired(Timestamp::ZERO + 2 * ANSWER_RETENTION);
        assert_eq!(is_found(&table, 1, DIGEST), is_kept);
        assert_eq!(is_found(&table, 1, None), is_kept && end == FINISHED);
        assert!(
            (table.find_answer(get_stream(1))).is_none_or(|answer| answer.lease.prompt.is_none())
        );
        table.remove_expired(get_deadline());
        assert!(!is_found(&table, 1, DIGEST));
    }
}

#[test]
fn a_tenant_loses_its_own_oldest_answers_beyond_its_memory() {
    const ANSWER_COUNT: u64 = 400_000;
    let mut table = LeaseTable::new(0);
    for index in 0..ANSWER_COUNT {
        open_lease(&mut table, index, index.min(1), LeaseKind::ResumableChoice);
        table.record_attempt_end(Timestamp::ZERO, get_attempt(index), FINISHED);
    }
    let indices = [0, 1, ANSWER_COUNT - 1];
    assert_eq!(
        indices.map(|index| is_found(&table, index, DIGEST)),
        [true, false, true]
    );
    assert_eq!(table.iter_watched_answers_mut().count(), 0);
}

#[test]
fn the_largest_tenant_loses_deltas_beyond_the_memory_of_all_leases() {
    let mut table = LeaseTable::new(0);
    for (index, tenant, mebibytes) in [(0, 0, 1), (1, 0, 80), (2, 1, 60), (3, 2, 60)] {
        open_lease(&mut table, index, tenant, LeaseKind::Resumable);
        add_delta(&mut table, index, mebibytes);
    }
    add_delta(&mut table, 1, 1);
    let list_found = |table: &LeaseTable| [0, 1, 2, 3].map(|index| is_found(table, index, DIGEST));
    assert_eq!(list_found(&table), [true, false, true, true]);
    for index in 0..4 {
        table.record_attempt_end(Timestamp::ZERO, get_attempt(index), FINISHED);
    }
    assert_eq!(list_found(&table), [true, false, true, true]);
}

#[test]
fn a_lease_is_not_found_before_all_of_its_deltas_have_arrived() {
    let mut table = LeaseTable::new(0);
    open_lease(&mut table, 1, 0, LeaseKind::Resumable);
    table.find_answer_mut(get_stream(1)).unwrap().lease.tokens = vec![7; 2];
    for first_index in 0..2 {
        table.record_deltas(&mut AnswerDeltas {
            attempt: get_attempt(1),
            first_index,
            deltas: vec!["{}".into()],
        });
        assert_eq!(is_found(&table, 1, DIGEST), first_index == 1);
    }
}
