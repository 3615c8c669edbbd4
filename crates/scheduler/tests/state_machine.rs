//! The scheduler's state machine, driven with synthetic messages.

mod common;

use std::time::Duration;

use common::harness::{GATEWAY, Harness, REPORT_INTERVAL, get_node_id};
use common::{create_stored_event, extend_chain};
use kvfleet_protocol::{
    AttemptUpdate, BlockKey, ExtentEvent, HandoverMessage, HandoverOffer, HandoverReply,
    HandoverResult, Location, Message, NetworkCommand, NetworkEvent, NodeInfo, Precedence,
    RefusalReason, Role, RoleStatus, Tier, WorkerReport,
};
use kvfleet_scheduler::Scheduler;
use kvfleet_scheduler::index::IndexSize;

const PREFILL: [u16; 2] = [1, 2];
const DECODE: [u16; 2] = [3, 4];

fn start_fleet() -> Harness {
    let mut harness = Harness::new();
    PREFILL
        .iter()
        .for_each(|&port| harness.start_worker(port, Role::Prefill));
    DECODE
        .iter()
        .for_each(|&port| harness.start_worker(port, Role::Decode));
    harness.advance_time(Duration::from_millis(300));
    assert!(harness.get_last_heartbeat().is_index_complete);
    harness
}

fn start_snapshot(harness: &mut Harness, port: u16) {
    harness.get_worker_mut(port).is_snapshot_complete = false;
    harness.restart_stream(port);
}

fn store_chain(chain: &[BlockKey]) -> Vec<ExtentEvent> {
    vec![create_stored_event(
        chain,
        0,
        0..chain.len() as u32,
        Tier::Dram,
        true,
    )]
}

fn store_many_chains(count: u64) -> Vec<ExtentEvent> {
    (0..count)
        .flat_map(|content| store_chain(&extend_chain(&[], content + 100, 2)))
        .collect()
}

#[test]
fn a_scheduler_is_ready_once_both_roles_have_reported_and_joins_have_stopped() {
    let mut harness = Harness::new();
    harness.start_worker(1, Role::Prefill);
    assert_eq!(harness.plan(&[]).unwrap_err(), RefusalReason::Unavailable);
    for port in 2..10 {
        harness.start_worker(port, Role::Decode);
        harness.advance_time(Duration::from_millis(100));
        assert!(!harness.get_last_heartbeat().is_ready);
    }
    harness.advance_time(Duration::from_millis(100));
    assert!(harness.get_last_heartbeat().is_ready);
    assert_eq!(harness.get_last_heartbeat().active_worker_count, 9);
    assert!(harness.plan(&[]).is_ok());

    harness.disconnect(1);
    harness.advance_time(REPORT_INTERVAL);
    assert!(!harness.get_last_heartbeat().is_ready);
}

#[test]
fn failover_does_not_start_with_an_empty_index() {
    let chain = extend_chain(&[], 1, 100);
    let mut harness = Harness::new();
    for (port, role) in [(1, Role::Prefill), (2, Role::Prefill), (3, Role::Decode)] {
        harness.start_worker(port, role);
    }
    harness.get_worker_mut(2).is_snapshot_complete = false;
    harness.restart_stream(2);
    harness.advance_time(Duration::from_secs(5));
    let heartbeat = harness.get_last_heartbeat();
    assert!(heartbeat.is_ready && !heartbeat.is_index_complete);

    harness.get_worker_mut(2).is_snapshot_complete = true;
    harness.send_report(2, store_chain(&chain));
    harness.advance_time(REPORT_INTERVAL);
    assert!(harness.get_last_heartbeat().is_index_complete);
    // This scheduler never planned the chain, like a standby.
    assert_eq!(harness.plan_cached_blocks(&chain), 100);
}

