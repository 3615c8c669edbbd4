//! Role switches of elastic workers.

use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_protocol::*;

use crate::acquisition::create_reader;
use crate::assert_milliseconds;
use crate::cluster::*;

const STANDBY: usize = 1002;
const NEVER: Duration = Duration::MAX;

fn propose_role(
    cluster: &mut Cluster,
    (scheduler, worker): (usize, usize),
    epoch: u64,
    role: Role,
    migrate_after: Duration,
) {
    let proposal = RoleProposal {
        epoch,
        role,
        migrate_after,
        is_pool_empty: false,
        reason: "test".to_owned(),
    };
    cluster.send_message(scheduler, worker, Message::ProposeRole(Box::new(proposal)));
    cluster.run_for(milliseconds(1));
}

fn propose_refill(cluster: &mut Cluster, worker: usize, epoch: u64, role: Role) {
    let proposal = RoleProposal {
        epoch,
        role,
        migrate_after: NEVER,
        is_pool_empty: true,
        reason: "test".to_owned(),
    };
    cluster.send_message(SCHEDULER, worker, Message::ProposeRole(Box::new(proposal)));
}

fn get_status(cluster: &Cluster, worker: usize) -> &RoleStatus {
    let mut reports = cluster.nodes[worker].reports.iter().rev();
    reports.find_map(|report| report.role.as_deref()).unwrap()
}

#[test]
fn switch_finishes_requests_keeps_blocks_and_takes_the_switch_time() {
    let mut cluster = Cluster::new(Config::default(), 2, 2);
    let running = cluster.submit_request(create_reader(0, &[], 2).with_max_tokens(100));
    cluster.run_for(milliseconds(500));
    propose_role(&mut cluster, (SCHEDULER, 2), 0, Role::Prefill, NEVER);
    let rejected = cluster.submit_request(create_reader(0, &[], 2));
    let rejection = cluster.wait_for_outcome(rejected).rejection;
    assert_eq!(rejection, Some(RejectionReason::Draining));
    cluster.expect_answer(running);
    let emptied_at = cluster.now;

    cluster.run_for(milliseconds(1000));
    assert!(get_status(&cluster, 2).switch.as_ref().unwrap().is_empty);
    assert_eq!(
        cluster
            .complete_request(create_reader(1, &[2], 3))
            .computed_tokens,
        100
    );
    cluster.run_until(|cluster| get_status(cluster, 2).role == Role::Prefill);
    assert_milliseconds(cluster.now - emptied_at, 10_000..10_051);
    assert_eq!(cluster.nodes[2].saved_role, Some(Role::Prefill));
    assert_eq!(
        cluster
            .complete_request(create_reader(2, &[], 3))
            .computed_tokens,
        100
    );
    cluster.expect_idle();
}

#[test]
fn prefill_worker_finishes_its_handoffs_and_then_decodes() {
    let mut cluster = Cluster::new(Config::default(), 2, 1);
    let running = cluster.submit_request(create_reader(0, &[], 2));
    cluster.run_for(milliseconds(10));
    propose_role(
        &mut cluster,
        (SCHEDULER, 0),
        0,
        Role::Decode,
        Duration::ZERO,
    );
    cluster.expect_answer(running);
    cluster.run_until(|cluster| get_status(cluster, 0).role == Role::Decode);
    cluster.complete_request(create_reader(1, &[0], 0));
    cluster.expect_idle();
}

#[test]
fn migration_does_not_abort_a_new_request_during_its_prefill() {
    for is_admission_checked in [true, false] {
        let mut cluster = Cluster::new(Config::default(), 1, 1);
        let mut request = Request::new(create_tokens(2, 600_000), 0, &[], 1);
        request.plan.predicted_first_token_after = Duration::from_secs(8);
        request.plan.is_admission_checked = is_admission_checked;
        let attempt = cluster.submit_request(request);
        cluster.run_for(milliseconds(500));
        propose_role(
            &mut cluster,
            (SCHEDULER, 1),
            0,
            Role::Prefill,
            Duration::ZERO,
        );
        assert_eq!(cluster.wait_for_outcome(attempt).abort, None);
        cluster.expect_answer(attempt);
        cluster.run_until(|cluster| get_status(cluster, 1).role == Role::Prefill);
    }
}

