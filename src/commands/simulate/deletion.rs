//! `kvfleet simulate --deletion-seeds`.

use std::ops::Range;

use anyhow::ensure;
use kvfleet_sim::{DeletionCounts, run_deletion_seed};
use rayon::prelude::*;

use super::run_without_node_logs;

pub(super) fn check_deletion_seeds(seeds: Range<u64>) -> anyhow::Result<()> {
    let seed_count = seeds.end - seeds.start;
    let check_seed = |seed| {
        let result = run_without_node_logs(|| run_deletion_seed(seed, None));
        result
            .inspect_err(|error| println!("seed {seed}: {error:#}"))
            .ok()
    };
    let passed: Vec<_> = seeds.into_par_iter().filter_map(check_seed).collect();
    let sum_counts =
        |get_count: fn(&DeletionCounts) -> u64| passed.iter().map(get_count).sum::<u64>();
    println!(
        "{} of {seed_count} seeds passed, with {} faults, {} complete and {} pending deletions, {} deleted documents and {} completed requests",
        passed.len(),
        sum_counts(|counts| counts.fault_count),
        sum_counts(|counts| counts.complete_count),
        sum_counts(|counts| counts.pending_count),
        sum_counts(|counts| counts.document_count),
        sum_counts(|counts| counts.completed_request_count),
    );
    ensure!(
        passed.len() as u64 == seed_count,
        "some seeds failed; RUST_LOG=kvfleet_sim=debug prints a seed's faults"
    );
    Ok(())
}