#[test]
fn a_paused_worker_is_noticed_while_its_socket_stays_open() {
    let chain = extend_chain(&[], 1, 100);
    let mut harness = start_fleet();
    harness.send_report(1, store_chain(&chain));
    harness.get_worker_mut(1).is_paused = true;
    harness.advance_time(Duration::from_millis(450));
    assert_eq!(harness.get_last_heartbeat().active_worker_count, 3);
    let plan = harness.plan(&chain).unwrap();
    assert!(
        plan.prefill
            .iter()
            .all(|segment| segment.worker == get_node_id(2))
    );
    assert_eq!(harness.plan_cached_blocks(&chain), 0);

    // Gateways may still reach it, and its extents are valid if it resumes.
    harness.advance_time(Duration::from_secs(10));
    assert_eq!(harness.get_gateway_members().len(), 4);
    harness.get_worker_mut(1).is_paused = false;
    harness.advance_time(2 * REPORT_INTERVAL);
    assert_eq!(harness.plan_cached_blocks(&chain), 100);
}

#[test]
fn a_worker_that_stays_silent_is_removed_with_its_entries() {
    let mut harness = start_fleet();
    harness.send_report(1, store_many_chains(1000));
    harness.get_worker_mut(1).is_paused = true;
    harness.advance_time(Duration::from_secs(31));
    assert!(!harness.get_gateway_members().contains(&get_node_id(1)));
    assert!(
        harness.outputs.iter().any(
            |command| matches!(command, NetworkCommand::Reset(peer) if *peer == get_node_id(1))
        )
    );
    assert_eq!(harness.scheduler.get_overview().index, IndexSize::default());

    harness.disconnect(1);
    harness.start_worker(1, Role::Prefill);
    assert_eq!(harness.get_gateway_members().len(), 4);
}

#[test]
fn a_worker_that_restarts_empty_loses_its_old_entries() {
    let chain = extend_chain(&[], 1, 100);
    let mut harness = start_fleet();
    harness.send_report(1, store_chain(&chain));
    // These are still queued when the worker restarts.
    harness.send_report(1, store_many_chains(1000));
    assert_eq!(harness.plan_cached_blocks(&chain), 100);
    harness.disconnect(1);
    harness.start_worker(1, Role::Prefill);
    assert_eq!(harness.plan_cached_blocks(&chain), 0);
    harness.advance_time(Duration::from_millis(100));
    assert_eq!(harness.scheduler.get_overview().index, IndexSize::default());
    assert_eq!(harness.get_gateway_members().len(), 4);
}

#[test]
fn an_address_can_return_with_another_role() {
    let mut harness = start_fleet();
    harness.disconnect(1);
    harness.start_worker(1, Role::Decode);
    harness.disconnect(3);
    harness.connect(3, Role::Gateway, 1);
    let overview = harness.scheduler.get_overview();
    assert_eq!(
        (
            overview.prefill_workers.active,
            overview.decode_workers.active
        ),
        (1, 2)
    );
    assert_eq!(overview.gateway_count, 2);
    assert!(!harness.get_gateway_members().contains(&get_node_id(3)));
}

#[test]
fn a_sequence_gap_suspends_the_worker_until_its_resync() {
    let [lost, later] = [1, 2].map(|content| extend_chain(&[], content, 100));
    let mut harness = start_fleet();
    harness.send_report(1, store_chain(&lost));
    harness.get_worker_mut(1).sequence_number += 1;
    harness.send_report(1, store_chain(&later));
    harness.advance_time(Duration::from_secs(1));
    let count_resyncs = |harness: &Harness| {
        harness
            .get_messages_to(1)
            .filter(|message| **message == Message::Resync)
            .count()
    };
    assert_eq!(count_resyncs(&harness), 1);
    assert_eq!(harness.get_last_heartbeat().active_worker_count, 3);
    harness.advance_time(Duration::from_millis(1500));
    assert_eq!(count_resyncs(&harness), 2);

    harness.restart_stream(1);
    harness.send_report(1, store_chain(&later));
    assert_eq!(harness.plan_cached_blocks(&lost), 0);
    assert_eq!(harness.plan_cached_blocks(&later), 100);
}

