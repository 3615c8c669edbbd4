//! Measured health: which workers their peers cannot use.
//!
//! Readers report every fetch. A slow or failed one counts against both of its ends, and a worker
//! is degraded only if it stands out from the others, so a fault that affects all of them degrades
//! none. The worst outlier goes first, and then explains the bad fetches of its peers. A degraded
//! worker returns when probes show that it has recovered (journal/peer-health.md).

mod evidence;
mod outliers;
mod reachability;
mod slow_devices;
mod stalls;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kvfleet_protocol::{FetchSample, Timestamp};
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::WorkerIndex;
use crate::topology::{AreaIndex, LocationIndex};
use crate::workers::{Severity, WorkerMap, WorkerTable};
pub(crate) use evidence::FetchEnd;
use evidence::{
    BadFetch, Evidence, FetchOutcome, MAX_SLOT_COUNT, SLOT_DURATION, Slot, Summary, to_slot,
};
use outliers::{Baseline, FleetEvidence, SHORT_WINDOW_SLOTS, Suspect, assess_worker};
pub(crate) use reachability::{ExcludedWorkers, GatewayExclusions, Reachability};
pub(crate) use slow_devices::SharedLinkEstimate;
use slow_devices::{Device, SlowDevices};
use stalls::StallLog;

/// A fetch is slow from this network delay plus a multiple of the median delay. It is below TCP's
/// least retransmission timeout, and above a host's usual scheduling stalls.
const MIN_SLOW_DELAY: Duration = Duration::from_millis(120);
/// A fetch is marginal from this network delay plus the multiple of the median. A probe on an idle
/// link with this delay would queue under real load.
const MIN_MARGINAL_DELAY: Duration = Duration::from_millis(40);
/// A degraded worker does not return while more than this share of its fetches are marginal.
const MAX_RECOVERY_MARGINAL_SHARE: f64 = 0.3;
/// A device or a fetch is slow only beyond this multiple of the typical time. Both limits of a fetch's delay
/// add it, so that a fleet with long round trips has no slow fetches.
pub(crate) const SLOW_FACTOR: f64 = 2.0;
/// The step of the running estimate of the median delay, in seconds for each fetch.
const MEDIAN_STEP_SECONDS: f64 = 1e-4;
/// The largest share of a role's workers that may be degraded. Beyond it, the fault is the fleet's.
const MAX_DEGRADED_SHARE: f64 = 0.5;
/// Intermittent faults, stalls or one gateway's exclusions are not the workers' own if they affect more than
/// this share of them.
const COMMON_CAUSE_SHARE: f64 = 0.25;
/// A worker whose slow fetches carry this multiple of the mean throughput is busy, not degraded.
const MIN_BUSY_THROUGHPUT_FACTOR: u64 = 2;
/// Probes raise the fetches of a suspect or degraded worker to this many a second at each end.
const PROBED_FETCHES_PER_SECOND: u64 = 10;
/// A degraded worker is not probed for this many slots after a bad fetch, so that probes do not
/// keep a slow link saturated.
const PROBE_PAUSE_SLOTS: u64 = 5;
/// The slots between two probes of a degraded worker's handoff with another one.
const FALLBACK_PROBE_SLOTS: u64 = 5;
/// A degraded worker returns after this many slots in which its fetches were like the others'.
const RECOVERY_SLOTS: u64 = 40;
/// The fetches at each end that a recovery needs. With 5% loss, one is almost surely bad.
const MIN_RECOVERY_FETCHES: u64 = 30;
/// An intermittent fault has become worse if this many fetches in a second, and half of all, are bad.
const MIN_ESCALATION_BAD_FETCHES: u64 = 8;
/// The most probes of a joining worker that no peer has fetched from. They suffice for a verdict.
const MAX_JOIN_PROBES: u32 = 20;
/// The random draws for a probe's healthy peer. If all miss, every worker is examined.
const MAX_PEER_DRAWS: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum HealthAction {
    LogDegradation(WorkerIndex),
    LogRecovery(WorkerIndex),
    /// Fetches to and from `area` have begun or ceased to fail.
    SetAreaCut {
        area: AreaIndex,
        is_cut: bool,
    },
    Probe {
        reader: WorkerIndex,
        source: WorkerIndex,
    },
    ProbeLink {
        reader: WorkerIndex,
        source: WorkerIndex,
    },
    /// Measures the shared links between the two, of which one is estimated at `bytes_per_second`.
    ProbePath {
        reader: WorkerIndex,
        source: WorkerIndex,
        bytes_per_second: u64,
    },
    ProbeEngine(WorkerIndex),
}

