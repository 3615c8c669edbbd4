//! What a scheduler tells operators and pool clients.

mod common;

use std::time::Duration;

use common::harness::{GATEWAY, Harness, get_node_id};
use common::{create_stored_event, extend_chain};
use kvfleet_protocol::{
    BlockRange, FetchStep, GatewayReport, Message, PoolQuery, RefusalReason, RequestId, Role, Tier,
    TrafficSummary,
};
use kvfleet_scheduler::Scheduler;
use kvfleet_scheduler::status::WorkerCondition;
use kvfleet_scheduler::telemetry::{DecisionResult, PlanState};

fn start_fleet(worker_count: u16) -> Harness {
    let mut harness = Harness::new();
    for port in 1..=worker_count {
        harness.start_worker(port, [Role::Decode, Role::Prefill][usize::from(port % 2)]);
    }
    harness.advance_time(Duration::from_millis(300));
    harness
}

fn create_step(blocks: BlockRange, ports: &[u16]) -> FetchStep {
    FetchStep {
        blocks,
        sources: ports.iter().copied().map(get_node_id).collect(),
    }
}

#[test]
fn recent_decisions_are_explained_and_old_ones_forgotten() {
    let mut harness = start_fleet(2);
    let plan = harness.plan(&extend_chain(&[], 1, 10)).unwrap();
    let admitted = harness.last_attempt;
    harness.receive_message(GATEWAY, Message::PlanAdmitted(admitted));
    let records = harness.scheduler.find_decisions(admitted.request);
    assert!(matches!(
        records[0].result,
        DecisionResult::Placed { state: PlanState::Admitted, decode_worker, .. }
            if decode_worker == plan.decode.worker.to_address()
    ));
    assert!(
        records[0]
            .explanation
            .unwrap()
            .predicted_first_token_seconds
            > 0.0
    );
    assert!(
        harness
            .scheduler
            .find_decisions(RequestId(u64::MAX))
            .is_empty()
    );

    harness.disconnect(1);
    for _ in 0..harness.config.scheduler.decision_history {
        harness.plan(&[]).unwrap_err();
    }
    let records = harness
        .scheduler
        .find_decisions(harness.last_attempt.request);
    assert!(matches!(
        records[0].result,
        DecisionResult::Refused {
            reason: RefusalReason::Unavailable
        }
    ));
    assert!(
        harness
            .scheduler
            .find_decisions(admitted.request)
            .is_empty()
    );
}

#[test]
fn hot_prefixes_are_listed_with_their_replicas_until_demand_ends() {
    let mut harness = start_fleet(4);
    let system_prompt = extend_chain(&[], 1, 2);
    let document = extend_chain(&system_prompt, 2, 98);
    for (port, tier) in [(1, Tier::Dram), (2, Tier::Dram), (2, Tier::Ssd)] {
        harness.send_report(
            port,
            vec![create_stored_event(&document, 0, 0..100, tier, true)],
        );
    }
    harness.send_report(
        3,
        vec![create_stored_event(&document, 0, 0..99, Tier::Dram, true)],
    );
    for content in 0..100 {
        let prefix = [&document[..], &system_prompt, &[], &[]][content % 4];
        let _ = harness.plan(&extend_chain(prefix, content as u64 + 10, 3));
        harness.advance_time(Duration::from_millis(20));
    }
    let prefixes = harness.scheduler.get_status(harness.now).hot_prefixes;
    let figures: Vec<_> = (prefixes.iter())
        .map(|hot| {
            (
                hot.token_count / 512,
                hot.request_ratio,
                hot.dram_replica_count,
                hot.ssd_replica_count,
            )
        })
        .collect();
    assert_eq!(figures, [(2, 0.5, 3, 1), (100, 0.25, 2, 1)]);

    harness.advance_time(Duration::from_secs(11));
    assert_eq!(harness.scheduler.get_status(harness.now).hot_prefixes, []);
}