#[test]
fn a_worker_that_every_request_excludes_is_suspended_and_takes_no_part_in_probes() {
    let mut harness = Harness::new();
    for port in 1..=8 {
        harness.start_worker(port, [Role::Prefill, Role::Decode][usize::from(port % 2)]);
    }
    let exclude_worker = |harness: &mut Harness, request_count| {
        for _ in 0..request_count {
            let mut request = harness.create_request(&[]);
            std::sync::Arc::make_mut(&mut request).new_excluded_workers =
                Some([get_node_id(2)].into());
            harness.receive_message(GATEWAY, Message::PlanRequest(request));
            harness.advance_time(Duration::from_millis(100));
        }
    };
    exclude_worker(&mut harness, 25);
    assert_eq!(
        harness.scheduler.get_overview().prefill_workers.suspended,
        1
    );
    harness.outputs.clear();
    (9..15).for_each(|port| harness.start_worker(port, Role::Decode));
    exclude_worker(&mut harness, 25);
    let is_probe = |message: &Message| matches!(message, Message::Probe { .. });
    assert!(harness.get_messages_to(1).any(is_probe));
    assert!(!harness.get_messages_to(2).any(is_probe));
    assert_eq!(harness.scheduler.get_overview().totals.suspension_count, 1);

    let mut request = harness.create_request(&[]);
    std::sync::Arc::make_mut(&mut request).new_excluded_workers = Some([].into());
    harness.plan_request(request).unwrap();
    harness.advance_time(Duration::from_millis(100));
    assert_eq!(harness.scheduler.get_overview().prefill_workers.active, 4);
}

#[test]
fn a_worker_without_a_role_is_in_neither_pool() {
    let mut harness = Harness::new();
    harness.start_worker(1, Role::Prefill);
    harness.start_worker(2, Role::Auto);
    harness.advance_time(Duration::from_millis(500));
    let overview = harness.scheduler.get_overview();
    assert_eq!(
        (overview.is_ready, overview.decode_workers.active),
        (false, 0)
    );
}

#[test]
fn its_own_pause_is_not_the_death_of_every_worker() {
    let mut harness = start_fleet();
    harness.now += Duration::from_secs(120);
    harness.run_due_timeouts();
    assert_eq!(harness.get_last_heartbeat().active_worker_count, 4);
    assert_eq!(harness.scheduler.get_overview().totals.suspension_count, 0);
    assert!(harness.plan(&[]).is_ok());
}

#[test]
fn a_large_snapshot_is_applied_in_slices_and_in_order() {
    let chain = extend_chain(&[], 1, 100);
    let mut harness = start_fleet();
    start_snapshot(&mut harness, 1);
    harness.send_report(1, [store_many_chains(5000), store_chain(&chain)].concat());
    harness.get_worker_mut(1).is_snapshot_complete = true;
    let head = chain[0].to_head_fingerprint();
    harness.send_report(
        1,
        vec![ExtentEvent::Truncated {
            tier: Tier::Dram,
            head,
            block_count: 60,
        }],
    );
    assert!(harness.scheduler.get_overview().queued_event_count > 4500);

    // Another worker's events do not wait for that backlog.
    let other = extend_chain(&[], 2, 100);
    harness.send_report(2, store_chain(&other));
    assert_eq!(harness.plan_cached_blocks(&other), 100);

    harness.run_due_timeouts();
    assert_eq!(harness.scheduler.get_overview().queued_event_count, 0);
    assert_eq!(harness.plan_cached_blocks(&chain), 60);
}

#[test]
fn one_workers_expiry_does_not_scan_the_whole_index_at_once() {
    let mut harness = start_fleet();
    harness.send_report(1, store_many_chains(20_000));
    harness.run_due_timeouts();
    harness.disconnect(1);
    let mut garbage_count = 20_000;
    assert_eq!(
        harness.scheduler.get_overview().index.garbage_count,
        garbage_count
    );
    while garbage_count > 0 {
        harness.now = harness.now.max(harness.scheduler.poll_timeout().unwrap());
        harness.scheduler.handle_timeout(harness.now);
        let remaining_count = harness.scheduler.get_overview().index.garbage_count;
        assert!(garbage_count - remaining_count <= 1000);
        garbage_count = remaining_count;
    }
    assert_eq!(harness.scheduler.get_overview().index, IndexSize::default());
}

