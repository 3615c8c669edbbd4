//! How admission treats requests whose deadlines are shorter than any default.

use serde::{Deserialize, Serialize};

use super::table::Table;
use crate::{RequestRecord, RunPlan};

/// The longest timeout of each group, in seconds.
const GROUP_TIMEOUTS: [f64; 4] = [0.3, 1.0, 3.0, 10.0];
/// A gateway fails a request at least this long before its deadline, so that the error arrives in time.
const DELIVERY_MARGIN_SECONDS: f64 = 0.025;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DeadlineGroup {
    pub max_timeout: f64,
    pub offered: u64,
    /// An idle fleet could generate the tokens that their limits guarantee in time.
    pub feasible: u64,
    pub feasible_admitted: u64,
    pub admitted: u64,
    /// Admitted, but not completed.
    pub missed: u64,
}

/// Adds `record` to its group, if it has a short deadline. `groups` stay sorted.
pub(super) fn add_record(groups: &mut Vec<DeadlineGroup>, record: &RequestRecord, plan: &RunPlan) {
    let Some(max_timeout) = GROUP_TIMEOUTS
        .into_iter()
        .find(|&bound| record.timeout <= bound)
    else {
        return;
    };
    let index = groups.partition_point(|group| group.max_timeout < max_timeout);
    if groups
        .get(index)
        .is_none_or(|group| group.max_timeout > max_timeout)
    {
        groups.insert(
            index,
            DeadlineGroup {
                max_timeout,
                ..Default::default()
            },
        );
    }
    let (group, is_admitted) = (&mut groups[index], record.is_admitted());
    let is_feasible = record.compute_idle_seconds(plan) + DELIVERY_MARGIN_SECONDS <= record.timeout;
    group.offered += 1;
    group.feasible += u64::from(is_feasible);
    group.feasible_admitted += u64::from(is_feasible && is_admitted);
    group.admitted += u64::from(is_admitted);
    group.missed += u64::from(is_admitted && !record.is_completed());
}

pub(super) fn create_deadline_table(groups: &[DeadlineGroup]) -> Table {
    let rows = groups.iter().map(|group| {
        let counts = [
            group.offered,
            group.feasible,
            group.feasible_admitted,
            group.admitted,
            group.missed,
        ];
        [format!("up to {} s", group.max_timeout)]
            .into_iter()
            .chain(counts.map(|count| count.to_string()))
            .collect()
    });
    Table::new(
        "Deadline|offered|feasible when idle|of those admitted|all admitted|missed",
        true,
        rows,
    )
}
