//! Measured health: which workers their peers cannot use, and how fast links and SSDs really are.
//!
//! Readers report every fetch. A slow or failed one counts against both of its ends, and a worker
//! is degraded only if it stands out from the others, so a fault that affects all of them degrades
//! none. The worst outlier goes first, and then explains the bad fetches of its peers. A degraded
//! worker returns when probes show that it has recovered (journal/peer-health.md).

mod evidence;
mod outliers;
mod rates;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kvfleet_protocol::{FetchSample, Role, Timestamp, WorkerCounters, WorkerProfile};
use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::WorkerIndex;
use crate::planner::control::MeasuredRates;
use evidence::{Evidence, FetchEnd, FetchOutcome, SLOT_DURATION, Slot, Summary, to_slot};
use outliers::{Baseline, SHORT_WINDOW_SLOTS, Severity, Suspect, find_suspects};
use rates::DeviceRates;

/// A fetch is slow from this network delay plus a multiple of the median delay. It is below TCP's
/// least retransmission timeout, and above a host's usual scheduling stalls.
const MIN_SLOW_DELAY: Duration = Duration::from_millis(120);
/// A fetch is marginal from this network delay plus the multiple of the median. A probe on an idle
/// link with this delay would queue under real load.
const MIN_MARGINAL_DELAY: Duration = Duration::from_millis(40);
/// A degraded worker does not return while more than this share of its fetches are marginal.
const MAX_RECOVERY_MARGINAL_SHARE: f64 = 0.3;
/// The multiple of the median delay in both limits, so that a fleet with long round trips has no slow fetches.
const SLOW_DELAY_MEDIAN_FACTOR: f64 = 2.0;
/// The step of the running estimate of the median delay, in seconds for each fetch.
const MEDIAN_STEP_SECONDS: f64 = 1e-4;
/// The largest share of a role's workers that may be degraded. Beyond it, the fault is the fleet's.
const MAX_DEGRADED_SHARE: f64 = 0.5;
/// The same share for intermittent faults, which cost less than the capacity would.
const MAX_INTERMITTENT_SHARE: f64 = 0.25;
/// The planner's weight for an intermittent fault: a source, but almost never a candidate.
const INTERMITTENT_WEIGHT: f64 = 1e-3;
/// A worker whose slow fetches carry this multiple of the mean throughput is busy, not degraded.
const MIN_BUSY_THROUGHPUT_FACTOR: u64 = 2;
/// Probes raise the fetches of a suspect or degraded worker to this many a second at each end.
const PROBED_FETCHES_PER_SECOND: u64 = 10;
/// A degraded worker is not probed for this many slots after a bad fetch, so that probes do not
/// keep a slow link saturated.
const PROBE_PAUSE_SLOTS: u64 = 5;
/// A degraded worker returns after this many slots in which its fetches were like the others'.
const RECOVERY_SLOTS: u64 = 40;
/// The fetches at each end that a recovery needs. With 5% loss, one is almost surely bad.
const MIN_RECOVERY_FETCHES: u64 = 30;
/// An intermittent fault has become worse if this many fetches in a second, and half of all, are bad.
const MIN_ESCALATION_BAD_FETCHES: u64 = 8;
/// The most probes of a joining worker that no peer has fetched from. They suffice for a verdict.
const MAX_JOIN_PROBES: u32 = 20;
/// An SSD below this share of its nominal rate is shown as degraded.
const MAX_DEGRADED_SSD_SHARE: f64 = 0.5;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum HealthAction {
    SetUsability(WorkerIndex, f64),
    SetRates(WorkerIndex, MeasuredRates),
    Probe {
        reader: WorkerIndex,
        source: WorkerIndex,
    },
}

struct Degradation {
    severity: Severity,
    /// The evidence, in words.
    description: String,
}

struct WorkerHealth {
    role: Role,
    /// It reports. The fetches of a worker that does not say nothing about its peers.
    is_active: bool,
    evidence: Evidence,
    rates: DeviceRates,
    degradation: Option<Degradation>,
    /// Zero once a peer has fetched from it.
    remaining_join_probes: u32,
}

impl WorkerHealth {
    fn is_in_use(&self) -> bool {
        self.is_active && self.degradation.is_none()
    }

    fn get_weight(&self) -> f64 {
        match self.degradation.as_ref().map(|state| state.severity) {
            None => 1.0,
            Some(Severity::Intermittent) => INTERMITTENT_WEIGHT,
            Some(Severity::Unusable) => 0.0,
        }
    }
}