#[test]
fn disconnects_do_not_leak_bookings() {
    let mut harness = start_fleet();
    for content in 0..4 {
        harness.plan(&extend_chain(&[], content, 10)).unwrap();
        if content % 2 == 0 {
            harness.receive_message(GATEWAY, Message::PlanAdmitted(harness.last_attempt));
        }
    }
    assert_eq!(harness.scheduler.get_state().booking_count, 4);
    harness.disconnect(GATEWAY);
    harness.disconnect(DECODE[0]);
    harness.advance_time(Duration::from_secs(60));
    assert_eq!(harness.scheduler.get_state().booking_count, 0);
}

#[test]
fn ties_do_not_always_break_the_same_way() {
    let mut harness = start_fleet();
    let mut workers = std::collections::BTreeSet::new();
    for content in 0..40 {
        let plan = harness.plan(&extend_chain(&[], content, 2)).unwrap();
        workers.extend([plan.prefill[0].worker, plan.decode.worker]);
        harness.receive_message(GATEWAY, Message::PlanCancelled(harness.last_attempt));
    }
    assert_eq!(workers.len(), 4);
}

#[test]
fn a_reports_age_is_measured_with_pings() {
    let mut harness = start_fleet();
    harness.get_worker_mut(1).report_delay = Duration::from_millis(300);
    harness.advance_time(Duration::from_secs(3));
    let status = harness.scheduler.get_status(harness.now);
    let ages: Vec<_> = status
        .workers
        .iter()
        .map(|worker| worker.report_age_seconds)
        .collect();
    assert_eq!(ages, [0.3, 0.0, 0.0, 0.0]);
}

#[test]
fn messages_from_the_wrong_role_or_an_unknown_peer_are_ignored() {
    let mut harness = start_fleet();
    harness.outputs.clear();
    let request = harness.create_request(&[]);
    harness.receive_message(1, Message::PlanRequest(request.clone()));
    harness.receive_message(99, Message::PlanRequest(request));
    harness.receive_message(GATEWAY, Message::Report(Box::default()));
    harness.handle_event(NetworkEvent::Disconnected(get_node_id(99)));
    assert!(harness.outputs.is_empty());
    assert_eq!(harness.scheduler.get_state().booking_count, 0);
}

#[test]
fn a_snapshot_gets_credit_only_while_the_workers_backlog_is_empty() {
    let mut harness = start_fleet();
    let count_credits = |harness: &Harness| {
        harness
            .get_messages_to(1)
            .filter(|message| matches!(message, Message::SnapshotCredit(_)))
            .count()
    };
    start_snapshot(&mut harness, 1);
    harness.outputs.clear();
    for _ in 0..5 {
        harness.send_report(1, store_many_chains(500));
    }
    assert_eq!(count_credits(&harness), 1);
    harness.run_due_timeouts();
    harness.send_report(1, Vec::new());
    assert_eq!(count_credits(&harness), 2);
}

#[test]
fn its_own_backlog_delays_suspensions_but_does_not_prevent_them() {
    let mut harness = start_fleet();
    harness.scheduler.set_input_backlogged(true);
    harness.get_worker_mut(1).is_paused = true;
    harness.advance_time(Duration::from_secs(2));
    assert_eq!(harness.get_last_heartbeat().active_worker_count, 4);
    harness.advance_time(Duration::from_secs(2));
    assert_eq!(harness.get_last_heartbeat().active_worker_count, 3);
}

#[test]
fn the_index_becomes_complete_although_every_report_has_many_events() {
    let mut harness = Harness::new();
    for (port, role) in [(1, Role::Prefill), (2, Role::Decode)] {
        harness.start_worker(port, role);
        let worker = harness.get_worker_mut(port);
        (worker.is_paused, worker.is_snapshot_complete) = (true, false);
        harness.restart_stream(port);
        harness.get_worker_mut(port).is_snapshot_complete = true;
    }
    for _ in 0..10 {
        harness.send_report(1, store_many_chains(40));
        harness.send_report(2, store_many_chains(40));
        harness.advance_time(REPORT_INTERVAL);
    }
    assert!(harness.get_last_heartbeat().is_index_complete);
}

