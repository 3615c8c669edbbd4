//! Requests whose gateway's copy of the deletion log differs from the worker's.

use kvfleet_config::Config;
use kvfleet_protocol::*;
use kvfleet_worker::PutError;

use crate::cluster::*;
use crate::handover::create_chain;

const SCOPE: CacheScope = CacheScope {
    tenant: TenantId(1),
    salt: 1,
};
const CLUSTER: Option<ClusterId> = Some(ClusterId(1));

/// Returns the log before a deletion of `scope`, after it, and after the truncation of its record.
fn create_logs(scope: CacheScope) -> [DeletionLog; 3] {
    let mut log = DeletionLog::default();
    log.append(1, scope);
    let mut truncated = log.clone();
    truncated.truncate(log.get_version(), u64::MAX);
    [DeletionLog::default(), log, truncated]
}

fn send_batch(cluster: &mut Cluster, sender: usize, log: &DeletionLog, segments: Vec<LogSegment>) {
    let message = DeletionMessage::Records(LogBatch {
        cluster: CLUSTER,
        segments,
        version: log.get_version().clone(),
        verified_generation: (sender == SCHEDULER).then_some(0),
        ..LogBatch::default()
    });
    for worker in 0..cluster.nodes.len() {
        cluster.send_message(sender, worker, Message::Deletion(message.clone().into()));
    }
    cluster.run_for(milliseconds(1));
}

fn send_log(cluster: &mut Cluster, sender: usize, log: &DeletionLog) {
    send_batch(
        cluster,
        sender,
        log,
        log.list_segments_after(&LogBounds::default()),
    );
}

fn start_cluster(log: &DeletionLog) -> Cluster {
    let mut cluster = Cluster::new(Config::default(), 1, 1);
    send_log(&mut cluster, SCHEDULER, log);
    cluster
}

/// Returns a request from a gateway with `log`. Its fifth token completes a block.
fn create_request(log: &DeletionLog) -> Request {
    let view = LogView {
        cluster: CLUSTER,
        log,
    };
    Request {
        owner: log.get_owner(SCOPE),
        log_position: Some(view.get_position()),
        ..Request::new(create_tokens(1, 20 * 512 - 5), 0, &[], 1).with_max_tokens(20)
    }
}

fn reconnect_unverified(cluster: &mut Cluster, worker: usize) {
    let disconnection = NetworkEvent::Disconnected(to_node_id(SCHEDULER));
    for event in [
        disconnection,
        create_connection(SCHEDULER, Role::Scheduler, Some(0)),
    ] {
        (cluster.nodes[worker].worker).handle_network_event(cluster.now, event);
    }
}

fn count_stored_extents(cluster: &mut Cluster) -> usize {
    cluster.run_for(milliseconds(2000));
    let count_extents = |node: &Node| {
        node.worker
            .get_store()
            .list_owners()
            .chain(node.disk.list_owners())
            .count()
    };
    cluster.nodes.iter().map(count_extents).sum()
}

#[test]
fn a_reservation_is_rejected_if_its_keys_may_name_deleted_blocks() {
    let [empty, retained, truncated] = create_logs(SCOPE);
    let [_, unrelated, unrelated_truncated] = create_logs(CacheScope { salt: 3, ..SCOPE });
    for (gateway_log, worker_log, is_rejected) in [
        (&empty, &retained, true),
        (&empty, &truncated, true),
        (&truncated, &empty, true),
        (&truncated, &retained, true),
        (&truncated, &truncated, false),
        (&retained, &empty, false),
        (&empty, &unrelated, false),
        (&unrelated, &unrelated_truncated, false),
        (&unrelated_truncated, &unrelated, false),
    ] {
        let mut cluster = start_cluster(worker_log);
        let attempt = cluster.submit_request(create_request(gateway_log));
        assert_eq!(
            cluster.wait_for_outcome(attempt).rejection,
            is_rejected.then_some(RejectionReason::ObsoleteEpoch),
            "{gateway_log:?} at {worker_log:?}"
        );
    }
}

#[test]
fn an_answer_that_outlives_its_deletion_record_stores_nothing() {
    for (salt, is_covered) in [(SCOPE.salt, true), (3, false)] {
        let [empty, retained, truncated] = create_logs(CacheScope { salt, ..SCOPE });
        let mut cluster = start_cluster(&empty);
        let attempt = cluster.submit_request(create_request(&empty));
        cluster.run_until(|cluster| !cluster.get_record(attempt).tokens.is_empty());
        send_log(&mut cluster, SCHEDULER, &retained);
        send_log(&mut cluster, SCHEDULER, &truncated);
        cluster.expect_answer(attempt);
        assert_eq!(count_stored_extents(&mut cluster) == 0, is_covered);
    }
}