pub(crate) struct HealthMonitor {
    evidence: WorkerMap<Evidence>,
    stalls: StallLog,
    fleet: FleetEvidence,
    pub reachability: Reachability,
    pub slow_devices: SlowDevices,
    /// The suspects of the last evaluation, and the workers with a bad fetch since. Only these can
    /// be outliers.
    suspects: BTreeSet<WorkerIndex>,
    /// The ends of the slow fetches between domains since the last evaluation. A shared link may be
    /// the cause, so only probes within their domains count against them.
    remote_suspects: BTreeSet<WorkerIndex>,
    /// The workers that no peer has fetched from, with the probes that remain for each.
    joining_workers: BTreeMap<WorkerIndex, u32>,
    median_delay_seconds: f64,
    /// That of the current or last evaluation.
    slot: Slot,
    random: Xoshiro256PlusPlus,
    actions: Vec<HealthAction>,
}

impl HealthMonitor {
    pub fn new(seed: u64) -> Self {
        Self {
            evidence: WorkerMap::default(),
            stalls: StallLog::default(),
            fleet: FleetEvidence::default(),
            reachability: Reachability::default(),
            slow_devices: SlowDevices::default(),
            suspects: BTreeSet::new(),
            remote_suspects: BTreeSet::new(),
            joining_workers: BTreeMap::new(),
            median_delay_seconds: 0.0,
            slot: 0,
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            actions: Vec::new(),
        }
    }

    /// Call it at the start of each stream of reports. A known worker keeps its evidence.
    pub fn add_worker(&mut self, worker: WorkerIndex) {
        if self.evidence.get(worker).is_none() {
            self.evidence.insert(worker, Evidence::default());
            self.joining_workers.insert(worker, MAX_JOIN_PROBES);
        }
    }

    pub fn remove_worker(&mut self, worker: WorkerIndex) {
        self.evidence.remove(worker);
        self.stalls.remove_worker(worker);
        self.slow_devices.remove_worker(worker);
        self.joining_workers.remove(&worker);
        self.suspects.remove(&worker);
        self.remote_suspects.remove(&worker);
        self.reachability.remove_worker(worker);
    }

    /// Call it when `worker` is suspended because it has stopped reporting.
    pub fn record_silence(&mut self, now: Timestamp, worker: WorkerIndex) {
        self.stalls.record_suspension(to_slot(now), worker);
    }

    pub fn prefetch_worker(&self, worker: WorkerIndex) {
        self.evidence.prefetch_record(worker);
    }

    /// A fetch says nothing about one of its ends while the other is degraded or suspended.
    pub fn record_fetch(
        &mut self,
        now: Timestamp,
        reader: WorkerIndex,
        sample: &FetchSample,
        workers: &WorkerTable,
    ) {
        let (slot, Some(source)) = (to_slot(now), workers.find_index(sample.source)) else {
            return;
        };
        let (outcome, byte_count) = (self.classify_fetch(sample), u64::from(sample.byte_count));
        (self.reachability).record_fetch(slot, [source, reader], outcome, workers);
        if sample.is_failed
            && self
                .reachability
                .has_failing_link([source, reader], workers)
        {
            return;
        }
        if workers[source].location != workers[reader].location
            && matches!(outcome, FetchOutcome::Slow | FetchOutcome::Marginal)
        {
            let ends = [source, reader].into_iter();
            (self.remote_suspects)
                .extend(ends.filter(|&end| outcome.is_bad() && workers.is_healthy(end)));
            return;
        }
        for (worker, peer, end) in [
            (source, reader, FetchEnd::Source),
            (reader, source, FetchEnd::Reader),
        ] {
            if !workers[peer].is_healthy() || !workers[worker].is_active() {
                continue;
            }
            self.evidence[worker].record_fetch(slot, end, outcome, byte_count);
            let (is_healthy, is_failed) = (workers[worker].is_healthy(), sample.is_failed);
            if is_healthy {
                (self.fleet.totals).record_fetch(slot, end, outcome, byte_count);
            }
            if outcome.is_bad() {
                let is_first = self.evidence[worker].record_bad_fetch(BadFetch {
                    slot,
                    peer,
                    end,
                    is_failed,
                });
                (self.fleet.bad_fetches).extend(is_healthy.then_some((
                    slot,
                    [worker, peer],
                    is_first,
                )));
                self.suspects.insert(worker);
            }
            if end == FetchEnd::Source && !is_failed {
                self.joining_workers.remove(&worker);
            }
        }
    }