#[test]
fn a_large_fleet_reports_less_often_and_least_to_a_standby() {
    let get_interval = |harness: &Harness| {
        let messages = harness.get_messages_to(PREFILL[0]);
        let intervals = messages.filter_map(|message| match message {
            Message::ReportInterval(interval) => Some(interval.as_millis()),
            _ => None,
        });
        intervals.last()
    };
    for added_count in [60, 124] {
        let mut harness = start_fleet();
        harness.advance_time(Duration::from_secs(3));
        assert_eq!(get_interval(&harness), None);
        (2000..2000 + added_count).for_each(|port| harness.start_worker(port, Role::Decode));
        harness.advance_time(Duration::from_secs(2));
        assert_eq!(get_interval(&harness), Some(200));
        for _ in 0..4 {
            harness.plan(&[]).unwrap();
            harness.advance_time(Duration::from_millis(400));
        }
        assert_eq!(get_interval(&harness), Some(100));
    }
}

#[test]
fn the_open_offers_of_a_crashed_or_paused_receiver_are_declined_once() {
    let (source, receiver) = (DECODE[0], DECODE[1]);
    let list_handovers = |harness: &Harness, port| {
        let messages = harness.get_messages_to(port);
        Vec::from_iter(messages.filter_map(|message| match message {
            Message::Handover(handover) => Some((**handover).clone()),
            _ => None,
        }))
    };
    let create_reply = |offer: &HandoverMessage, result| match *offer {
        HandoverMessage::Offer(HandoverOffer {
            source, offer_id, ..
        }) => HandoverMessage::Reply(HandoverReply {
            source,
            offer_id,
            result,
        }),
        _ => panic!("{offer:?} is not an offer"),
    };
    for is_crash in [true, false] {
        let mut harness = start_fleet();
        for offer_id in 0..16 {
            let offer = HandoverMessage::Offer(HandoverOffer {
                source: get_node_id(source),
                offer_id,
                attempt_index: 0,
                requires_room: true,
                run: Default::default(),
                idle_for: Duration::ZERO,
            });
            harness.receive_message(source, Message::Handover(offer.into()));
        }
        let offers = list_handovers(&harness, receiver);
        assert!((2..16).contains(&offers.len()), "{offers:?}");
        let mut expected = vec![create_reply(&offers[0], HandoverResult::Stored)];
        harness.receive_message(receiver, Message::Handover(expected[0].clone().into()));
        harness.advance_time(Duration::from_secs(2));
        assert_eq!(list_handovers(&harness, source), expected);

        let open_offers = offers[1..].iter();
        expected.extend(open_offers.map(|offer| create_reply(offer, HandoverResult::Declined)));
        if is_crash {
            harness.disconnect(receiver);
        } else {
            harness.get_worker_mut(receiver).is_paused = true;
            harness.advance_time(2 * harness.config.scheduler.worker_timeout);
            harness.receive_message(receiver, Message::Handover(expected[1].clone().into()));
        }
        assert_eq!(list_handovers(&harness, source), expected);
    }
}

#[test]
fn a_report_that_changes_the_role_ends_the_attempts_of_the_old_role() {
    let mut harness = start_fleet();
    let port = harness.plan(&[]).unwrap().decode.worker.to_address().port();
    assert_eq!(harness.scheduler.get_state().booking_count, 1);
    let report = WorkerReport {
        sequence_number: harness.get_worker_mut(port).sequence_number,
        is_snapshot_complete: true,
        role: Some(RoleStatus::from_fixed_role(Role::Prefill).into()),
        updates: vec![AttemptUpdate::Ended {
            attempt: harness.last_attempt,
            output_tokens: 0,
            is_end_of_sequence: false,
        }],
        ..WorkerReport::default()
    };
    harness.receive_message(port, Message::Report(report.into()));
    assert_eq!(harness.scheduler.get_state().booking_count, 0);
}

