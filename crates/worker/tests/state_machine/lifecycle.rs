//! Reports and drain.

use kvfleet_config::Config;
use kvfleet_protocol::*;

use crate::acquisition::create_reader;
use crate::assert_milliseconds;
use crate::cluster::*;

#[test]
fn resync_starts_a_stream_that_replays_attempts_and_extents() {
    let mut config = Config::default();
    config.hardware.ssd_capacity = "0B".parse().unwrap();
    let mut cluster = Cluster::new(config, 1, 1);
    let request = create_reader(0, &[], 1).with_max_tokens(500);
    let limits = request.limits;
    let attempt = cluster.submit_request(request);
    cluster.run_for(milliseconds(1000));
    let numbers: Vec<_> = cluster.nodes[1]
        .reports
        .drain(..)
        .map(|report| report.sequence_number)
        .collect();
    assert_eq!(numbers, (0..=20).collect::<Vec<_>>());

    cluster.send_message(SCHEDULER, 1, Message::Ping(77));
    cluster.run_for(milliseconds(3));
    cluster.send_message(SCHEDULER, 1, Message::Resync);
    cluster.run_for(milliseconds(1));
    let report = cluster.nodes[1].reports.last().unwrap();
    assert!(report.sequence_number == 0 && report.profile.is_some() && report.is_snapshot_complete);
    assert_eq!(
        report.echo,
        Some(PingEcho {
            value: 77,
            held_for: milliseconds(3)
        })
    );
    let expected_updates = [
        AttemptUpdate::Reserved {
            tenant: Default::default(),
            attempt,
            prompt_tokens: 51_300,
            limits,
        },
        AttemptUpdate::DecodeStarted {
            attempt,
            at_step: 0,
        },
    ];
    assert_eq!(report.updates, expected_updates);
    assert!(
        matches!(&report.events[..], [ExtentEvent::Stored { fingerprints, .. }] if fingerprints.len() == 100)
    );
}

#[test]
fn start_of_an_unknown_attempt_is_answered_with_an_abort() {
    let mut cluster = Cluster::new(Config::default(), 1, 1);
    cluster.nodes[1].is_paused = true;
    let attempt = cluster.submit_request(create_reader(0, &[], 1));
    cluster.send_message(GATEWAY, 0, Message::Release(attempt));
    cluster.send_message(GATEWAY, 0, Message::Start(attempt, Default::default()));
    let record = cluster.wait_for_outcome(attempt);
    assert_eq!(
        (record.abort, record.has_prefill_started),
        (Some(AbortReason::Expired), false)
    );
}

pub fn get_other_deployment() -> DeploymentId {
    let version = Some("other".to_owned());
    Deployment {
        version,
        ..Deployment::default()
    }
    .get_id()
}

#[test]
fn a_start_for_another_deployment_aborts_the_attempt_before_any_work() {
    let mut cluster = Cluster::new(Config::default(), 1, 1);
    cluster.admitted_deployment = get_other_deployment();
    let attempt = cluster.submit_request(create_reader(0, &[], 1));
    let record = cluster.wait_for_outcome(attempt);
    assert_eq!(
        (record.abort, record.has_prefill_started),
        (Some(AbortReason::WrongDeployment), false)
    );
    cluster.expect_idle();
}

#[test]
fn a_drain_finishes_long_answers_within_the_schedulers_minimum_timeout() {
    let mut cluster = Cluster::new(Config::default(), 1, 1);
    let attempt = cluster.submit_request(create_reader(0, &[], 1).with_max_tokens(1000));
    cluster.run_for(milliseconds(1000));
    let create_message = |timeout| Message::FleetSize {
        min_drain_timeout: milliseconds(timeout),
        expected_role_counts: None,
        worker_count: 2,
        gateway_count: 1,
        authority: RoleAuthority::Standby,
    };
    cluster.send_message(SCHEDULER, 1, create_message(60_000));
    let started_at = cluster.now;
    cluster.nodes[1].worker.start_drain(started_at);
    cluster.run_for(milliseconds(6000));
    // As from a scheduler that has just restarted.
    cluster.send_message(SCHEDULER, 1, create_message(0));
    cluster.expect_answer(attempt);
    cluster.run_until(|cluster| cluster.nodes[1].is_drained);
    assert_milliseconds(cluster.now - started_at, 10_000..13_000);
}