#[test]
fn a_prefill_that_outlives_its_deletion_record_returns_to_its_gateway() {
    let [empty, retained, truncated] = create_logs(SCOPE);
    let mut cluster = start_cluster(&empty);
    let attempt = cluster.submit_request(create_request(&empty));
    cluster.run_until(|cluster| cluster.get_record(attempt).has_prefill_started);
    send_log(&mut cluster, SCHEDULER, &retained);
    assert_eq!(cluster.get_record(attempt).abort, None);
    send_log(&mut cluster, SCHEDULER, &truncated);
    assert_eq!(
        cluster.wait_for_outcome(attempt).abort,
        Some(AbortReason::ObsoleteEpoch)
    );

    let mut request = create_request(&truncated);
    (request.owner.epoch, request.log_position) = (0x5eed, None);
    cluster.complete_request(request);
    assert_eq!(count_stored_extents(&mut cluster), 0);
}

#[test]
fn a_worker_caches_nothing_before_it_has_joined_a_cluster() {
    let mut cluster = Cluster::new(Config::default(), 1, 1);
    (0..2).for_each(|worker| reconnect_unverified(&mut cluster, worker));
    cluster.complete_request(Request::new(create_tokens(1, 2000), 0, &[], 1));
    assert_eq!(count_stored_extents(&mut cluster), 0);
    send_log(&mut cluster, SCHEDULER, &DeletionLog::default());
    cluster.complete_request(Request::new(create_tokens(1, 2000), 0, &[], 1));
    assert!(count_stored_extents(&mut cluster) > 0);
}

#[test]
fn a_worker_pulls_from_a_gateway_the_record_that_its_scheduler_lacks() {
    let [empty, retained, _] = create_logs(SCOPE);
    let mut cluster = start_cluster(&empty);
    cluster.complete_request(create_request(&empty));
    send_batch(&mut cluster, GATEWAY, &retained, Vec::new());
    assert!(count_stored_extents(&mut cluster) > 0);
    let pull = (GATEWAY, DeletionMessage::Pull(LogBounds::default()));
    assert!((cluster.nodes.iter()).all(|node| node.deletion_messages.contains(&pull)));
    send_log(&mut cluster, GATEWAY, &retained);
    assert_eq!(count_stored_extents(&mut cluster), 0);
}

/// Offers worker 2 the first run of worker 0. Without `is_salt_recorded`, release 0.3.0 has stored it.
fn offer_first_run(cluster: &mut Cluster, is_salt_recorded: bool) {
    offer_modified_run(cluster, |run| {
        if !is_salt_recorded {
            run.owner = (run.owner).map(|owner| owner.with_salt(CacheScope::AMBIGUOUS_SALT));
        }
    });
}

fn offer_modified_run(cluster: &mut Cluster, modify_run: impl FnOnce(&mut HomeRun)) {
    cluster.run_for(milliseconds(1000));
    let mut run = cluster.nodes[0].worker.get_store().list_home_runs(64)[0].build_run();
    modify_run(&mut run);
    let offer = HandoverMessage::Offer(HandoverOffer {
        source: to_node_id(0),
        offer_id: 0,
        attempt_index: 0,
        requires_room: true,
        run,
        idle_for: milliseconds(0),
    });
    cluster.send_message(SCHEDULER, 2, Message::Handover(offer.into()));
    cluster.run_for(milliseconds(1000));
}

fn has_extents(cluster: &Cluster, worker: usize) -> bool {
    let mut owners = cluster.nodes[worker].worker.get_store().list_owners();
    owners.next().is_some()
}

#[test]
fn a_worker_adopts_no_blocks_before_its_log_is_verified() {
    for is_verified in [true, false] {
        let mut cluster = Cluster::new(Config::default(), 1, 2);
        cluster.complete_request(Request::new(create_tokens(1, 2000), 0, &[], 1));
        if !is_verified {
            reconnect_unverified(&mut cluster, 2);
        }
        offer_first_run(&mut cluster, true);
        assert_eq!(has_extents(&cluster, 2), is_verified);
    }
}