#[test]
fn summaries_and_counters_become_rates_and_ratios() {
    let mut harness = start_fleet(2);
    let mut summary = TrafficSummary::default();
    summary.record_first_token(Duration::from_millis(300));
    summary.record_completion(2148, 1611, true);
    for index in 0..200 {
        let mut report = GatewayReport::default();
        report
            .outcomes
            .refused_counts
            .insert("gateway_overload".into(), 1000 + 2 * index);
        harness.receive_message(GATEWAY, Message::GatewayReport(report.into()));
        harness.plan_cached_blocks(&extend_chain(&[], 1, 4));
        harness.receive_message(GATEWAY, Message::TrafficSummary(Box::new(summary)));
        let counters = &mut harness.get_worker_mut(1).counters;
        counters.remote_ssd_hit_blocks += 1;
        counters.busy_time += Duration::from_millis(25);
        harness.advance_time(Duration::from_millis(50));
    }
    let status = harness.scheduler.get_status(harness.now);
    let sample = status.history.last().unwrap();
    assert_eq!((sample.good_rate, sample.refused_rate), (20.0, 40.0));
    assert_eq!(sample.good_ratio, Some(1.0 / 3.0));
    assert_eq!(status.refusals[0].total_count, 1398);
    assert_eq!(
        (sample.hit_ratio, sample.ssd_hit_ratio),
        (Some(0.75), Some(512.0 / 2148.0))
    );
    assert!((0.25..0.33).contains(&sample.first_token_p99_seconds.unwrap()));
    assert_eq!(status.workers[0].usage.load_ratio, 0.5);
}

#[test]
fn a_pool_client_gets_the_holders_of_every_range_with_dram_first() {
    let chain = extend_chain(&[], 1, 100);
    let query = PoolQuery::Locate {
        location: Default::default(),
        salt: 0,
        chain: chain.clone().into(),
    };
    assert_eq!(
        Harness::new()
            .scheduler
            .handle_pool_query(Default::default(), &query),
        None
    );
    let mut harness = start_fleet(4);
    for (port, blocks, tier) in [
        (1, 0..40, Tier::Ssd),
        (2, 20..50, Tier::Dram),
        (3, 60..70, Tier::Dram),
    ] {
        harness.send_report(
            port,
            vec![create_stored_event(
                &chain,
                blocks.start,
                blocks,
                tier,
                true,
            )],
        );
    }
    let expected = vec![
        create_step(0..20, &[1]),
        create_step(20..40, &[2, 1]),
        create_step(40..50, &[2]),
        create_step(60..70, &[3]),
    ];
    assert_eq!(
        harness
            .scheduler
            .handle_pool_query(Default::default(), &query),
        Some(expected)
    );
}

#[test]
fn a_put_goes_to_existing_homes_and_spreads_over_available_workers() {
    let chain = extend_chain(&[], 1, 5000);
    let mut harness = start_fleet(6);
    harness.send_report(
        1,
        vec![create_stored_event(&chain, 0, 0..200, Tier::Dram, true)],
    );
    harness.disconnect(5);
    harness.get_worker_mut(6).is_draining = true;
    harness.advance_time(Duration::from_millis(100));
    let query = PoolQuery::Place {
        location: Default::default(),
        chain: chain.into(),
        blocks: 10..5000,
        byte_count: 1,
        scope: None,
    };
    let steps = harness
        .scheduler
        .handle_pool_query(Default::default(), &query)
        .unwrap();
    assert_eq!(
        (steps[0].blocks.start, steps[0].sources[0]),
        (10, get_node_id(1))
    );
    assert!(steps[0].blocks.end >= 200);
    assert!(steps.is_sorted_by(|left, right| left.blocks.end == right.blocks.start));
    assert_eq!(steps.last().unwrap().blocks.end, 5000);
    let workers: std::collections::BTreeSet<_> = steps.iter().map(|step| step.sources[0]).collect();
    assert_eq!(workers, (1..=4).map(get_node_id).collect());
    assert_eq!(
        harness
            .scheduler
            .handle_pool_query(Default::default(), &query),
        Some(steps)
    );
}

#[test]
fn pool_clients_are_served_without_a_role_unless_another_scheduler_reaches_it() {
    let chain = extend_chain(&[], 1, 10);
    let queries = [
        PoolQuery::Locate {
            location: Default::default(),
            salt: 0,
            chain: chain.clone().into(),
        },
        PoolQuery::Place {
            location: Default::default(),
            chain: extend_chain(&[], 2, 10).into(),
            blocks: 0..10,
            byte_count: 1,
            scope: None,
        },
    ];
    for (remaining_port, lost_port) in [(1, 2), (2, 1)] {
        let mut harness = start_fleet(2);
        let event = create_stored_event(&chain, 0, 0..10, Tier::Dram, true);
        harness.send_report(remaining_port, vec![event]);
        harness.disconnect(lost_port);
        for (peer_worker_count, is_served) in [(1, true), (2, false)] {
            harness.get_worker_mut(remaining_port).peer_worker_count = peer_worker_count;
            harness.advance_time(Duration::from_secs(10));
            let scheduler = &mut harness.scheduler;
            assert_eq!(
                scheduler.get_pool_scope(Default::default()).is_some(),
                is_served
            );
            for query in &queries {
                let expected = is_served.then(|| vec![create_step(0..10, &[remaining_port])]);
                assert_eq!(
                    scheduler.handle_pool_query(Default::default(), query),
                    expected
                );
            }
        }
    }
}

