//! Faults, and what clients observed around each.

use std::ops::Range;

use kvfleet_protocol::RequestId;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::statistics::{GroupStatistics, LatencyHistogram};
use crate::{AttemptRecord, GroupReport, LatencySummary, RequestRecord};

/// The length of the windows before and after a fault, and the time allowed for recovery.
const RECOVERY_SECONDS: f64 = 10.0;
const MIN_COMPLETED_SHARE: f64 = 0.95;
const MIN_HEALED_GOOD_SHARE: f64 = 0.99;

/// Times are seconds from the start of the run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// For example `pause decode-3`.
    pub description: String,
    /// Taken before the injection.
    pub start: f64,
    /// When the fault was undone and the node could serve again.
    pub end: f64,
    /// The position of the faulty gateway in the client's list. Attempts on it that overlap its
    /// downtime are judged at the client.
    #[serde(default)]
    pub gateway_index: Option<u16>,
    /// `None` if the process could not run from `start` to `end`.
    #[serde(skip)]
    pub downtime: Option<Downtime>,
    /// The requests that a faulty worker ever had. With it, or with `gateway_index`, only the
    /// node's own open requests count as affected; otherwise every open request does.
    #[serde(default)]
    pub request_ids: Option<FxHashSet<RequestId>>,
    /// The node is a prefill worker, so a request leaves it at the first token.
    #[serde(default)]
    pub is_prefill_worker: bool,
}

/// The parts of a fault in which the process could not run.
#[derive(Clone, Debug, PartialEq)]
pub struct Downtime {
    pub stops: Vec<Range<f64>>,
    /// During the fault, the process may close connections that have no request yet.
    pub is_draining: bool,
}

impl Fault {
    /// Returns whether the fault can have kept the gateway from serving `attempt`.
    pub(super) fn exempts_attempt(&self, attempt: &AttemptRecord, ended_at: f64) -> bool {
        let has_overlap = |start, end| start <= ended_at && attempt.started_at <= end;
        self.gateway_index == Some(attempt.gateway_index)
            && has_overlap(self.start, self.end)
            && self.downtime.as_ref().is_none_or(|downtime| {
                let is_unanswered =
                    attempt.request_id.is_none() && attempt.admitted_after.is_none();
                (downtime.is_draining && attempt.started_at >= self.start && is_unanswered)
                    || downtime
                        .stops
                        .iter()
                        .any(|stop| has_overlap(stop.start, stop.end))
            })
    }

