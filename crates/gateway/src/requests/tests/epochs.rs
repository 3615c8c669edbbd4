//! The keys of requests that a deletion may cover.

use super::*;

const SCOPE: CacheScope = CacheScope {
    tenant: TenantId(1),
    salt: 1,
};

impl Harness {
    fn receive_log(&mut self, log: &DeletionLog) {
        let batch = LogBatch {
            cluster: Some(ClusterId(1)),
            segments: log
                .list_segments_after(self.manager.deletions.get_log_view().log.get_bounds()),
            ..LogBatch::default()
        };
        self.receive(
            get_scheduler(0),
            Message::Deletion(DeletionMessage::Records(batch).into()),
        );
    }

    /// Returns the epoch token of the request.
    fn submit_in_scope(&mut self, resumption: Option<Resumption>) -> Option<u64> {
        let submission = Submission {
            scope: SCOPE,
            resumption,
            ..self.create_submission(REQUEST)
        };
        let token = self.manager.get_epoch_token(&submission);
        self.manager.submit(self.now, submission, ());
        self.collect_outputs();
        token
    }

    /// Returns whether the last attempt has keys that neither an earlier nor a new request has.
    fn has_private_keys(&self) -> bool {
        let (request, mut prompt) = (self.get_last_plan_request().1, create_prompt(&[]));
        let old_key = prompt.chain[0];
        prompt.set_owner(self.manager.get_owner(SCOPE));
        ![old_key, prompt.chain[0]].contains(&request.chain[0]) && request.log_position.is_none()
    }
}

/// Returns the log after a deletion of `scope`, and after the truncation of its record.
fn create_logs(scope: CacheScope) -> [DeletionLog; 2] {
    let mut log = DeletionLog::default();
    log.append(1, scope);
    let mut truncated = log.clone();
    truncated.truncate(log.get_version(), u64::MAX);
    [log, truncated]
}

#[test]
fn a_covered_request_moves_under_private_keys_even_after_its_record_is_dropped() {
    for log_count in 0..=2 {
        let mut harness = Harness::new();
        harness.submit_in_scope(None);
        harness.prefill_attempt(get_attempt(1), 0);
        harness.receive_tokens(0, get_attempt(1), 0, &[1, 2], false);
        create_logs(SCOPE)[..log_count]
            .iter()
            .for_each(|log| harness.receive_log(log));
        harness.handle_event(NetworkEvent::Disconnected(get_decode(0)));
        assert_eq!(harness.get_last_plan_request().1.attempt, get_attempt(2));
        assert_eq!(harness.has_private_keys(), log_count > 0);
    }
}

#[test]
fn a_request_whose_epoch_another_node_rejects_is_served_under_private_keys() {
    for is_scheduler in [true, false] {
        let mut harness = Harness::new();
        harness.submit_in_scope(None);
        assert!(harness.get_last_plan_request().1.log_position.is_some());
        if is_scheduler {
            harness.receive(get_scheduler(0), Message::ObsoleteEpoch(get_attempt(1)));
        } else {
            harness.receive_plan(0, get_attempt(1), 0);
            let result = Err(RejectionReason::ObsoleteEpoch);
            harness.receive(get_decode(0), Message::ReserveReply(get_attempt(1), result));
        }
        assert!(harness.has_private_keys());
        assert_eq!(harness.get_last_plan_request().1.busy_workers, []);
        harness.accept_attempt(get_attempt(2), 0);
        assert_eq!(harness.events, [Observed::Admitted]);
    }
}

#[test]
fn a_resumed_request_is_private_only_if_a_deletion_may_cover_it() {
    let with_token = Resumption::WithToken({
        let mut harness = Harness::new();
        harness.receive_log(&DeletionLog::default());
        harness.submit_in_scope(None)
    });
    let [recent, old] = [1, 86_400].map(|seconds| Resumption::WithoutResponse {
        elapsed: Duration::from_secs(seconds),
    });
    let [retained, truncated] = create_logs(SCOPE);
    let [unrelated, _] = create_logs(CacheScope { salt: 3, ..SCOPE });
    for (resumption, log, is_covered) in [
        (with_token, &unrelated, false),
        (with_token, &retained, true),
        (with_token, &truncated, true),
        (Resumption::WithToken(None), &unrelated, true),
        (recent, &unrelated, false),
        (recent, &retained, true),
        (recent, &truncated, false),
        (old, &truncated, true),
    ] {
        let mut harness = Harness::new();
        harness.receive_log(log);
        assert_eq!(
            harness.submit_in_scope(Some(resumption)).is_none(),
            is_covered
        );
        assert_eq!(harness.has_private_keys(), is_covered, "{resumption:?}");
    }
}

#[test]
fn workers_learn_of_new_records_and_can_pull_them() {
    let (mut harness, [log, _]) = (Harness::new(), create_logs(SCOPE));
    let find_receivers = |harness: &Harness, record_count| {
        harness.find_recipients(|message| {
            matches!(message, Message::Deletion(message) if matches!(&**message,
                DeletionMessage::Records(batch)
                    if batch.version == *log.get_version() && batch.count_records() == record_count))
        })
    };
    harness.receive_log(&log);
    harness.advance_milliseconds(50);
    assert_eq!(find_receivers(&harness, 0).len(), list_workers().len());
    let pull = DeletionMessage::Pull(LogBounds::default());
    harness.receive(get_decode(0), Message::Deletion(pull.into()));
    assert_eq!(find_receivers(&harness, 1), [get_decode(0)]);
}