#[test]
fn a_slow_ssd_is_shown_until_its_workers_estimate_rises() {
    let mut harness = start_fleet(4);
    for (ssd_read, expected) in [
        (39_000, Some("its SSD reads at 5% of the nominal rate")),
        (781_000, None),
    ] {
        let (egress, ingress) = (5_000_000, 5_000_000);
        harness.get_worker_mut(1).rates = Some(kvfleet_protocol::RateEstimates {
            egress,
            ingress,
            ssd_read,
        });
        harness.advance_time(Duration::from_secs(10));
        let status = harness.scheduler.get_status(harness.now);
        let descriptions = status
            .workers
            .iter()
            .filter_map(|worker| worker.degradation.as_deref());
        assert!(descriptions.eq(expected));
        assert_eq!(
            status.overview.degraded_worker_count,
            u32::from(expected.is_some())
        );
    }
}

#[test]
fn a_failed_engine_is_a_fault_and_a_drain_is_not() {
    use WorkerCondition::{Degraded, Disconnected, Draining, Stopped};
    for (has_engine_failed, expected) in [
        (true, [Degraded, Disconnected]),
        (false, [Draining, Stopped]),
    ] {
        let mut harness = start_fleet(2);
        let worker = harness.get_worker_mut(1);
        (worker.is_draining, worker.has_engine_failed) = (true, has_engine_failed);
        harness.advance_time(Duration::from_millis(100));
        let connected = harness.scheduler.get_status(harness.now);
        let problems = connected.verdict.problems.join(" ");
        assert!(problems.contains("No prefill worker takes requests."));
        assert_eq!(problems.contains("prefill-1"), has_engine_failed);
        harness.disconnect(1);
        let statuses = [connected, harness.scheduler.get_status(harness.now)];
        assert_eq!(statuses.map(|status| status.workers[0].condition), expected);
    }
}

#[test]
fn a_node_that_returns_at_another_address_is_listed_once() {
    for is_old_connection_open in [false, true] {
        let mut harness = start_fleet(2);
        for (old_port, new_port, role) in [(1, 3, Role::Prefill), (GATEWAY, 4, Role::Gateway)] {
            if !is_old_connection_open {
                harness.disconnect(old_port);
            }
            (harness.node_names).insert(new_port, format!("{}-{old_port}", role.as_str()));
            match role {
                Role::Gateway => harness.connect(new_port, role, 1),
                _ => harness.start_worker(new_port, role),
            }
            if is_old_connection_open {
                harness.disconnect(old_port);
            }
        }
        let list_ports = |harness: &Harness| {
            let status = harness.scheduler.get_status(harness.now);
            let workers = status.workers.iter().map(|node| node.address.port());
            let gateways = status.gateways.iter().map(|node| node.address.port());
            std::collections::BTreeSet::from_iter(workers.chain(gateways))
        };
        harness.advance_time(Duration::from_millis(300));
        assert_eq!(list_ports(&harness), [2, 3, 4].into());
        harness.advance_time(2 * harness.config.scheduler.worker_removal_timeout);
        harness.disconnect(3);
        assert_eq!(list_ports(&harness), [2, 3, 4].into());
    }
}

#[test]
fn a_dead_node_stays_listed_while_another_with_its_name_runs_or_restarts() {
    let mut harness = Harness::new();
    harness.node_names = (1..=4).map(|port| (port, "host".to_owned())).collect();
    harness.start_worker(1, Role::Decode);
    harness.connect(3, Role::Gateway, 0);
    harness.start_worker(2, Role::Prefill);
    harness.connect(4, Role::Gateway, 0);
    harness.advance_time(Duration::from_millis(300));
    harness.receive_message(3, Message::GatewayReport(Default::default()));
    harness.disconnect(1);
    harness.disconnect(3);
    for incarnation in 1..=4 {
        harness.advance_time(Duration::from_millis(300));
        let status = harness.scheduler.get_status(harness.now);
        let counts = (status.workers.len(), status.gateways.len());
        assert_eq!(counts, (2, 3), "before restart {incarnation}");
        harness.disconnect(2);
        harness.disconnect(4);
        if incarnation == 2 {
            harness.advance_time(2 * harness.config.scheduler.worker_removal_timeout);
        }
        harness.start_worker(2, Role::Prefill);
        harness.connect(4, Role::Gateway, incarnation);
    }
}

