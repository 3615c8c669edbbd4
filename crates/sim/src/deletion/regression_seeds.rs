//! Seeds that once failed, with the action weights under which they failed.

use super::faults::{Action, WeightedActions};
use super::run_seed_with_actions;

/// The weights of release 0.4.0. Any change, even of their order, makes the seeds draw other faults.
const FROZEN_ACTIONS: WeightedActions = &[
    (Action::Kill, 30),
    (Action::KillAll, 8),
    (Action::Pause, 15),
    (Action::Partition, 15),
    (Action::Disconnect, 25),
    (Action::CopyDisks, 25),
    (Action::OldDisk, 30),
    (Action::EmptyDisk, 15),
    (Action::Decommission, 10),
    (Action::ChangeSchedulers, 25),
    (Action::LoseLog, 2),
    (Action::RestoreLog, 4),
    (Action::TearWrite, 20),
    (Action::FillVolume, 10),
];

fn check_seed(seed: u64) {
    if let Err(error) = run_seed_with_actions(seed, None, FROZEN_ACTIONS, 1) {
        panic!("seed {seed}: {error:#}");
    }
}

#[test]
fn restored_schedulers_pull_from_a_gateway_that_restarted_with_the_cluster() {
    check_seed(3_109_169);
    check_seed(3_109_870);
}

#[test]
fn the_simulated_operator_declares_no_intact_log_lost() {
    check_seed(3_119_887);
}

#[test]
fn a_crash_during_the_creation_of_the_log_is_no_sign_of_a_loss() {
    check_seed(2_107_189);
}

#[test]
fn a_fleet_on_a_network_with_high_jitter_serves_again_after_faults() {
    check_seed(912_273);
}

#[test]
fn probes_do_not_starve_requests_on_a_network_with_high_jitter() {
    check_seed(913_615);
}