    /// Call it more often than [`SLOT_DURATION`].
    pub fn handle_tick(&mut self, now: Timestamp, workers: &mut WorkerTable) -> Vec<HealthAction> {
        if std::mem::replace(&mut self.slot, to_slot(now)) == self.slot {
            return Vec::new();
        }
        self.stalls.update_stalls(self.slot, workers);
        let candidates = std::mem::take(&mut self.suspects);
        self.degrade_outliers(Severity::Unusable, &candidates, workers);
        let baseline = self.degrade_outliers(Severity::Intermittent, &candidates, workers);
        let mut probed = self.review_degraded_workers(now, &baseline, workers);
        self.reachability.start_slot(self.slot, workers);
        for (worker, _) in workers.iter_degraded() {
            if (self.slot + u64::from(worker)).is_multiple_of(FALLBACK_PROBE_SLOTS)
                && self
                    .summarize_worker(worker, RECOVERY_SLOTS, workers)
                    .failed_count
                    > 0
            {
                let probe =
                    (self.reachability).select_fallback_probe(worker, workers, &mut self.random);
                self.actions.extend(probe);
            }
        }
        probed.extend(&self.suspects);
        probed.append(&mut self.remote_suspects);
        self.probe_workers(&probed, workers);
        let probe = self.select_speed_probe(now, workers);
        self.actions.extend(probe);
        (self.reachability).evaluate_boundaries(workers, &mut self.random, &mut self.actions);
        std::mem::take(&mut self.actions)
    }

    fn select_speed_probe(
        &mut self,
        now: Timestamp,
        workers: &WorkerTable,
    ) -> Option<HealthAction> {
        match self.slow_devices.take_due_probe(now)? {
            (Device::Engine(worker), _) => {
                (workers.is_healthy(worker)).then_some(HealthAction::ProbeEngine(worker))
            }
            // The peer is in its domain, so that no shared link limits the probe or carries it.
            (Device::Link(worker, end), _) => {
                let location = workers
                    .is_healthy(worker)
                    .then(|| workers[worker].location)?;
                let peer = draw_worker(workers, &mut self.random, |other| {
                    other != worker
                        && workers.is_healthy(other)
                        && workers[other].location == location
                })?;
                let (source, reader) = order_ends(worker, end, peer);
                Some(HealthAction::ProbeLink { reader, source })
            }
            (Device::SharedLink(area, end), rate) => {
                let members = (workers.iter_area(area)).filter(|&other| workers.is_healthy(other));
                let worker = members.choose(&mut self.random)?;
                let is_outside = |other| {
                    workers.is_healthy(other)
                        && !workers[other].location.get_areas().contains(&area)
                };
                // A zone's link would hide the rate of an uplink.
                let peer = (workers.iter_area(workers[worker].location.zone))
                    .filter(|&other| is_outside(other))
                    .choose(&mut self.random)
                    .or_else(|| draw_worker(workers, &mut self.random, is_outside))?;
                let (source, reader) = order_ends(worker, end, peer);
                Some(HealthAction::ProbePath {
                    reader,
                    source,
                    bytes_per_second: rate as u64,
                })
            }
        }
    }

    fn classify_fetch(&mut self, sample: &FetchSample) -> FetchOutcome {
        if sample.is_failed {
            return FetchOutcome::Failed;
        }
        let (delay, median) = (
            sample.get_network_delay().as_secs_f64(),
            &mut self.median_delay_seconds,
        );
        *median += MEDIAN_STEP_SECONDS.copysign(delay - *median);
        match delay - SLOW_FACTOR * *median {
            excess if excess >= MIN_SLOW_DELAY.as_secs_f64() => FetchOutcome::Slow,
            excess if excess >= MIN_MARGINAL_DELAY.as_secs_f64() => FetchOutcome::Marginal,
            _ => FetchOutcome::Normal,
        }
    }