#[test]
fn migration_is_paced_and_leaves_large_sequences_to_finish() {
    let mut cluster = Cluster::new(Config::default(), 1, 1);
    let large = Request::new(create_tokens(2, 300_000), 0, &[], 1).with_max_tokens(500);
    let large = cluster.submit_request(large);
    cluster.run_for(milliseconds(2000));
    let small: Vec<_> = (0..10)
        .map(|_| cluster.submit_request(create_reader(0, &[], 1).with_max_tokens(5000)))
        .collect();
    cluster.run_for(milliseconds(1000));
    propose_role(
        &mut cluster,
        (SCHEDULER, 1),
        0,
        Role::Prefill,
        Duration::ZERO,
    );
    let started_at = cluster.now;
    for attempt in small {
        assert_eq!(
            cluster.wait_for_outcome(attempt).abort,
            Some(AbortReason::Draining)
        );
        let tokens = &cluster.get_record(attempt).tokens;
        assert!(
            !tokens.is_empty()
                && cluster
                    .generate_expected_tokens(attempt)
                    .starts_with(tokens)
        );
    }
    // Each takes 37 ms on the link, of which migrations use half.
    assert_milliseconds(cluster.now - started_at, 600..750);
    cluster.expect_answer(large);
}

#[test]
fn repeated_proposal_can_only_shorten_the_wait_and_keeps_the_epoch() {
    for waits in [[NEVER, milliseconds(500)], [milliseconds(500), NEVER]] {
        let mut cluster = Cluster::new(Config::default(), 1, 1);
        let attempt = cluster.submit_request(create_reader(0, &[], 1).with_max_tokens(5000));
        cluster.run_for(milliseconds(1000));
        let started_at = cluster.now;
        for (epoch, wait) in (0..).zip(waits) {
            propose_role(&mut cluster, (SCHEDULER, 1), epoch, Role::Prefill, wait);
        }
        let abort = cluster.wait_for_outcome(attempt).abort;
        assert_eq!(abort, Some(AbortReason::Draining));
        assert_milliseconds(cluster.now - started_at, 500..600);
        assert_eq!(get_status(&cluster, 1).epoch, 1);
    }
}

#[test]
fn proposal_needs_the_epoch_and_the_minimum_time_in_the_role() {
    let mut cluster = Cluster::new(Config::default(), 1, 0);
    let count_accepted = |cluster: &mut Cluster, epoch, role| {
        propose_role(cluster, (SCHEDULER, 0), epoch, role, NEVER);
        get_status(cluster, 0).epoch
    };
    assert_eq!(count_accepted(&mut cluster, 1, Role::Decode), 0);
    assert_eq!(count_accepted(&mut cluster, 0, Role::Prefill), 0);
    assert_eq!(count_accepted(&mut cluster, 0, Role::Gateway), 0);
    assert_eq!(count_accepted(&mut cluster, 0, Role::Decode), 1);
    assert_eq!(count_accepted(&mut cluster, 1, Role::Decode), 1);
    cluster.run_until(|cluster| get_status(cluster, 0).role == Role::Decode);
    cluster.run_for(cluster.config.worker.min_role_time - milliseconds(10));
    assert_eq!(count_accepted(&mut cluster, 1, Role::Prefill), 1);
    cluster.run_for(milliseconds(10));
    assert_eq!(count_accepted(&mut cluster, 0, Role::Prefill), 1);
    assert_eq!(count_accepted(&mut cluster, 1, Role::Prefill), 2);
}

fn create_cluster_with_standby() -> Cluster {
    let mut cluster = Cluster::new(Config::default(), 1, 0);
    let event = create_connection(STANDBY, Role::Scheduler, Some(1));
    (cluster.nodes[0].worker).handle_network_event(cluster.now, event);
    (cluster.nodes[0].worker).handle_network_event(cluster.now, create_empty_log(STANDBY));
    cluster
}