#[test]
fn a_joining_worker_preconnects_only_within_its_domain() {
    let mut harness = Harness::new();
    harness.config.security.certificate_directory = Some("certs".into());
    harness.scheduler = Scheduler::new(&harness.config, 1, harness.now, None);
    for (port, zone, domain) in [(1, "a", "x"), (2, "a", "y"), (3, "b", "x"), (4, "a", "x")] {
        let peer = Box::new(NodeInfo {
            id: get_node_id(port),
            role: Role::Decode,
            name: port.to_string(),
            incarnation: 0,
            location: Location {
                zone: zone.parse().unwrap(),
                domain: domain.parse().unwrap(),
            },
            deployment: Default::default(),
        });
        harness.handle_event(NetworkEvent::Connected {
            peer,
            scheduler_rank: None,
        });
    }
    let expected = Message::Preconnect {
        workers: vec![get_node_id(1)],
    };
    assert!(
        harness
            .get_messages_to(4)
            .any(|message| *message == expected)
    );
}

#[test]
fn only_first_attempts_count_as_demand_for_the_wear_budget() {
    let has_demand = |precedence| {
        let mut harness = Harness::new();
        harness.config.hardware.ssd_drive_writes_per_day = Some(3.0);
        harness.scheduler = Scheduler::new(&harness.config, 1, harness.now, None);
        harness.connect(GATEWAY, Role::Gateway, 0);
        harness.start_worker(PREFILL[0], Role::Prefill);
        harness.start_worker(DECODE[0], Role::Decode);
        harness.advance_time(Duration::from_millis(300));
        let mut request = harness.create_request(&extend_chain(&[], 1, 20));
        let fields = std::sync::Arc::make_mut(&mut request);
        (fields.precedence, fields.attempt.number) = (precedence, 1);
        harness.last_attempt.number = 1;
        harness.plan_request(request).unwrap();
        harness.advance_time(Duration::from_secs(2));
        (harness.get_messages_to(PREFILL[0]))
            .any(|message| matches!(message, Message::FleetDemand(_)))
    };
    assert!(has_demand(Precedence::FirstAttempt));
    assert!(!has_demand(Precedence::Retry));
}

#[test]
fn gateways_learn_that_no_decode_worker_shares_prefixes() {
    let mut harness = Harness::new();
    harness.start_worker(1, Role::Prefill);
    harness.start_worker(2, Role::Decode);
    harness.start_worker(3, Role::Decode);
    for (port, expected) in [(2, false), (3, true)] {
        harness.get_worker_mut(port).lacks_prefix_sharing = true;
        harness.restart_stream(port);
        harness.advance_time(Duration::from_secs(1));
        let values = (harness.get_messages_to(GATEWAY)).filter_map(|message| match message {
            Message::Deployments(states) => Some(states.first()?.lacks_prefix_sharing),
            _ => None,
        });
        assert_eq!(values.last(), Some(expected));
    }
}

#[test]
fn a_plan_counts_the_cached_blocks_that_are_in_flight() {
    let mut harness = Harness::new();
    harness.start_worker(1, Role::Prefill);
    harness.start_worker(2, Role::Decode);
    harness.advance_time(Duration::from_secs(1));
    let chain = extend_chain(&[], 1, 8);
    for expected in [0, 8] {
        let plan = harness.plan(&chain).unwrap();
        let in_flight_blocks = plan.in_flight_blocks.map_or(0, u32::from);
        assert_eq!([plan.cached_blocks, in_flight_blocks], [expected; 2]);
    }
}

#[test]
fn stored_blocks_that_come_from_a_booking_are_not_in_flight() {
    let mut harness = Harness::new();
    harness.start_worker(1, Role::Prefill);
    harness.start_worker(2, Role::Decode);
    let chain = extend_chain(&[], 1, 64);
    let event = create_stored_event(&chain, 0, 0..64, Tier::Ssd, true);
    harness.send_report(2, vec![event]);
    harness.advance_time(Duration::from_secs(1));
    for _ in 0..4 {
        let plan = harness.plan(&chain).unwrap();
        assert!(plan.cached_blocks > 0);
        assert_eq!(plan.in_flight_blocks, None);
    }
}