    /// `record` was open at `self.start`.
    fn is_affected(&self, record: &RequestRecord) -> bool {
        let mut earlier_attempts = record
            .attempts
            .iter()
            .filter(|attempt| attempt.started_at <= self.start);
        let Some(attempt) = earlier_attempts
            .next_back()
            .filter(|attempt| !attempt.is_refused)
            .filter(|attempt| {
                (attempt.retried_error.as_ref()).is_none_or(|error| error.ended_at > self.start)
            })
        else {
            return false;
        };
        let has_left =
            self.is_prefill_worker && record.first_token_at.is_some_and(|time| time < self.start);
        !has_left
            && self
                .gateway_index
                .is_none_or(|index| index == attempt.gateway_index)
            && (self.request_ids.as_ref())
                .is_none_or(|ids| attempt.request_id.is_some_and(|id| ids.contains(&id)))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FaultReport {
    pub description: String,
    pub start: f64,
    pub end: f64,
    /// Arrivals in the 10 s before the start.
    pub before: GroupReport,
    pub during: GroupReport,
    /// Arrivals in the 10 s after the end.
    pub after: GroupReport,
    /// The requests that were open on the node at the start.
    pub affected: GroupReport,
    /// For each affected request that completed: its longest gap between chunks, or the time
    /// from the fault to its first token if that is longer.
    pub stall: LatencySummary,
    /// The time from `end` to the last retry of a request that arrived during the fault.
    #[serde(default)]
    pub backlog_seconds: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecoveryReport {
    pub faults: Vec<FaultReport>,
    /// Over all scored arrivals.
    pub completed_share: f64,
    /// Arrivals from 10 s after the last fault's end.
    pub healed: GroupReport,
    /// Over all faults.
    pub affected: GroupReport,
    pub stall: LatencySummary,
    /// `stall` of only the requests that had their first token before the fault. The others' includes
    /// the rest of their prefill.
    pub stream_stall: LatencySummary,
}

impl RecoveryReport {
    /// Returns an error that names each missed target: 95% of the offered requests complete, and 99% are
    /// good after healing. A run with no arrival after healing shows no recovery.
    pub fn require_targets(&self) -> anyhow::Result<()> {
        let targets = [
            ("completed", self.completed_share, MIN_COMPLETED_SHARE),
            (
                "from 10 s after healing were good",
                self.healed.good_share,
                MIN_HEALED_GOOD_SHARE,
            ),
        ];
        let mut misses = Vec::new();
        for (name, share, min_share) in targets {
            if share.is_nan() || share < min_share {
                let (percent, min_percent) = (share * 100.0, min_share * 100.0);
                misses.push(format!(
                    "{percent:.2}% of the requests {name}, against a target of {min_percent:.0}%"
                ));
            }
        }
        anyhow::ensure!(misses.is_empty(), misses.join("; "));
        Ok(())
    }
}

#[derive(Default)]
struct AffectedStatistics {
    requests: GroupStatistics,
    stall: LatencyHistogram,
    stream_stall: LatencyHistogram,
}

#[derive(Default)]
struct FaultStatistics {
    before: GroupStatistics,
    during: GroupStatistics,
    after: GroupStatistics,
    backlog_seconds: f64,
    affected: AffectedStatistics,
}

pub(crate) struct FaultTracker {
    /// In order of start.
    faults: Vec<(Fault, FaultStatistics)>,
    max_fault_seconds: f64,
    healed_at: f64,
    healed: GroupStatistics,
    affected: AffectedStatistics,
}

impl FaultTracker {
    pub fn new(mut faults: Vec<Fault>) -> Self {
        faults.sort_by(|first, second| first.start.total_cmp(&second.start));
        Self {
            max_fault_seconds: faults
                .iter()
                .map(|fault| fault.end - fault.start)
                .fold(0.0, f64::max),
            healed_at: faults.iter().map(|fault| fault.end).fold(0.0, f64::max) + RECOVERY_SECONDS,
            faults: faults
                .into_iter()
                .map(|fault| (fault, FaultStatistics::default()))
                .collect(),
            healed: GroupStatistics::default(),
            affected: AffectedStatistics::default(),
        }
    }

    pub fn add_record(&mut self, record: &RequestRecord, is_good: bool) {
        let arrival = record.scheduled_at;
        if arrival >= self.healed_at {
            self.healed.add_record(record, is_good);
        }
        let ended_at = record.outcome.map_or(f64::INFINITY, |_| record.ended_at);
        let earliest_start = arrival - self.max_fault_seconds - RECOVERY_SECONDS;
        let latest_start = ended_at.max(arrival + RECOVERY_SECONDS);
        let first_index = self
            .faults
            .partition_point(|(fault, _)| fault.start < earliest_start);
        for (fault, statistics) in self.faults[first_index..]
            .iter_mut()
            .take_while(|(fault, _)| fault.start <= latest_start)
        {
            if (fault.start - RECOVERY_SECONDS..fault.start).contains(&arrival) {
                statistics.before.add_record(record, is_good);
            } else if (fault.start..fault.end).contains(&arrival) {
                statistics.during.add_record(record, is_good);
                if record.count_retries() > 0 {
                    let seconds = record.get_last_call().get_start() - fault.end;
                    statistics.backlog_seconds = statistics.backlog_seconds.max(seconds);
                }
            } else if (fault.end..fault.end + RECOVERY_SECONDS).contains(&arrival) {
                statistics.after.add_record(record, is_good);
            }
            if (arrival..ended_at).contains(&fault.start) && fault.is_affected(record) {
                for affected in [&mut statistics.affected, &mut self.affected] {
                    affected.requests.add_record(record, is_good);
                    if let Some(first_token_at) =
                        record.first_token_at.filter(|_| record.is_completed())
                    {
                        affected
                            .stall
                            .add_seconds(record.max_gap.max(first_token_at - fault.start));
                        if first_token_at < fault.start {
                            affected.stream_stall.add_seconds(record.max_gap);
                        }
                    }
                }
            }
        }
    }

    pub fn create_report(self, completed_share: f64) -> RecoveryReport {
        let faults = self
            .faults
            .into_iter()
            .map(|(fault, statistics)| FaultReport {
                description: fault.description,
                start: fault.start,
                end: fault.end,
                before: statistics.before.create_report(),
                during: statistics.during.create_report(),
                after: statistics.after.create_report(),
                affected: statistics.affected.requests.create_report(),
                backlog_seconds: statistics.backlog_seconds,
                stall: statistics.affected.stall.create_summary(),
            });
        RecoveryReport {
            faults: faults.collect(),
            completed_share,
            healed: self.healed.create_report(),
            affected: self.affected.requests.create_report(),
            stall: self.affected.stall.create_summary(),
            stream_stall: self.affected.stream_stall.create_summary(),
        }
    }
}