#[test]
fn drain_finishes_short_requests_and_hands_over_long_ones() {
    let mut config = Config::default();
    config.worker.stream_interval = milliseconds(100);
    let mut cluster = Cluster::new(config, 1, 1);
    let short = cluster.submit_request(create_reader(0, &[], 1));
    let long = cluster.submit_request(create_reader(0, &[], 1).with_max_tokens(5000));
    cluster.run_for(milliseconds(10));
    let started_at = cluster.now;
    cluster
        .nodes
        .iter_mut()
        .for_each(|node| node.worker.start_drain(started_at));
    let late = cluster.submit_request(create_reader(0, &[], 1));
    assert_eq!(
        cluster.wait_for_outcome(late).rejection,
        Some(RejectionReason::Draining)
    );
    cluster.expect_answer(short);

    cluster.run_until(|cluster| cluster.nodes.iter().all(|node| node.is_drained));
    assert_milliseconds(cluster.now - started_at, 5000..5051);
    let record = cluster.get_record(long);
    assert_eq!(
        (record.abort, record.finish_reason),
        (Some(AbortReason::Draining), None)
    );
    assert_eq!(
        record.tokens.len() as u64,
        cluster.get_counters(1).output_tokens - 5
    );
    assert!(cluster.nodes[1].reports.last().unwrap().load.is_draining);
    assert_eq!(
        cluster.nodes[0].worker.get_state().store.ssd.block_count,
        100
    );
}

fn drain_after_long_prompts(ssd_write_rate: &str) -> Cluster {
    let mut config = Config::default();
    config.hardware.ssd_write_rate = ssd_write_rate.parse().unwrap();
    let mut cluster = Cluster::new(config, 1, 1);
    for seed in 0..3 {
        cluster.complete_request(Request::new(create_tokens(seed, 51_300), 0, &[], 1));
    }
    let started_at = cluster.now;
    cluster.nodes[0].worker.start_drain(started_at);
    cluster.run_until(|cluster| cluster.nodes[0].is_drained);
    cluster
}

#[test]
fn a_drain_that_times_out_ends_its_writes_and_saves_a_revision_after_them() {
    let cluster = drain_after_long_prompts("200MB");
    let store = cluster.nodes[0].worker.get_store();
    assert!((1..300).contains(&store.get_digest().ssd.block_count));
    assert!(store.is_disk_consistent());
}

#[test]
fn a_drain_of_a_very_slow_drive_ends_in_a_clean_stop() {
    let cluster = drain_after_long_prompts("20MB");
    let store = cluster.nodes[0].worker.get_store();
    assert!(store.is_disk_consistent(), "the next start must scrub");
}

/// Known issue: a write cannot be interrupted, and a drain waits only 2 s for the last one.
#[test]
#[should_panic(expected = "the next start must scrub")]
fn a_drain_of_a_nearly_stalled_drive_ends_in_a_clean_stop() {
    let cluster = drain_after_long_prompts("2MB");
    let store = cluster.nodes[0].worker.get_store();
    assert!(store.is_disk_consistent(), "the next start must scrub");
}

#[test]
fn a_longer_report_interval_loses_no_update() {
    let collect_reports = |interval| {
        let mut cluster = Cluster::new(Config::default(), 1, 1);
        cluster.send_message(SCHEDULER, 1, Message::ReportInterval(interval));
        cluster.submit_request(create_reader(0, &[], 1));
        cluster.run_for(milliseconds(4000));
        std::mem::take(&mut cluster.nodes[1].reports)
    };
    let [frequent, rare] = [0, 200].map(|interval| collect_reports(milliseconds(interval)));
    assert!(frequent.len() >= 80 && rare.len() <= frequent.len() / 4 + 2);
    assert!((rare.iter().zip(0..)).all(|(report, number)| report.sequence_number == number));
    let list_updates = |reports: &[WorkerReport]| {
        let updates = reports.iter().flat_map(|report| report.updates.clone());
        updates.collect::<Vec<_>>()
    };
    assert_eq!(list_updates(&rare), list_updates(&frequent));
    assert_eq!(list_updates(&rare).len(), 3);
}

