//! What a scheduler does with gateways and workers that lack one of its deletions.

mod common;

use std::sync::Arc;
use std::time::Duration;

use common::harness::{GATEWAY, Harness, get_node_id};
use common::{create_stored_event, extend_chain};
use kvfleet_protocol::*;
use kvfleet_scheduler::Scheduler;
use kvfleet_scheduler::deletion::DurableLog;

const SCOPE: CacheScope = CacheScope {
    tenant: TenantId(1),
    salt: 1,
};

fn send_state(harness: &mut Harness, port: u16, log: &DeletionLog) {
    let state = DeletionMessage::State(FollowerState {
        bounds: log.get_bounds().clone(),
        requests_batch: true,
        worker: Some(WorkerLogState::default()),
        ..FollowerState::default()
    });
    harness.receive_message(port, Message::Deletion(state.into()));
}

/// Returns a scheduler that has pulled a deletion of `SCOPE` from worker 1. Worker 2 lacks it.
fn start_scheduler() -> (Harness, DeletionLog) {
    let (mut harness, mut log) = (Harness::new(), DeletionLog::default());
    harness.start_worker(1, Role::Prefill);
    harness.start_worker(2, Role::Decode);
    send_state(&mut harness, 2, &log);
    let records = DeletionMessage::Records(LogBatch {
        segments: vec![log.append(1, SCOPE)],
        ..LogBatch::default()
    });
    send_state(&mut harness, 1, &log);
    harness.receive_message(1, Message::Deletion(records.into()));
    harness.advance_time(Duration::from_millis(300));
    (harness, log)
}

#[test]
fn a_request_under_an_obsolete_epoch_gets_no_plan() {
    let ((mut harness, log), empty_log) = (start_scheduler(), DeletionLog::default());
    for (log, salt, is_obsolete) in [
        (&empty_log, 1, true),
        (&empty_log, 3, false),
        (&log, 1, false),
    ] {
        let request = PlanRequest {
            tenant: SCOPE.tenant,
            salt,
            deletion_epoch: log.get_epoch(CacheScope { salt, ..SCOPE }),
            log_position: Some(LogView { cluster: None, log }.get_position().into()),
            ..Arc::unwrap_or_clone(harness.create_request(&extend_chain(&[], 1, 10)))
        };
        harness.outputs.clear();
        harness.receive_message(GATEWAY, Message::PlanRequest(request.into()));
        let replies = Vec::from_iter(harness.get_messages_to(GATEWAY));
        assert_eq!(
            replies.contains(&&Message::ObsoleteEpoch(harness.last_attempt)),
            is_obsolete
        );
        let is_plan = |message| {
            matches!(
                message,
                &Message::PlanReply(PlanReply { result: Ok(_), .. })
            )
        };
        assert_eq!(replies.into_iter().any(is_plan), !is_obsolete);
    }
}

#[test]
fn no_worker_gets_a_put_in_a_deleted_scope() {
    let ((mut harness, log), empty_log) = (start_scheduler(), DeletionLog::default());
    let mut later_log = log.clone();
    later_log.append(1, SCOPE);
    // A scope that is ahead of the scheduler is left to the worker.
    for (log, salt, expected_count) in [
        (&empty_log, SCOPE.salt, 0),
        (&empty_log, CacheScope::UNKNOWN_SALT, 0),
        (&empty_log, 3, 1000),
        (&log, SCOPE.salt, 1000),
        (&later_log, SCOPE.salt, 1000),
    ] {
        let query = PoolQuery::Place {
            location: Default::default(),
            chain: extend_chain(&[], 1, 1000).into(),
            blocks: 0..1000,
            byte_count: 1,
            scope: Some(PoolScope {
                salt,
                epoch: log.get_epoch(CacheScope { salt, ..SCOPE }),
                position: LogView { cluster: None, log }.get_position(),
            }),
        };
        let steps = harness
            .scheduler
            .handle_pool_query(SCOPE.tenant, &query)
            .unwrap();
        let block_count: usize = steps.iter().map(|step| step.blocks.len()).sum();
        assert_eq!(block_count, expected_count, "salt {salt}");
        assert!(block_count > 0 || steps.len() == 1, "{steps:?}");
    }
}

#[test]
fn a_scope_answer_names_the_queried_workers_that_lack_a_deletion() {
    let (mut harness, log) = start_scheduler();
    let list_lagging_workers = |harness: &Harness, salt| {
        let (scope, workers) = (CacheScope { salt, ..SCOPE }, [1, 2, 3].map(get_node_id));
        let answer = harness
            .scheduler
            .answer_scope_query(Timestamp::ZERO, scope, workers.into());
        answer.unwrap().lagging_workers
    };
    // Worker 3 is not connected.
    assert_eq!(
        list_lagging_workers(&harness, SCOPE.salt),
        [2, 3].map(get_node_id)
    );
    assert_eq!(list_lagging_workers(&harness, NO_POOL_SALT), []);
    send_state(&mut harness, 2, &log);
    assert_eq!(list_lagging_workers(&harness, SCOPE.salt), [get_node_id(3)]);
}

#[test]
fn a_worker_holds_no_values_of_a_scope_until_it_has_the_deletion() {
    let ((mut harness, log), chain) = (start_scheduler(), extend_chain(&[], 1, 1));
    harness.send_report(
        2,
        vec![create_stored_event(&chain, 0, 0..1, Tier::Dram, true)],
    );
    let is_located = |harness: &mut Harness, tenant, salt| {
        let query = PoolQuery::Locate {
            location: Default::default(),
            chain: chain.clone().into(),
            salt,
        };
        !harness
            .scheduler
            .handle_pool_query(tenant, &query)
            .unwrap()
            .is_empty()
    };
    assert!(!is_located(&mut harness, SCOPE.tenant, SCOPE.salt));
    assert!(!is_located(
        &mut harness,
        SCOPE.tenant,
        CacheScope::UNKNOWN_SALT
    ));
    assert!(is_located(&mut harness, SCOPE.tenant, NO_POOL_SALT));
    assert!(is_located(&mut harness, TenantId(2), SCOPE.salt));
    send_state(&mut harness, 2, &log);
    assert!(is_located(&mut harness, SCOPE.tenant, SCOPE.salt));
}

#[test]
fn a_scheduler_gives_no_scope_while_it_lacks_a_record_of_a_worker() {
    let (mut harness, mut log) = (Harness::new(), DeletionLog::default());
    let durable = DurableLog {
        name: "scheduler".to_owned(),
        incarnation: 0,
        saved: Default::default(),
    };
    harness.scheduler = Scheduler::new(&harness.config, 1, harness.now, Some(durable));
    harness.connect(GATEWAY, Role::Gateway, 0);
    harness.start_worker(1, Role::Prefill);
    harness.start_worker(2, Role::Decode);
    let get_epoch = |harness: &mut Harness| {
        harness.advance_time(Duration::from_secs(3));
        Some(harness.scheduler.get_pool_scope(SCOPE)?.epoch)
    };
    send_state(&mut harness, 1, &log);
    assert_eq!(get_epoch(&mut harness), Some(0));

    let sync = ReplicaSync {
        segments: vec![log.append(1, SCOPE)],
        ..ReplicaSync::default()
    };
    send_state(&mut harness, 1, &log);
    assert_eq!(get_epoch(&mut harness), None);

    harness.connect(3, Role::Scheduler, 0);
    harness.receive_message(3, Message::Deletion(DeletionMessage::Sync(sync).into()));
    assert_eq!(get_epoch(&mut harness), Some(log.get_epoch(SCOPE)));
}
