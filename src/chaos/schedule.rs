//! A seeded mix of faults on every kind of node.

use std::ops::Range;
use std::time::Duration;

use kvfleet_protocol::Role;
use kvfleet_sim::{FaultKind, FaultTarget, FaultTrigger, ScriptedFault, Topology};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

/// The durations of faults.
const FAULT_MILLISECONDS: Range<u64> = 500..6000;
/// The minimum time between two faults of one node, so that its restart has ended.
pub(super) const COOLDOWN_TIME: Duration = Duration::from_secs(3);
/// The duration of a pause of all workers. A longer one would be an outage.
const CORRELATED_PAUSE: Duration = Duration::from_millis(400);
const ROLES: [Role; 4] = [Role::Scheduler, Role::Gateway, Role::Prefill, Role::Decode];
const NODE_FAULTS: [FaultKind; 11] = [
    FaultKind::Kill,
    FaultKind::PowerLoss,
    FaultKind::Pause,
    FaultKind::Drain,
    FaultKind::Partition,
    FaultKind::PartitionOutbound,
    FaultKind::PartitionInbound,
    FaultKind::Reset,
    FaultKind::SlowLink,
    FaultKind::PacketLoss,
    FaultKind::Stalls,
];
const WORKER_FAULTS: [FaultKind; 9] = [
    FaultKind::KillOldDisk,
    FaultKind::KillEmptyDisk,
    FaultKind::KillDamagedDisk,
    FaultKind::Corrupt,
    FaultKind::FullDisk,
    FaultKind::DamageDisk,
    FaultKind::PartitionWorkers,
    FaultKind::Unreachable,
    FaultKind::SlowDisk,
];
pub(super) const SCHEDULER_DISK_FAULTS: [FaultKind; 3] = [
    FaultKind::KillOldDisk,
    FaultKind::KillEmptyDisk,
    FaultKind::KillDamagedDisk,
];

/// Returns faults that start and end within `period`, `mean_gap` apart. Faults of different
/// nodes overlap. Every pair of a kind and a role is drawn once before any is drawn again, and is
/// skipped if no node of that role is idle.
pub fn generate_faults(
    topology: Topology,
    seed: u64,
    period: Range<Duration>,
    mean_gap: Duration,
) -> Vec<ScriptedFault> {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let mut idle_times = vec![Duration::ZERO; topology.get_workers().end];
    let (mut faults, mut remaining_cases) = (Vec::new(), Vec::new());
    let mut start = period.start;
    loop {
        let gap = mean_gap.mul_f64(random.random_range(0.25..1.75));
        start += Duration::from_millis(gap.as_millis() as u64);
        if start >= period.end {
            return faults;
        }
        if remaining_cases.is_empty() {
            remaining_cases = list_cases();
            remaining_cases.shuffle(&mut random);
        }
        let (kind, roles) = remaining_cases.pop().expect("there is at least one case");
        let duration = Duration::from_millis(random.random_range(FAULT_MILLISECONDS));
        let mut duration = duration.min(period.end - start);
        let mut names = Vec::new();
        if roles.is_empty() {
            duration = duration.min(CORRELATED_PAUSE);
            for node in topology.get_workers() {
                if idle_times[node] <= start {
                    idle_times[node] = start + duration + COOLDOWN_TIME;
                    names.push(topology.get_name(node));
                }
            }
        }
        for role in roles {
            let idle_nodes: Vec<_> = topology
                .get_nodes(role)
                .filter(|&node| idle_times[node] <= start)
                .collect();
            // The first idle scheduler is the active one, whose loss matters most.
            let prefers_first = role == Role::Scheduler && random.random_bool(0.7);
            let node = if prefers_first {
                idle_nodes.first()
            } else {
                idle_nodes.choose(&mut random)
            };
            if let Some(&node) = node {
                idle_times[node] = start + duration + COOLDOWN_TIME;
                names.push(topology.get_name(node));
            }
        }
        if !names.is_empty() {
            let target = FaultTarget::Nodes {
                names,
                peers: Vec::new(),
            };
            faults.push(ScriptedFault {
                trigger: FaultTrigger::Time(start),
                kind,
                level: kind.get_default_level(),
                target,
                duration,
            });
        }
    }
}

/// Returns each kind of fault with the roles of the nodes that it hits together. No role
/// means every idle worker.
fn list_cases() -> Vec<(FaultKind, Vec<Role>)> {
    let mut cases = Vec::new();
    for role in ROLES {
        let worker_faults = WORKER_FAULTS.iter().filter(|_| role.is_worker());
        cases.extend(
            NODE_FAULTS
                .iter()
                .chain(worker_faults)
                .map(|&kind| (kind, vec![role])),
        );
    }
    cases.extend(SCHEDULER_DISK_FAULTS.map(|kind| (kind, vec![Role::Scheduler])));
    // One node of each role is a side that can serve by itself, and also a typical machine.
    cases.extend([FaultKind::Partition, FaultKind::PowerLoss].map(|kind| (kind, ROLES.into())));
    cases.push((FaultKind::Pause, Vec::new()));
    cases
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ten_minutes_cover_every_case_and_repeat_with_the_seed() {
        let topology = Topology {
            schedulers: 3,
            gateways: 3,
            prefill_workers: 8,
            decode_workers: 12,
            elastic_workers: 0,
            locations: Default::default(),
        };
        let period = Duration::ZERO..Duration::from_secs(600);
        let generate =
            |seed| generate_faults(topology, seed, period.clone(), Duration::from_secs(5));
        let faults = generate(1);
        assert_eq!(faults, generate(1));
        assert_ne!(faults, generate(2));
        for (kind, roles) in list_cases() {
            let text = roles
                .first()
                .map_or(":400ms".to_owned(), |role| format!(":{}", role.as_str()));
            let is_case =
                |fault: &ScriptedFault| fault.kind == kind && fault.to_string().contains(&text);
            assert!(faults.iter().any(is_case), "{kind}{text}");
        }
    }
}