#[test]
fn a_salts_deletion_covers_the_unsalted_blocks_of_release_0_3_0_after_a_handover() {
    let mut log = DeletionLog::default();
    let scope = CacheScope {
        salt: 1,
        ..CacheScope::default()
    };
    log.append(1, scope);
    for (is_salt_recorded, is_deleted_first, is_requested, is_expected) in [
        (false, false, false, false),
        (false, true, false, false),
        (false, false, true, true),
        (true, false, false, true),
    ] {
        let mut cluster = Cluster::new(Config::default(), 1, 2);
        send_log(&mut cluster, SCHEDULER, &DeletionLog::default());
        let create_request =
            |decode_worker| Request::new(create_tokens(1, 2000), 0, &[], decode_worker);
        cluster.complete_request(create_request(1));
        if is_deleted_first {
            send_log(&mut cluster, SCHEDULER, &log);
        }
        offer_first_run(&mut cluster, is_salt_recorded);
        assert_eq!(has_extents(&cluster, 2), !is_deleted_first);
        if is_requested {
            cluster.complete_request(create_request(2));
        }
        send_log(&mut cluster, SCHEDULER, &log);
        cluster.run_for(milliseconds(1000));
        assert_eq!(has_extents(&cluster, 2), is_expected);
    }
}

#[test]
fn only_the_fetch_of_a_request_exempts_a_holders_blocks_of_release_0_3_0() {
    let due_after = Some(milliseconds(100));
    for (has_flow, due_after, is_exempt) in [
        (true, due_after, true),
        (true, None, false),
        (false, due_after, false),
    ] {
        let (mut cluster, mut log) = (
            Cluster::new(Config::default(), 1, 2),
            DeletionLog::default(),
        );
        send_log(&mut cluster, SCHEDULER, &log);
        cluster.complete_request(Request::new(create_tokens(1, 2000), 0, &[], 1));
        offer_first_run(&mut cluster, false);
        let holder = &mut cluster.nodes[2].worker;
        let run = holder.get_store().list_home_runs(24)[0].build_run();
        let opening = FlowOpening {
            flow: FlowId::default(),
            reader: to_node_id(0),
            granted_bytes: 0,
        };
        let request = FetchRequest {
            chain: run.build_chain(),
            blocks: run.get_blocks(),
            due_after,
            flow: has_flow.then(|| opening.into()),
            ..FetchRequest::default()
        };
        let stream = holder.handle_get(cluster.now, request);
        holder.handle_outbound_closed(cluster.now, stream);
        while holder.poll_output().is_some() {}
        log.append(
            1,
            CacheScope {
                salt: 1,
                ..CacheScope::default()
            },
        );
        send_log(&mut cluster, SCHEDULER, &log);
        cluster.run_for(milliseconds(1000));
        assert_eq!(has_extents(&cluster, 2), is_exempt);
    }
}

#[test]
fn a_fetch_gives_a_holders_ownerless_blocks_to_the_requests_owner() {
    // Salt 0 deletes the whole tenant.
    for (is_requested, salt, is_kept) in [(true, 1, true), (true, 0, false), (false, 1, false)] {
        let mut cluster = Cluster::new(Config::default(), 2, 2);
        let mut log = DeletionLog::default();
        send_log(&mut cluster, SCHEDULER, &log);
        cluster.complete_request(Request::new(create_tokens(1, 2000), 0, &[], 3));
        offer_modified_run(&mut cluster, |run| run.owner = None);
        assert!(has_extents(&cluster, 2));
        if is_requested {
            cluster.complete_request(Request::new(create_tokens(1, 2000), 1, &[(0..3, &[2])], 3));
        }
        let tenant = CacheScope::default().tenant;
        log.append(1, CacheScope { tenant, salt });
        send_log(&mut cluster, SCHEDULER, &log);
        cluster.run_for(milliseconds(1000));
        assert_eq!(has_extents(&cluster, 2), is_kept, "{is_requested}, {salt}");
    }
}