#[test]
fn a_node_that_moves_to_another_address_and_back_is_listed_once() {
    for is_old_connection_open in [false, true] {
        let mut harness = start_fleet(2);
        for (ports, role) in [([1, 3], Role::Prefill), ([GATEWAY, 4], Role::Gateway)] {
            (harness.node_names).insert(ports[1], format!("{}-{}", role.as_str(), ports[0]));
            for (old_port, new_port) in [(ports[0], ports[1]), (ports[1], ports[0])] {
                match role {
                    _ if !is_old_connection_open => harness.disconnect(old_port),
                    Role::Gateway => {}
                    _ => harness.get_worker_mut(old_port).is_paused = true,
                }
                match role {
                    Role::Gateway => harness.connect(new_port, role, 1),
                    _ => harness.start_worker(new_port, role),
                }
                harness.advance_time(Duration::from_millis(300));
            }
            harness.disconnect(ports[1]);
        }
        let removal_timeout = harness.config.scheduler.worker_removal_timeout;
        for duration in [Duration::from_millis(300), 2 * removal_timeout] {
            harness.advance_time(duration);
            let status = harness.scheduler.get_status(harness.now);
            let counts = (status.workers.len(), status.gateways.len());
            assert_eq!(
                counts,
                (2, 1),
                "is_old_connection_open {is_old_connection_open}"
            );
        }
    }
}

#[test]
fn a_dead_worker_stays_listed_if_a_known_worker_takes_its_address() {
    let removal_timeout = Harness::new().config.scheduler.worker_removal_timeout;
    for delay in [Duration::from_millis(300), 2 * removal_timeout] {
        for (name, expected_names) in [
            ("prefill-1", &["decode-2", "prefill-1"][..]),
            ("renamed", &["prefill-1", "renamed"]),
        ] {
            let mut harness = start_fleet(2);
            harness.disconnect(1);
            harness.node_names.insert(2, name.to_owned());
            for _ in 0..2 {
                harness.disconnect(2);
                harness.advance_time(delay);
                harness.start_worker(2, Role::Prefill);
                harness.advance_time(Duration::from_millis(300));
                let workers = harness.scheduler.get_status(harness.now).workers;
                let mut names = Vec::from_iter(workers.iter().map(|worker| &*worker.name));
                names.sort_unstable();
                assert_eq!(names, expected_names, "delay {delay:?}");
            }
        }
    }
}

#[test]
fn a_moved_node_is_listed_once_if_its_last_report_is_read_after_its_new_connection() {
    let mut harness = start_fleet(2);
    harness.get_worker_mut(1).is_paused = true;
    harness.node_names.insert(3, "prefill-1".to_owned());
    harness.node_names.insert(4, format!("gateway-{GATEWAY}"));
    harness.start_worker(3, Role::Prefill);
    harness.connect(4, Role::Gateway, 1);
    harness.advance_time(Duration::from_millis(20));
    harness.send_report(1, Vec::new());
    harness.receive_message(GATEWAY, Message::GatewayReport(Default::default()));
    harness.disconnect(1);
    harness.disconnect(GATEWAY);
    let removal_timeout = harness.config.scheduler.worker_removal_timeout;
    for duration in [Duration::from_millis(300), 2 * removal_timeout] {
        harness.advance_time(duration);
        let status = harness.scheduler.get_status(harness.now);
        assert_eq!((status.workers.len(), status.gateways.len()), (2, 1));
    }
}

#[test]
fn a_worker_that_moves_back_is_listed_once_although_another_took_its_second_address() {
    for does_return in [true, false] {
        let mut harness = start_fleet(2);
        for (old_port, new_port, name, role) in [
            (1, 3, "prefill-1", Role::Prefill),
            (2, 3, "decode-2", Role::Decode),
        ] {
            harness.disconnect(old_port);
            if role == Role::Decode {
                harness.disconnect(new_port);
            }
            harness.node_names.insert(new_port, name.to_owned());
            harness.start_worker(new_port, role);
            harness.advance_time(Duration::from_millis(300));
        }
        if does_return {
            harness.start_worker(1, Role::Prefill);
        }
        harness.advance_time(2 * harness.config.scheduler.worker_removal_timeout);
        let workers = harness.scheduler.get_status(harness.now).workers;
        let mut names = Vec::from_iter(workers.iter().map(|worker| &*worker.name));
        names.sort_unstable();
        assert_eq!(
            names,
            ["decode-2", "prefill-1"],
            "does_return {does_return}"
        );
    }
}