pub(crate) struct HealthMonitor {
    workers: BTreeMap<WorkerIndex, WorkerHealth>,
    median_delay_seconds: f64,
    last_bad_slot: Option<Slot>,
    evaluated_slot: Slot,
    random: Xoshiro256PlusPlus,
    actions: VecDeque<HealthAction>,
}

impl HealthMonitor {
    pub fn new(seed: u64) -> Self {
        Self {
            workers: BTreeMap::new(),
            median_delay_seconds: 0.0,
            last_bad_slot: None,
            evaluated_slot: 0,
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            actions: VecDeque::new(),
        }
    }

    /// Call it whenever the planner adds `worker`. A known worker keeps its health, which the next
    /// actions restore in the planner.
    pub fn add_worker(
        &mut self,
        worker: WorkerIndex,
        role: Role,
        profile: &WorkerProfile,
        counters: &WorkerCounters,
    ) {
        if let Some(health) = self.workers.get(&worker) {
            let weight = Some(health.get_weight()).filter(|weight| *weight < 1.0);
            (self.actions).extend(weight.map(|weight| HealthAction::SetUsability(worker, weight)));
            (self.actions).push_back(HealthAction::SetRates(worker, health.rates.get_rates()));
            return;
        }
        let health = WorkerHealth {
            role,
            is_active: false,
            evidence: Evidence::default(),
            rates: DeviceRates::new(profile, counters),
            degradation: None,
            remaining_join_probes: MAX_JOIN_PROBES,
        };
        self.workers.insert(worker, health);
    }

    pub fn remove_worker(&mut self, worker: WorkerIndex) {
        self.workers.remove(&worker);
    }

    pub fn suspend_worker(&mut self, worker: WorkerIndex) {
        (self.workers.entry(worker)).and_modify(|health| health.is_active = false);
    }

    /// Each report makes its worker active.
    pub fn record_report(&mut self, worker: WorkerIndex, role: Role, counters: &WorkerCounters) {
        if let Some(health) = self.workers.get_mut(&worker) {
            (health.role, health.is_active) = (role, true);
            health.rates.record_counters(counters);
        }
    }

    pub fn record_fetch(
        &mut self,
        now: Timestamp,
        reader: WorkerIndex,
        source: WorkerIndex,
        sample: &FetchSample,
    ) {
        let (slot, outcome) = (to_slot(now), self.classify_fetch(sample));
        if outcome.is_bad() {
            self.last_bad_slot = Some(slot);
        }
        let byte_count = u64::from(sample.byte_count);
        let rate = byte_count as f64 / sample.get_duration().as_secs_f64().max(1e-6);
        for (worker, peer, end) in [
            (source, reader, FetchEnd::Source),
            (reader, source, FetchEnd::Reader),
        ] {
            if self.is_in_use(peer)
                && let Some(health) = self.workers.get_mut(&worker)
                && health.is_active
            {
                (health.evidence).record_fetch(slot, peer, end, outcome, byte_count);
                health.rates.record_fetch_rate(end, rate);
                if end == FetchEnd::Source && !sample.is_failed {
                    health.remaining_join_probes = 0;
                }
            }
        }
    }

    /// Call it more often than [`SLOT_DURATION`].
    pub fn handle_tick(&mut self, now: Timestamp) {
        let slot = to_slot(now);
        if std::mem::replace(&mut self.evaluated_slot, slot) == slot {
            return;
        }
        let mut suspects = Vec::new();
        let mut baseline = Baseline::default();
        for severity in [Severity::Unusable, Severity::Intermittent] {
            if (self.last_bad_slot).is_some_and(|bad| bad + severity.get_window_slots() > slot) {
                baseline = self.degrade_outliers(slot, severity, &mut suspects);
            }
        }
        self.review_degraded_workers(slot, baseline.get_bad_ratio(), &mut suspects);
        self.probe_workers(slot, suspects);
        self.probe_joining_workers();
        for (&worker, health) in &mut self.workers {
            if health.get_weight() > 0.0 {
                health.rates.relax_rates(SLOT_DURATION);
            }
            let rates = health.rates.take_changed_rates();
            (self.actions).extend(rates.map(|rates| HealthAction::SetRates(worker, rates)));
        }
    }

    pub fn poll_action(&mut self) -> Option<HealthAction> {
        self.actions.pop_front()
    }

