//! The outcomes of first attempts and of retries, and the recovery of new arrivals over time.

use serde::{Deserialize, Serialize};

use super::table::{Table, format_share};
use super::{Report, SecondReport};
use crate::statistics::compute_share;
use crate::{Outcome, RequestRecord};

const MAX_TIMELINE_ROWS: usize = 15;
/// Each row of the timeline covers a multiple of this.
const TIMELINE_STEP_SECONDS: usize = 5;

/// An attempt that the client resumed on another gateway counts once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AttemptCounts {
    pub sent: u64,
    pub completed: u64,
    pub refused: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AttemptReport {
    pub first: AttemptCounts,
    pub retries: AttemptCounts,
    pub mean_per_request: f64,
    pub max_per_request: u32,
}

impl AttemptReport {
    pub(super) fn add_record(&mut self, record: &RequestRecord) {
        for (index, call) in record.list_calls().enumerate() {
            let counts = if index == 0 {
                &mut self.first
            } else {
                &mut self.retries
            };
            counts.sent += 1;
            counts.completed += u64::from(call.outcome == Some(Outcome::Completed));
            counts.refused += u64::from(call.outcome == Some(Outcome::Refused));
        }
        self.mean_per_request = 1.0 + compute_share(self.retries.sent, self.first.sent);
        self.max_per_request = self.max_per_request.max(1 + record.count_retries());
    }

    pub(super) fn create_table(&self) -> Table {
        let rows = [("first", self.first), ("retries", self.retries)].map(|(name, counts)| {
            let AttemptCounts {
                sent,
                completed,
                refused,
            } = counts;
            let cells = [sent, completed, refused, sent - completed - refused];
            [name.to_owned()]
                .into_iter()
                .chain(cells.map(|count| count.to_string()))
                .collect()
        });
        Table::new("Attempts|sent|completed|refused|failed", true, rows)
    }
}

pub(super) fn create_timeline_table(report: &Report) -> Table {
    let start = report.plan.scored_time.start.as_secs() as usize;
    let seconds = report.by_second.get(start..).unwrap_or_default();
    let row_seconds =
        (seconds.len().div_ceil(MAX_TIMELINE_ROWS).max(1)).next_multiple_of(TIMELINE_STEP_SECONDS);
    let rows = seconds
        .chunks(row_seconds)
        .enumerate()
        .map(|(index, window)| {
            let sum_counts = |get: fn(&SecondReport) -> u64| window.iter().map(get).sum::<u64>();
            let (row_start, offered) = (
                start + index * row_seconds,
                sum_counts(|second| second.counts.offered),
            );
            vec![
                format!("{row_start}-{} s", row_start + window.len()),
                offered.to_string(),
                format_share(compute_share(
                    sum_counts(|second| second.counts.good),
                    offered,
                )),
                format!(
                    "{:.2}",
                    1.0 + compute_share(sum_counts(|second| second.counts.retries), offered)
                ),
                sum_counts(|second| second.sent_retries).to_string(),
            ]
        });
    Table::new(
        "Time|new arrivals|good|attempts for each|retries sent",
        true,
        rows,
    )
}