#[test]
fn a_put_that_outlasts_a_decommission_is_refused() {
    let mut cluster = Cluster::new(Config::default(), 1, 1);
    let key = BlockKey([7; 16]);
    let put = (cluster.nodes[0].worker).begin_put(cluster.now, CacheScope::default(), 16);
    let message = Message::Handover(Box::new(HandoverMessage::Decommission));
    cluster.send_message(SCHEDULER, 0, message);
    cluster.run_for(milliseconds(2000));
    let (chain, blocks) = (
        Chain::from(vec![key]),
        vec![Block::seal(key, vec![1; 16].into())],
    );
    let worker = &mut cluster.nodes[0].worker;
    let result = worker.handle_put(cluster.now, put.unwrap(), &chain, 0, blocks);
    assert_eq!(result, Err(kvfleet_worker::PutError::Draining));
    assert_eq!(worker.get_store().list_owners().count(), 0);
    assert_eq!(worker.get_store().get_reserved_bytes(), 0);
}

#[test]
fn a_new_worker_is_healthy_once_the_gateways_have_connected_or_had_the_time_to() {
    let mut cluster = Cluster::new(Config::default(), 1, 1);
    let list_health = |cluster: &mut Cluster, delay| {
        cluster.run_for(milliseconds(delay));
        [0, 1].map(|index| cluster.nodes[index].worker.check_health(cluster.now))
    };
    assert_eq!(list_health(&mut cluster, 100), [false, false]);
    for (worker, gateway_count) in [(0, 1), (1, 2)] {
        let message = Message::FleetSize {
            min_drain_timeout: Default::default(),
            expected_role_counts: None,
            worker_count: 2,
            gateway_count,
            authority: RoleAuthority::Standby,
        };
        cluster.send_message(SCHEDULER, worker, message);
    }
    assert_eq!(list_health(&mut cluster, 100), [false, false]);
    for worker in [0, 1] {
        cluster.send_message(GATEWAY, worker, Message::DescriptionLoaded);
    }
    assert_eq!(list_health(&mut cluster, 900), [true, false]);
    assert_eq!(list_health(&mut cluster, 1100), [true, true]);
}

#[test]
fn a_matched_stop_string_is_reported_as_an_end_of_sequence() {
    let mut cluster = Cluster::new(Config::default(), 1, 1);
    let attempt = cluster.submit_request(create_reader(0, &[], 1).with_max_tokens(500));
    cluster.run_for(milliseconds(1000));
    cluster.send_message(GATEWAY, 1, Message::StopMatched(attempt));
    cluster.send_message(GATEWAY, 1, Message::Release(attempt));
    cluster.run_for(milliseconds(100));
    let updates = cluster.nodes[1]
        .reports
        .iter()
        .flat_map(|report| &report.updates);
    assert!(matches!(
        updates.last(),
        Some(AttemptUpdate::Ended {
            is_end_of_sequence: true,
            output_tokens: 1..500,
            ..
        })
    ));
    cluster.expect_idle();
}

#[test]
fn a_worker_serves_until_the_schedulers_stop_deferring_its_drain() {
    let mut cluster = Cluster::new(Config::default(), 1, 1);
    for second in 0..20 {
        for worker in [0, 1] {
            cluster.send_message(SCHEDULER, worker, Message::DeferDrain);
            if second == 1 {
                cluster.nodes[worker].worker.start_drain(cluster.now);
            }
        }
        cluster.run_for(milliseconds(1000));
    }
    let load = &cluster.nodes[0].reports.last().unwrap().load;
    assert!(load.is_leaving && !load.is_draining);
    let attempt = cluster.submit_request(create_reader(0, &[], 1).with_max_tokens(200));
    cluster.expect_answer(attempt);
    cluster.run_until(|cluster| cluster.nodes.iter().all(|node| node.is_drained));
}

#[test]
fn a_new_stream_reports_the_expected_role_counts_of_the_last_ready_scheduler() {
    use RoleAuthority::{Standby, Unready};
    let mut cluster = Cluster::new(Config::default(), 1, 1);
    for (authority, expected_role_counts, expected) in [
        (Standby, Some([0, 2]), Some([0, 2])),
        (Unready, None, Some([0, 2])),
        (Standby, None, None),
    ] {
        let message = Message::FleetSize {
            min_drain_timeout: Default::default(),
            expected_role_counts,
            worker_count: 2,
            gateway_count: 1,
            authority,
        };
        for message in [message.clone(), message, Message::Resync] {
            cluster.send_message(SCHEDULER, 0, message);
        }
        cluster.run_for(milliseconds(200));
        let mut reports = cluster.nodes[0].reports.iter();
        let report = reports.rfind(|report| report.sequence_number == 0).unwrap();
        assert_eq!(report.expected_role_counts, expected);
    }
}