    fn summarize_worker(
        &self,
        worker: WorkerIndex,
        slot_count: u64,
        workers: &WorkerTable,
    ) -> Summary {
        self.evidence[worker].summarize(self.slot, slot_count, |bad| {
            !workers.is_healthy(bad.peer)
                || self.stalls.explains_fetch(bad.slot, [worker, bad.peer])
        })
    }

    /// Degrades the outliers of one window, and keeps the other suspects for the next evaluation.
    fn degrade_outliers(
        &mut self,
        severity: Severity,
        candidates: &BTreeSet<WorkerIndex>,
        workers: &mut WorkerTable,
    ) -> Baseline {
        let baseline = (self.fleet).compute_baseline(self.slot, severity, workers, &self.stalls);
        let assess = |monitor: &Self, worker, workers: &WorkerTable| {
            let summary = monitor.summarize_worker(worker, severity.get_window_slots(), workers);
            assess_worker(severity, worker, summary, &baseline)
        };
        let healthy = candidates
            .iter()
            .filter(|&&worker| workers.is_healthy(worker));
        let mut suspects =
            Vec::from_iter(healthy.filter_map(|&worker| assess(self, worker, workers)));
        suspects.sort_by(|left, right| right.score.total_cmp(&left.score));
        for Suspect { worker, .. } in suspects {
            // The outliers before it may explain its bad fetches.
            if let Some(suspect) = assess(self, worker, workers) {
                if suspect.is_outlier {
                    self.handle_outlier(severity, &suspect, &baseline, workers);
                } else {
                    self.suspects.insert(worker);
                }
            }
        }
        baseline
    }

    fn handle_outlier(
        &mut self,
        severity: Severity,
        suspect: &Suspect,
        baseline: &Baseline,
        workers: &mut WorkerTable,
    ) {
        let (worker, summary) = (suspect.worker, &suspect.summary);
        if severity == Severity::Unusable && 2 * summary.failed_count < summary.get_bad_count() {
            let end = summary.get_worse_end();
            let byte_count = summary.byte_counts[end as usize];
            if byte_count > MIN_BUSY_THROUGHPUT_FACTOR * baseline.get_mean_byte_count() {
                self.evidence[worker] = Evidence::default();
                return;
            }
        }
        let counts = workers.get_role_counts(workers[worker].deployment, workers[worker].role);
        let max_share = match severity {
            Severity::Intermittent => COMMON_CAUSE_SHARE,
            Severity::Unusable => MAX_DEGRADED_SHARE,
        };
        if f64::from(counts.active - counts.healthy + 1) <= max_share * f64::from(counts.active) {
            workers.degrade_worker(
                worker,
                severity,
                describe_evidence(severity, summary, baseline),
            );
            self.actions.push(HealthAction::LogDegradation(worker));
        }
    }

    /// Restores the workers that have recovered, and returns those that are due a probe.
    fn review_degraded_workers(
        &mut self,
        now: Timestamp,
        baseline: &Baseline,
        workers: &mut WorkerTable,
    ) -> BTreeSet<WorkerIndex> {
        let mut probed = BTreeSet::new();
        let degraded = workers
            .iter_degraded()
            .filter(|&(worker, _)| workers[worker].is_active());
        for (worker, severity) in Vec::from_iter(degraded) {
            let summarize = |slot_count| self.summarize_worker(worker, slot_count, workers);
            let (recovery, recent) = (summarize(RECOVERY_SLOTS), summarize(SHORT_WINDOW_SLOTS));
            let fetch_count = recovery.get_fetch_count() as f64;
            let has_recovered = recovery.get_bad_count() as f64
                <= 2.0 * baseline.get_bad_ratio() * fetch_count
                && recovery.marginal_count as f64 <= MAX_RECOVERY_MARGINAL_SHARE * fetch_count
                && (recovery.fetch_counts.iter()).all(|count| *count >= MIN_RECOVERY_FETCHES);
            // With no healthy worker of its role left, it is better than nothing.
            if has_recovered
                || workers
                    .get_role_counts(workers[worker].deployment, workers[worker].role)
                    .healthy
                    == 0
            {
                self.evidence[worker] = Evidence::default();
                workers.restore_worker(now, worker);
                self.reachability.remove_worker(worker);
                self.actions.push(HealthAction::LogRecovery(worker));
            } else if severity == Severity::Intermittent
                && !self.reachability.is_fallback(worker)
                && recent.get_bad_count()
                    >= MIN_ESCALATION_BAD_FETCHES.max(recent.get_fetch_count() / 2)
            {
                let evidence = describe_evidence(Severity::Unusable, &recent, baseline);
                workers.degrade_worker(worker, Severity::Unusable, evidence);
                self.actions.push(HealthAction::LogDegradation(worker));
            } else if summarize(PROBE_PAUSE_SLOTS).get_bad_count() == 0 {
                probed.insert(worker);
            }
        }
        probed
    }