const OTHER_GATEWAY: u16 = GATEWAY + 1;

fn send_gateway_report(
    harness: &mut Harness,
    port: u16,
    active_request_count: u64,
    resumed_count: u64,
) {
    let report = GatewayReport {
        is_ready: true,
        active_request_count,
        resumed_count,
        ..GatewayReport::default()
    };
    harness.receive_message(port, Message::GatewayReport(report.into()));
}

/// `GATEWAY` reports one good request each second.
fn serve_good_requests(harness: &mut Harness, request_count: u32, resumed_count: u64) {
    let mut summary = TrafficSummary::default();
    summary.record_completion(1, 0, true);
    for _ in 0..request_count {
        send_gateway_report(harness, GATEWAY, 0, resumed_count);
        harness.receive_message(GATEWAY, Message::TrafficSummary(summary.into()));
        harness.advance_time(Duration::from_secs(1));
    }
}

#[test]
fn only_the_unresumed_requests_of_a_lost_gateway_count_as_failed() {
    for (resumed_count, is_silent_first) in [(0, false), (6, false), (10, false), (6, true)] {
        let mut harness = start_fleet(2);
        harness.connect(OTHER_GATEWAY, Role::Gateway, 1);
        send_gateway_report(&mut harness, OTHER_GATEWAY, 10, 0);
        serve_good_requests(&mut harness, 3, 0);
        serve_good_requests(&mut harness, 1, resumed_count * u64::from(is_silent_first));
        harness.disconnect(OTHER_GATEWAY);
        serve_good_requests(&mut harness, 8, resumed_count);
        let (status, failed_count) = (
            harness.scheduler.get_status(harness.now),
            10 - resumed_count,
        );
        assert_eq!(
            status.recent_traffic.good_ratio,
            Some(12.0 / (12 + failed_count) as f32)
        );
        assert_eq!(status.gateways[1].outcomes.failed_count, failed_count);
    }
}

#[test]
fn the_requests_of_a_gateway_fail_with_its_process_and_not_with_its_connection() {
    for (incarnation, expected) in [(1, 1.0), (2, 0.5)] {
        let mut harness = start_fleet(2);
        harness.connect(OTHER_GATEWAY, Role::Gateway, 1);
        send_gateway_report(&mut harness, OTHER_GATEWAY, 10, 0);
        harness.disconnect(OTHER_GATEWAY);
        harness.connect(OTHER_GATEWAY, Role::Gateway, incarnation);
        serve_good_requests(&mut harness, 10, 0);
        send_gateway_report(&mut harness, OTHER_GATEWAY, 0, 0);
        let traffic = harness.scheduler.get_status(harness.now).recent_traffic;
        assert_eq!(traffic.good_ratio, Some(expected));
    }
}

#[test]
fn no_target_is_met_during_an_outage_or_while_a_gateway_is_silent() {
    let mut harness = start_fleet(2);
    let check_status = |harness: &Harness, expected_summary: &str, expected_ratio| {
        let status = harness.scheduler.get_status(harness.now);
        assert!(
            status.verdict.summary.starts_with(expected_summary),
            "{:?}",
            status.verdict
        );
        assert_eq!(status.recent_traffic.good_ratio, expected_ratio);
    };
    harness.connect(OTHER_GATEWAY, Role::Gateway, 1);
    send_gateway_report(&mut harness, OTHER_GATEWAY, 10, 0);
    serve_good_requests(&mut harness, 3, 0);
    check_status(&harness, "Good share unknown", None);
    send_gateway_report(&mut harness, OTHER_GATEWAY, 10, 0);
    check_status(&harness, "Meeting the target", Some(1.0));
    harness.disconnect(1);
    check_status(&harness, "Not serving", None);
}