#[test]
fn a_worker_stores_a_scoped_put_only_after_it_has_joined_the_scopes_cluster() {
    let mut cluster = Cluster::new(Config::default(), 1, 1);
    let put_value = |cluster: &mut Cluster, cluster_id| {
        let scope = PoolScope {
            salt: SCOPE.salt,
            epoch: 0,
            position: LogPosition {
                cluster: cluster_id,
                ..LogPosition::default()
            },
        };
        let (worker, chain) = (&mut cluster.nodes[0].worker, create_chain(1, 1));
        let put = worker.begin_put(cluster.now, SCOPE, 16).unwrap();
        let blocks = vec![Block::seal(chain[0], vec![1; 16].into())];
        let put = put.with_request_scope(Some(scope));
        worker.handle_put(cluster.now, put, &chain, 0, blocks)
    };
    assert_eq!(put_value(&mut cluster, CLUSTER), Err(PutError::Deleted));
    assert_eq!(count_stored_extents(&mut cluster), 0);
    // Schedulers without a data directory have no log.
    assert_eq!(put_value(&mut cluster, None), Ok(()));
    let mut cluster = start_cluster(&DeletionLog::default());
    assert_eq!(put_value(&mut cluster, CLUSTER), Ok(()));
}

#[test]
fn a_truncation_fails_only_the_puts_in_scopes_that_a_deletion_has_covered() {
    let put_value = |cluster: &mut Cluster, log: &DeletionLog, salt, is_poisoned| {
        let scope = CacheScope { salt, ..SCOPE };
        let view = LogView {
            cluster: CLUSTER,
            log,
        };
        let pool_scope = PoolScope {
            salt,
            epoch: if is_poisoned {
                !log.get_epoch(scope)
            } else {
                log.get_epoch(scope)
            },
            position: view.get_position(),
        };
        let (worker, chain) = (&mut cluster.nodes[0].worker, create_chain(1, 1));
        let put = worker.begin_put(cluster.now, scope, 16).unwrap();
        let blocks = vec![Block::seal(chain[0], vec![1; 16].into())];
        worker
            .handle_put(
                cluster.now,
                put.with_request_scope(Some(pool_scope)),
                &chain,
                0,
                blocks,
            )
            .is_ok()
    };
    for deleted_salt in [0, SCOPE.salt] {
        let [empty, retained, truncated] = create_logs(CacheScope {
            salt: deleted_salt,
            ..SCOPE
        });
        for salt in [SCOPE.salt, CacheScope::UNKNOWN_SALT, NO_POOL_SALT, 3] {
            let is_covered =
                deleted_salt == 0 || [SCOPE.salt, CacheScope::UNKNOWN_SALT].contains(&salt);
            let mut cluster = start_cluster(&retained);
            send_log(&mut cluster, SCHEDULER, &truncated);
            assert_eq!(put_value(&mut cluster, &empty, salt, false), !is_covered);
            assert!(!put_value(&mut cluster, &retained, salt, true));
            assert!(
                put_value(&mut cluster, &retained, salt, false),
                "salt {salt}"
            );
            // This worker has never had the record.
            assert!(!put_value(
                &mut start_cluster(&truncated),
                &empty,
                salt,
                false
            ));
        }
    }
}

#[test]
fn a_large_deletion_fits_the_queue_of_a_control_connection() {
    let [log, deleted_log, _] = create_logs(SCOPE);
    let mut config = Config::default();
    config.hardware.dram_capacity *= 16u64;
    let mut cluster = Cluster::new(config, 1, 1);
    send_log(&mut cluster, SCHEDULER, &log);
    for seed in 0..400_000 {
        let key = BlockKey::from_bits(u128::MAX / 3 + seed);
        let worker = &mut cluster.nodes[0].worker;
        let put = worker.begin_put(cluster.now, SCOPE, 16).unwrap();
        let blocks = vec![Block::seal(key, vec![1; 16].into())];
        (worker.handle_put(cluster.now, put, &[key].into(), 0, blocks)).unwrap();
    }
    cluster.run_for(milliseconds(100));
    cluster.nodes[0].reports.clear();
    send_log(&mut cluster, SCHEDULER, &deleted_log);
    cluster.run_for(milliseconds(100));
    for report in &cluster.nodes[0].reports {
        let mut frame = Vec::new();
        encode_frame(report, &mut frame).unwrap();
        assert!(
            frame.len() <= 16 << 20,
            "a report exceeds the queue limit of a control connection: {} bytes",
            frame.len()
        );
    }
    // The scheduler learns of the removal from an empty snapshot.
    let mut reports = (cluster.nodes[0].reports.iter())
        .skip_while(|report| report.sequence_number > 0)
        .peekable();
    assert!(reports.peek().unwrap().profile.is_some());
    assert!(reports.all(|report| report.events.is_empty() && report.is_snapshot_complete));
}