    /// Returns the evidence against a degraded worker, in words.
    pub fn describe_degradation(&self, worker: WorkerIndex) -> Option<String> {
        let health = self.workers.get(&worker)?;
        let describe_ssd = || {
            let share = health.rates.get_ssd_share();
            let percent = 100.0 * share.filter(|share| *share < MAX_DEGRADED_SSD_SHARE)?;
            Some(format!(
                "its SSD reads at {percent:.0}% of the nominal rate"
            ))
        };
        (health.degradation.as_ref())
            .map(|state| state.description.clone())
            .or_else(describe_ssd)
    }

    fn is_in_use(&self, worker: WorkerIndex) -> bool {
        (self.workers.get(&worker)).is_some_and(WorkerHealth::is_in_use)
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
        match delay - SLOW_DELAY_MEDIAN_FACTOR * *median {
            excess if excess >= MIN_SLOW_DELAY.as_secs_f64() => FetchOutcome::Slow,
            excess if excess >= MIN_MARGINAL_DELAY.as_secs_f64() => FetchOutcome::Marginal,
            _ => FetchOutcome::Normal,
        }
    }

    fn summarize_worker(&self, health: &WorkerHealth, slot: Slot, slot_count: u64) -> Summary {
        (health.evidence).summarize(slot, slot_count, |peer| !self.is_in_use(peer))
    }

    /// Degrades the outliers of one window, and adds the other suspects to `suspects`.
    fn degrade_outliers(
        &mut self,
        slot: Slot,
        severity: Severity,
        suspects: &mut Vec<WorkerIndex>,
    ) -> Baseline {
        let slot_count = severity.get_window_slots();
        let summaries: Vec<_> = (self.workers.iter())
            .filter(|(_, health)| health.is_in_use())
            .map(|(&worker, health)| (worker, self.summarize_worker(health, slot, slot_count)))
            .collect();
        let baseline = Baseline::compute(severity, &summaries);
        for Suspect { worker, .. } in find_suspects(severity, &summaries, &baseline) {
            // The outliers before it may explain its bad fetches.
            let summary = self.summarize_worker(&self.workers[&worker], slot, slot_count);
            match find_suspects(severity, &[(worker, summary)], &baseline).pop() {
                Some(suspect) if suspect.is_outlier => {
                    self.handle_outlier(severity, &suspect, &baseline)
                }
                Some(_) => suspects.push(worker),
                None => {}
            }
        }
        baseline
    }

    fn handle_outlier(&mut self, severity: Severity, suspect: &Suspect, baseline: &Baseline) {
        let Suspect {
            worker, summary, ..
        } = *suspect;
        let may_degrade = self.can_degrade(self.workers[&worker].role, severity);
        let health = (self.workers.get_mut(&worker)).expect("a suspect is a known worker");
        if severity == Severity::Unusable && 2 * summary.failed_count < summary.get_bad_count() {
            let end = summary.get_worse_end();
            let byte_count = summary.byte_counts[end as usize];
            let window = SLOT_DURATION * SHORT_WINDOW_SLOTS as u32;
            (health.rates).record_saturated_link(end, byte_count as f64 / window.as_secs_f64());
            if byte_count > MIN_BUSY_THROUGHPUT_FACTOR * baseline.get_mean_byte_count() {
                health.evidence = Evidence::default();
                return;
            }
        }
        if may_degrade {
            self.degrade_worker(worker, severity, &summary, baseline.get_bad_ratio());
        }
    }

    fn can_degrade(&self, role: Role, severity: Severity) -> bool {
        let (mut count, mut degraded_count) = (0, 1);
        for health in self.workers.values() {
            if health.is_active && health.role == role {
                count += 1;
                degraded_count += u32::from(health.degradation.is_some());
            }
        }
        let max_share = match severity {
            Severity::Intermittent => MAX_INTERMITTENT_SHARE,
            Severity::Unusable => MAX_DEGRADED_SHARE,
        };
        f64::from(degraded_count) <= max_share * f64::from(count)
    }

    fn degrade_worker(
        &mut self,
        worker: WorkerIndex,
        severity: Severity,
        summary: &Summary,
        fleet_bad_ratio: f64,
    ) {
        let ([sent, received], [bad_sent, bad_received]) =
            (summary.fetch_counts, summary.bad_counts);
        let description = format!(
            "{bad_sent} of {sent} fetches from it and {bad_received} of {received} by it were slow \
             or failed ({} failed) in {:?}, against {:.1}% in the fleet",
            summary.failed_count,
            SLOT_DURATION * severity.get_window_slots() as u32,
            100.0 * fleet_bad_ratio
        );
        let degradation = Degradation {
            severity,
            description,
        };
        self.set_degradation(worker, Some(degradation));
    }