#[test]
fn absent_nodes_stay_listed_across_restarts_until_they_return() {
    let list_absent_nodes = |harness: &Harness| {
        let status = harness.scheduler.get_status(harness.now);
        let workers = (status.workers.iter())
            .filter(|node| node.absent_seconds.is_some())
            .map(|node| format!("{} {:?}", node.name, node.condition));
        let gateways = (status.gateways.iter().skip(1))
            .map(|node| format!("{} {:?}", node.name, node.condition));
        std::collections::BTreeSet::from_iter(workers.chain(gateways))
    };
    let mut harness = start_fleet(5);
    harness.connect(OTHER_GATEWAY, Role::Gateway, 1);
    harness.get_worker_mut(4).is_draining = true;
    harness.advance_time(Duration::from_millis(100));
    // Worker 5 dies together with the scheduler.
    [3, 4, OTHER_GATEWAY]
        .into_iter()
        .for_each(|port| harness.disconnect(port));
    let expected = [
        "prefill-3 Lost",
        "decode-4 Stopped",
        "prefill-5 Lost",
        "gateway-9001 Lost",
    ];
    for restart_index in 0..2 {
        let records = harness.scheduler.list_node_records(harness.now).unwrap();
        harness.disconnect(5);
        harness.disconnect(2 + 10 * restart_index);
        harness.scheduler = Scheduler::new(&harness.config, 2, harness.now, None);
        harness.scheduler.restore_nodes(harness.now, records);
        assert_eq!(harness.scheduler.list_node_records(harness.now), None);
        harness.connect(GATEWAY, Role::Gateway, 0);
        harness.start_worker(1, Role::Prefill);
        let new_port = 12 + 10 * restart_index;
        harness.node_names.insert(new_port, "decode-2".to_owned());
        harness.start_worker(new_port, Role::Decode);
        serve_good_requests(&mut harness, 4, 0);
        assert_eq!(
            list_absent_nodes(&harness),
            expected.map(String::from).into()
        );
        let verdict = harness.scheduler.get_status(harness.now).verdict;
        assert_eq!(verdict.summary, "Meeting the target, with impaired nodes");
    }
    harness.start_worker(3, Role::Prefill);
    assert_eq!(list_absent_nodes(&harness).len(), 3);
}

/// Returns the warnings about lost nodes of a scheduler that was down while the node at `absent_port` left.
fn list_problems_after_restart(absent_port: u16) -> Vec<String> {
    let mut harness = start_fleet(3);
    harness.connect(OTHER_GATEWAY, Role::Gateway, 1);
    send_gateway_report(&mut harness, OTHER_GATEWAY, 0, 0);
    let records = harness.scheduler.list_node_records(harness.now).unwrap();
    harness.disconnect(absent_port);
    harness.scheduler = Scheduler::new(&harness.config, 2, harness.now, None);
    harness.scheduler.restore_nodes(harness.now, records);
    harness.connect(GATEWAY, Role::Gateway, 0);
    for (port, role) in [(1, Role::Prefill), (2, Role::Decode), (3, Role::Prefill)] {
        if port != absent_port {
            harness.start_worker(port, role);
        }
    }
    serve_good_requests(&mut harness, 4, 0);
    let mut problems = harness.scheduler.get_status(harness.now).verdict.problems;
    problems.retain(|problem| problem.contains("(lost)"));
    problems
}

#[test]
fn a_gateway_that_leaves_during_a_schedulers_restart_causes_no_warning() {
    assert_eq!(list_problems_after_restart(OTHER_GATEWAY), [""; 0]);
}

/// An open bug: journal/bugs/review-drained-gateway-listed-as-lost.md. The scheduler is down for the
/// whole drain, so it receives no report of it.
#[test]
#[should_panic(expected = "prefill-3 (lost)")]
fn a_worker_that_drains_during_a_schedulers_restart_causes_no_warning() {
    assert_eq!(list_problems_after_restart(3), [""; 0]);
}

/// An open bug: journal/bugs/review-page-omits-broken-streams.md.
#[test]
#[should_panic(expected = "the open requests have not counted as failed")]
fn the_requests_of_a_gateway_that_is_killed_during_its_drain_count_as_failed() {
    let mut harness = start_fleet(2);
    harness.connect(OTHER_GATEWAY, Role::Gateway, 1);
    let report = GatewayReport {
        is_draining: true,
        active_request_count: 20,
        ..GatewayReport::default()
    };
    harness.receive_message(OTHER_GATEWAY, Message::GatewayReport(report.into()));
    harness.disconnect(OTHER_GATEWAY);
    serve_good_requests(&mut harness, 8, 0);
    let status = harness.scheduler.get_status(harness.now);
    assert_eq!(
        status.gateways[1].outcomes.failed_count, 20,
        "the open requests have not counted as failed"
    );
}
