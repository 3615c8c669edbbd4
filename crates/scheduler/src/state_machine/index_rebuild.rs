//! The time in which most of the fleet returns, and its snapshots are not indexed yet. A plan then
//! computes blocks that are on an SSD. See `journal/restart-of-all-workers.md`.

use std::time::Duration;

use kvfleet_protocol::{PlanRequest, Timestamp};

use crate::workers::WorkerTable;

/// From the first stream of reports after the outage.
const MAX_REBUILD_TIME: Duration = Duration::from_secs(4);
/// The absent workers count as lost once no stream has started for this long.
const STREAM_START_TIMEOUT: Duration = Duration::from_millis(600);
/// The rebuild ends once this percentage of the expected workers is indexed.
const COMPLETE_PERCENT: u32 = 90;
/// A resumption with less time to its deadline never waits.
const MIN_DEFERRED_DEADLINE: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Default)]
pub(super) enum IndexRebuild {
    /// At least half of the known workers are indexed.
    #[default]
    Idle,
    Outage,
    Running {
        started_at: Timestamp,
        last_stream_at: Timestamp,
    },
    /// A fleet that stays below half has no second rebuild, so the wait is bounded.
    Ended,
}

impl IndexRebuild {
    pub fn record_stream_start(&mut self, now: Timestamp) {
        match self {
            Self::Outage => {
                *self = Self::Running {
                    started_at: now,
                    last_stream_at: now,
                }
            }
            Self::Running { last_stream_at, .. } => *last_stream_at = now,
            Self::Idle | Self::Ended => {}
        }
    }

    pub fn handle_tick(&mut self, now: Timestamp, workers: &WorkerTable) {
        let indexed_count = workers.sum_counts(|counts| counts.indexed);
        let known_count = workers.get_count() as u32;
        *self = match *self {
            Self::Running {
                started_at,
                last_stream_at,
            } => {
                let expected_count = match now - last_stream_at < STREAM_START_TIMEOUT {
                    true => known_count,
                    false => workers.sum_counts(|counts| counts.active),
                };
                match indexed_count * 100 >= expected_count * COMPLETE_PERCENT
                    || now - started_at >= MAX_REBUILD_TIME
                {
                    true => Self::Ended,
                    false => *self,
                }
            }
            _ if 2 * indexed_count >= known_count => Self::Idle,
            Self::Idle => Self::Outage,
            state => state,
        };
    }

    pub fn should_defer(&self, request: &PlanRequest) -> bool {
        matches!(self, Self::Running { .. })
            && request.is_resumed()
            && request.deadline_after >= MIN_DEFERRED_DEADLINE
    }
}