    fn set_degradation(&mut self, worker: WorkerIndex, degradation: Option<Degradation>) {
        let health = (self.workers.get_mut(&worker)).expect("the worker is known");
        if degradation.is_none() {
            health.evidence = Evidence::default();
        }
        health.degradation = degradation;
        (self.actions).push_back(HealthAction::SetUsability(worker, health.get_weight()));
    }

    /// Restores the workers that have recovered, and adds those that are due a probe to `probed`.
    fn review_degraded_workers(
        &mut self,
        slot: Slot,
        fleet_bad_ratio: f64,
        probed: &mut Vec<WorkerIndex>,
    ) {
        let degraded: Vec<_> = (self.workers.iter())
            .filter(|(_, health)| health.is_active)
            .filter_map(|(&worker, health)| Some((worker, health.degradation.as_ref()?.severity)))
            .collect();
        for (worker, severity) in degraded {
            let health = &self.workers[&worker];
            let summarize = |slot_count| self.summarize_worker(health, slot, slot_count);
            let (recovery, recent) = (summarize(RECOVERY_SLOTS), summarize(SHORT_WINDOW_SLOTS));
            let fetch_count = recovery.get_fetch_count() as f64;
            let has_recovered = recovery.get_bad_count() as f64
                <= 2.0 * fleet_bad_ratio * fetch_count
                && recovery.marginal_count as f64 <= MAX_RECOVERY_MARGINAL_SHARE * fetch_count
                && (recovery.fetch_counts.iter()).all(|count| *count >= MIN_RECOVERY_FETCHES);
            // With no peer of its role left in use, it is better than nothing.
            let is_needed = !(self.workers.values())
                .any(|other| other.role == health.role && other.is_in_use());
            if has_recovered || is_needed {
                self.set_degradation(worker, None);
            } else if severity == Severity::Intermittent
                && recent.get_bad_count()
                    >= MIN_ESCALATION_BAD_FETCHES.max(recent.get_fetch_count() / 2)
            {
                self.degrade_worker(worker, Severity::Unusable, &recent, fleet_bad_ratio);
            } else if summarize(PROBE_PAUSE_SLOTS).get_bad_count() == 0 {
                probed.push(worker);
            }
        }
    }

    /// Finds a wrong advertised address before the worker holds any block that a request needs.
    fn probe_joining_workers(&mut self) {
        let is_joining =
            |health: &WorkerHealth| health.is_active && health.remaining_join_probes > 0;
        if !self.workers.values().any(is_joining) {
            return;
        }
        let readers: Vec<_> = (self.workers.iter())
            .filter_map(|(&worker, health)| health.is_in_use().then_some(worker))
            .collect();
        for (&source, health) in self.workers.iter_mut().filter(|entry| is_joining(entry.1)) {
            if let Some(&reader) = readers
                .choose(&mut self.random)
                .filter(|reader| **reader != source)
            {
                health.remaining_join_probes -= 1;
                (self.actions).push_back(HealthAction::Probe { reader, source });
            }
        }
    }

    /// Other schedulers' probes are reported here too, so together they send no more than needed.
    fn probe_workers(&mut self, slot: Slot, mut workers: Vec<WorkerIndex>) {
        if workers.is_empty() {
            return;
        }
        workers.sort_unstable();
        workers.dedup();
        let partners: Vec<_> = (self.workers.iter())
            .filter(|(worker, health)| health.is_in_use() && workers.binary_search(worker).is_err())
            .map(|(&worker, _)| worker)
            .collect();
        for &worker in &workers {
            let recent = self.summarize_worker(&self.workers[&worker], slot, SHORT_WINDOW_SLOTS);
            for end in [FetchEnd::Source, FetchEnd::Reader] {
                if recent.fetch_counts[end as usize] < PROBED_FETCHES_PER_SECOND
                    && let Some(&partner) = partners.choose(&mut self.random)
                {
                    let (source, reader) = match end {
                        FetchEnd::Source => (worker, partner),
                        FetchEnd::Reader => (partner, worker),
                    };
                    (self.actions).push_back(HealthAction::Probe { reader, source });
                }
            }
        }
    }
}