#[test]
fn standby_is_obeyed_only_while_the_higher_scheduler_is_silent() {
    let mut cluster = create_cluster_with_standby();
    for (silence, expected_epoch) in [(2900, 0), (3100, 1)] {
        cluster.send_message(SCHEDULER, 0, Message::Ping(0));
        cluster.run_for(milliseconds(silence));
        propose_role(&mut cluster, (STANDBY, 0), 0, Role::Decode, NEVER);
        assert_eq!(get_status(&cluster, 0).epoch, expected_epoch);
    }
}

#[test]
fn new_worker_takes_its_first_role_at_once_and_a_fixed_one_takes_none() {
    let mut cluster = Cluster::new(Config::default(), 1, 1);
    cluster.nodes[0] = cluster.create_node(0, Default::default(), Role::Auto, true);
    cluster.nodes[1] = cluster.create_node(1, Default::default(), Role::Decode, false);
    let early = cluster.submit_request(create_reader(0, &[], 1));
    assert!(cluster.wait_for_outcome(early).rejection.is_some());
    for worker in [0, 1] {
        propose_role(&mut cluster, (SCHEDULER, worker), 0, Role::Prefill, NEVER);
    }
    assert_eq!(cluster.nodes[0].saved_role, Some(Role::Prefill));
    cluster.complete_request(create_reader(0, &[], 1));
}

#[test]
fn refill_waits_neither_for_sequences_nor_for_the_minimum_time_in_the_role() {
    let mut cluster = Cluster::new(Config::default(), 1, 1);
    let large = Request::new(create_tokens(2, 300_000), 0, &[], 1).with_max_tokens(3000);
    let large = cluster.submit_request(large);
    cluster.run_for(milliseconds(3000));
    propose_role(&mut cluster, (SCHEDULER, 1), 0, Role::Prefill, NEVER);
    for (epoch, role) in [(1, Role::Prefill), (2, Role::Decode)] {
        let started_at = cluster.now;
        propose_refill(&mut cluster, 1, epoch, role);
        cluster.run_until(|cluster| get_status(cluster, 1).role == role);
        assert_milliseconds(cluster.now - started_at, 9_990..10_200);
    }
    let abort = cluster.wait_for_outcome(large).abort;
    assert_eq!(abort, Some(AbortReason::Draining));
}

#[test]
fn proposal_of_the_present_role_cancels_a_switch_that_is_still_emptying() {
    let mut cluster = Cluster::new(Config::default(), 1, 1);
    let running = cluster.submit_request(create_reader(0, &[], 1).with_max_tokens(500));
    cluster.run_for(milliseconds(500));
    propose_role(&mut cluster, (SCHEDULER, 1), 0, Role::Prefill, NEVER);
    propose_role(&mut cluster, (SCHEDULER, 1), 1, Role::Decode, NEVER);
    assert!(get_status(&cluster, 1).can_take_work());
    cluster.complete_request(create_reader(0, &[], 1));
    cluster.expect_answer(running);
}

#[test]
fn authority_overrides_rank_until_a_ping_is_missed() {
    use RoleAuthority::{Planning, Standby, Unready};
    for (authorities, silence, proposer, expected_epoch) in [
        ([Standby, Planning], 1000, STANDBY, 1),
        ([Standby, Planning], 1000, SCHEDULER, 0),
        ([Planning, Planning], 1000, STANDBY, 0),
        ([Unready, Standby], 1000, SCHEDULER, 0),
        ([Unready, Standby], 1400, SCHEDULER, 1),
    ] {
        let mut cluster = create_cluster_with_standby();
        for (scheduler, authority) in [SCHEDULER, STANDBY].into_iter().zip(authorities) {
            let message = Message::FleetSize {
                min_drain_timeout: Default::default(),
                expected_role_counts: None,
                worker_count: 1,
                gateway_count: 1,
                authority,
            };
            cluster.send_message(scheduler, 0, message);
        }
        cluster.run_for(milliseconds(silence));
        propose_role(&mut cluster, (proposer, 0), 0, Role::Decode, NEVER);
        assert_eq!(
            get_status(&cluster, 0).epoch,
            expected_epoch,
            "{authorities:?}"
        );
    }
}
