//! Compares what the first tenant's clients were served with that tenant's rate limits.

use std::num::NonZeroU64;
use std::ops::Range;
use std::time::Duration;

use kvfleet_bench::{ViolationKind, Violations};
use kvfleet_config::TenantConfig;
use kvfleet_gateway::requests::{Refusal, RequestEvent};
use kvfleet_protocol::{RATE_WINDOW, RateAmounts, RateKind, RequestId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{FaultKind, FaultTarget, FaultTrigger, Scenario, ScriptedFault};

const TOLERANCE: f64 = 0.05;
/// After a fault, nodes reconnect and exchange their ledgers within this time.
const RECONNECTION_TIME: Duration = Duration::from_secs(3);

/// Times are from the start of the run.
#[derive(Default)]
pub(crate) struct RateChecker {
    limits: [Option<NonZeroU64>; RateKind::ALL.len()],
    /// The requests that the limits may have charged.
    submitted_ids: FxHashSet<RequestId>,
    /// The time of admission and the usage of each completed request.
    completions: Vec<(Duration, RateAmounts)>,
    admission_times: FxHashMap<RequestId, Duration>,
    first_ids: FxHashMap<RequestId, RequestId>,
    violations: Violations,
}

impl RateChecker {
    pub fn new(config: Option<&TenantConfig>) -> Option<Self> {
        let limits = config?.get_rate_limits();
        limits.iter().any(Option::is_some).then(|| Self {
            limits,
            ..Self::default()
        })
    }

    pub fn record_submission(&mut self, id: RequestId) {
        self.submitted_ids.insert(id);
    }

    /// The request `id` continues the answer that `first_id` began, and is not charged again.
    pub fn record_attachment(&mut self, id: RequestId, first_id: RequestId) {
        self.first_ids.insert(id, first_id);
    }

    /// `token_counts` are the prompt's tokens, and the output tokens so far.
    pub fn record_event(
        &mut self,
        now: Duration,
        id: RequestId,
        event: &RequestEvent,
        [prompt_tokens, output_tokens]: [u64; 2],
    ) {
        let id = self.first_ids.get(&id).copied().unwrap_or(id);
        if !self.submitted_ids.contains(&id) {
            return;
        }
        match *event {
            RequestEvent::Admitted { .. } => _ = self.admission_times.entry(id).or_insert(now),
            RequestEvent::Completed { cached_tokens, .. } => {
                let cached_tokens = prompt_tokens.min(cached_tokens.into());
                let amounts = [
                    1,
                    prompt_tokens - cached_tokens,
                    cached_tokens,
                    output_tokens,
                ];
                let admitted_at = self.admission_times.remove(&id);
                self.completions.extend(admitted_at.map(|at| (at, amounts)));
            }
            RequestEvent::Refused {
                refusal: Refusal::RateLimit(kind),
                ..
            } => {
                self.submitted_ids.remove(&id);
                let count = self.submitted_ids.len() as u64;
                if kind == RateKind::Requests && self.limits[0] > NonZeroU64::new(count) {
                    self.violations.add_violation(ViolationKind::RateLimit, || {
                        format!("request {id} was refused after only {count} others")
                    });
                }
            }
            _ => {}
        }
    }

    /// Returns the violations, and for each limit its highest and its mean use in thousandths.
    pub fn finish_check(
        mut self,
        scenario: &Scenario,
        duration: Duration,
    ) -> (Violations, Vec<(String, u64)>) {
        let limits_end = scenario.rate_limits_end.unwrap_or(duration);
        self.completions.retain(|&(at, _)| at < limits_end);
        self.completions.sort_unstable();
        let mut figures = Vec::new();
        for (kind, limit) in RateKind::ALL.into_iter().zip(self.limits) {
            let Some(limit) = limit else { continue };
            let total = (self.completions.iter()).map(|(_, amounts)| amounts[kind as usize]);
            let mean = total.sum::<u64>() as f64 / limits_end.div_duration_f64(RATE_WINDOW);
            let peak = find_peak(&self.completions, kind);
            for (name, amount) in [("peak", peak), ("mean", mean as u64)] {
                let name = format!("{}_{name}_permille", kind.as_str());
                figures.push((name, amount * 1000 / limit));
            }
        }
        if let Some(limit) = self.limits[0] {
            let (unsynchronized_times, lost_before) = find_exemptions(scenario);
            self.completions.retain(|(at, _)| {
                *at >= lost_before && !unsynchronized_times.iter().any(|time| time.contains(at))
            });
            let peak = find_peak(&self.completions, RateKind::Requests);
            // Each other gateway may admit one request before it learns of the last.
            let concurrent_count = f64::from(scenario.topology.gateways - 1);
            if peak as f64 > limit.get() as f64 * (1.0 + TOLERANCE) + concurrent_count {
                self.violations.add_violation(ViolationKind::RateLimit, || {
                    format!("{peak} requests were served in 60 s, with a limit of {limit}")
                });
            }
        }
        (self.violations, figures)
    }
}

/// Returns the highest sum of any window of the sorted `completions`.
fn find_peak(completions: &[(Duration, RateAmounts)], kind: RateKind) -> u64 {
    let (mut start, mut sum, mut peak) = (0, 0, 0);
    for (at, amounts) in completions {
        sum += amounts[kind as usize];
        // An admission follows its charge by up to 50 ms.
        while completions[start].0 + RATE_WINDOW <= *at + Duration::from_millis(50) {
            sum -= completions[start].1[kind as usize];
            start += 1;
        }
        peak = sum.max(peak);
    }
    peak
}

/// Returns the times in which gateways may have no scheduler in common, and the last time at which every copy
/// of an entry may have been lost. The end of one process, or of processes of one role, is neither.
fn find_exemptions(scenario: &Scenario) -> (Vec<Range<Duration>>, Duration) {
    let topology = scenario.topology;
    let is_worker =
        |name: &String| (topology.get_workers()).any(|node| topology.get_name(node) == *name);
    let describe_fault = |fault: &ScriptedFault| match (fault.trigger, &fault.target) {
        (FaultTrigger::Time(start), FaultTarget::Nodes { names, .. })
            if !names.iter().all(is_worker) && fault.kind != FaultKind::Delete =>
        {
            let time = start..start + fault.duration + RECONNECTION_TIME;
            Some((fault.kind, time))
        }
        _ => None,
    };
    let faults = Vec::from_iter(scenario.faults.iter().filter_map(describe_fault));
    let (mut unsynchronized_times, mut lost_before) = (Vec::new(), Duration::ZERO);
    for (kind, time) in &faults {
        let overlap_count = (faults.iter())
            .filter(|(_, other)| other.start < time.end && time.start < other.end)
            .count();
        match kind {
            FaultKind::Kill | FaultKind::Drain if overlap_count == 1 => {}
            FaultKind::Kill | FaultKind::Drain | FaultKind::PowerLoss => {
                lost_before = lost_before.max(time.end)
            }
            _ if kind.is_partition() => unsynchronized_times.push(time.clone()),
            // Gateways whose receipts are only late divide the remainder.
            _ => {}
        }
    }
    (unsynchronized_times, lost_before)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_partition_exempts_the_requests_of_its_time() {
        let mut scenario = crate::generate_scenario(0);
        for (kind, expected_count) in [
            ("partition", 1),
            ("pause", 0),
            ("stalls", 0),
            ("slow-link", 0),
            ("packet-loss", 0),
            ("reset", 0),
        ] {
            scenario.faults = vec![format!("1s:{kind}:scheduler-0:1s").parse().unwrap()];
            let (times, lost_before) = find_exemptions(&scenario);
            assert_eq!((times.len(), lost_before), (expected_count, Duration::ZERO));
        }
    }
}
