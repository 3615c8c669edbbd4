//! The promises of deletion under seeded faults.

use kvfleet_sim::{PlantedBug, run_deletion_seed};

#[test]
fn seeded_faults_lose_no_deletion() {
    let mut pending_count = 0;
    for seed in 0..270 {
        let result = run_deletion_seed(seed, None);
        pending_count += result
            .unwrap_or_else(|error| panic!("seed {seed}: {error:#}"))
            .pending_count;
    }
    assert!(pending_count > 900, "{pending_count}");
}

#[test]
fn the_checker_detects_an_erasure_that_is_not_executed() {
    let error =
        (0..20).find_map(|seed| run_deletion_seed(seed, Some(PlantedBug::SkipErasure)).err());
    assert!(format!("{:#}", error.unwrap()).contains("has a covered document"));
}

#[test]
fn the_checker_detects_bugs_in_torn_writes_lost_logs_and_requests() {
    for (bug, expected) in [
        (PlantedBug::SkipScrub, "got a 200, but a disk"),
        (PlantedBug::ConfirmRosterEarly, "got a 200, but a disk"),
        (
            PlantedBug::ReportUnconfirmedRoster,
            "the log reports a loss",
        ),
        (
            PlantedBug::RevertDeletions,
            "whose deletion its disk records",
        ),
        (
            PlantedBug::MisattributeRequests,
            "has a block of the covered request",
        ),
        (
            PlantedBug::MisattributeRequests,
            "tokens of a deleted request",
        ),
    ] {
        let mut errors = (0..1000).filter_map(|seed| run_deletion_seed(seed, Some(bug)).err());
        assert!(
            errors.any(|error| format!("{error:#}").contains(expected)),
            "{bug:?}: {expected}"
        );
    }
}

#[test]
fn a_record_on_one_drive_is_recovered_beside_two_drives_of_an_earlier_log() {
    run_deletion_seed(57_008_201, None).unwrap();
}