    /// Other schedulers' probes are reported here too, so together they send no more than needed.
    fn probe_workers(&mut self, probed: &BTreeSet<WorkerIndex>, workers: &WorkerTable) {
        for &worker in probed {
            let recent = self.summarize_worker(worker, SHORT_WINDOW_SLOTS, workers);
            // Delays between domains prove nothing, but failures may occur only there.
            let location = workers[worker].location;
            let has_failures = || {
                self.summarize_worker(worker, MAX_SLOT_COUNT, workers)
                    .failed_count
                    > 0
            };
            let needs_neighbor = location != LocationIndex::UNNAMED
                && (self.slot.is_multiple_of(2) || !has_failures());
            let is_peer = |other| {
                other != worker && workers.is_healthy(other) && !self.suspects.contains(&other)
            };
            for end in [FetchEnd::Source, FetchEnd::Reader] {
                if recent.fetch_counts[end as usize] < PROBED_FETCHES_PER_SECOND {
                    let neighbor = (workers.iter_area(location.domain))
                        .take_while(|_| needs_neighbor)
                        .filter(|&other| is_peer(other))
                        .choose(&mut self.random);
                    let peer = neighbor.or_else(|| draw_worker(workers, &mut self.random, is_peer));
                    self.actions
                        .extend(peer.map(|peer| create_probe(worker, end, peer)));
                }
            }
        }
        // This finds a wrong advertised address before the worker holds a block that a request needs.
        let mut joining_workers = std::mem::take(&mut self.joining_workers);
        joining_workers.retain(|&worker, remaining_count| {
            let is_peer = |other| workers.is_healthy(other) && other != worker;
            if workers[worker].is_active()
                && let Some(peer) = draw_worker(workers, &mut self.random, is_peer)
            {
                self.actions
                    .push(create_probe(worker, FetchEnd::Source, peer));
                *remaining_count -= 1;
            }
            *remaining_count > 0
        });
        self.joining_workers = joining_workers;
    }
}

/// `is_candidate` also gets vacant indices.
fn draw_worker(
    workers: &WorkerTable,
    random: &mut impl Rng,
    is_candidate: impl Fn(WorkerIndex) -> bool,
) -> Option<WorkerIndex> {
    let limit = workers.index_limit.max(1);
    let mut draws = (0..MAX_PEER_DRAWS).map(|_| random.random_range(0..limit));
    // Most indices are vacant in a fleet that has shrunk.
    (draws.find(|&worker| is_candidate(worker))).or_else(|| {
        (0..limit)
            .filter(|&worker| is_candidate(worker))
            .choose(random)
    })
}

/// Returns the order for a fetch with `worker` at `end`.
fn create_probe(worker: WorkerIndex, end: FetchEnd, peer: WorkerIndex) -> HealthAction {
    let (source, reader) = order_ends(worker, end, peer);
    HealthAction::Probe { reader, source }
}

/// Returns the source and the reader of a fetch with `worker` at `end`.
fn order_ends(worker: WorkerIndex, end: FetchEnd, peer: WorkerIndex) -> (WorkerIndex, WorkerIndex) {
    match end {
        FetchEnd::Source => (worker, peer),
        FetchEnd::Reader => (peer, worker),
    }
}

fn describe_evidence(severity: Severity, summary: &Summary, baseline: &Baseline) -> String {
    let ([sent, received], [bad_sent, bad_received]) = (summary.fetch_counts, summary.bad_counts);
    format!(
        "{bad_sent} of {sent} fetches from it and {bad_received} of {received} by it were slow \
         or failed ({} failed) in {:?}, against {:.1}% in the fleet",
        summary.failed_count,
        SLOT_DURATION * severity.get_window_slots() as u32,
        100.0 * baseline.get_bad_ratio()
    )
}
