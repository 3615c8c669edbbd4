//! A seeded mix of faults on every kind of node.

use std::ops::Range;
use std::time::Duration;

use kvfleet_protocol::Role;
use kvfleet_sim::{Area, FaultKind, FaultTarget, FaultTrigger, NodeIndex, ScriptedFault, Topology};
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
const GROUP_FAULTS: [FaultKind; 2] = [FaultKind::Partition, FaultKind::PowerLoss];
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
    ssd_count: usize,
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
            remaining_cases = list_cases(topology);
            if ssd_count > 1 {
                remaining_cases.extend(
                    [Role::Prefill, Role::Decode]
                        .map(|role| (FaultKind::LoseDrive, Scope::Roles(vec![role]))),
                );
            }
            remaining_cases.shuffle(&mut random);
        }
        let (kind, scope) = remaining_cases.pop().expect("there is at least one case");
        let duration = Duration::from_millis(random.random_range(FAULT_MILLISECONDS));
        let mut duration = duration.min(period.end - start);
        let is_idle = |node: &NodeIndex| idle_times[*node] <= start;
        let nodes: Vec<_> = match scope {
            Scope::Roles(roles) => (roles.into_iter())
                .filter_map(|role| {
                    let idle_nodes: Vec<_> = topology.get_nodes(role).filter(is_idle).collect();
                    // The first idle scheduler is the active one, whose loss matters most.
                    match role == Role::Scheduler && random.random_bool(0.7) {
                        true => idle_nodes.first().copied(),
                        false => idle_nodes.choose(&mut random).copied(),
                    }
                })
                .collect(),
            Scope::Workers => {
                duration = duration.min(CORRELATED_PAUSE);
                topology.get_workers().filter(is_idle).collect()
            }
            Scope::Area(area) => (0..topology.get_node_count())
                .filter(|node| is_idle(node) && topology.locate_node(*node).contains(&area))
                .collect(),
        };
        let mut names = Vec::new();
        for node in nodes {
            idle_times[node] = start + duration + COOLDOWN_TIME;
            names.push(topology.get_name(node));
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

/// The nodes that one fault hits together, if they are idle.
#[derive(Clone)]
enum Scope {
    /// One node of each role.
    Roles(Vec<Role>),
    Workers,
    Area(Area),
}

fn list_cases(topology: Topology) -> Vec<(FaultKind, Scope)> {
    let mut cases = Vec::new();
    for role in ROLES {
        let worker_faults = WORKER_FAULTS.iter().filter(|_| role.is_worker());
        let kinds = NODE_FAULTS.iter().chain(worker_faults);
        cases.extend(kinds.map(|&kind| (kind, Scope::Roles(vec![role]))));
    }
    cases.extend(SCHEDULER_DISK_FAULTS.map(|kind| (kind, Scope::Roles(vec![Role::Scheduler]))));
    // One node of each role is a side that can serve by itself, and also a typical machine.
    cases.extend(GROUP_FAULTS.map(|kind| (kind, Scope::Roles(ROLES.into()))));
    cases.push((FaultKind::Pause, Scope::Workers));
    // The first domain and zone have the active scheduler, and the last ones do not.
    let (domain_count, zone_count) = (
        topology.get_domain_count(),
        topology.locations.get_zone_count() as usize,
    );
    for [first, last] in [
        [0, domain_count - 1].map(Area::Domain),
        [0, zone_count - 1].map(Area::Zone),
    ] {
        for area in [first, last].into_iter().filter(|_| first != last) {
            cases.extend(GROUP_FAULTS.map(|kind| (kind, Scope::Area(area))));
        }
    }
    cases
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ten_minutes_cover_every_case_and_repeat_with_the_seed() {
        let mut topology = Topology::new(3, 3, 8, 12);
        let period = Duration::ZERO..Duration::from_secs(600);
        let generate =
            |seed| generate_faults(topology, 1, seed, period.clone(), Duration::from_secs(5));
        let faults = generate(1);
        assert_eq!(faults, generate(1));
        assert_ne!(faults, generate(2));
        for (kind, scope) in list_cases(topology) {
            let text = match scope {
                Scope::Roles(roles) => format!(":{}", roles[0].as_str()),
                _ => ":400ms".to_owned(),
            };
            let is_case =
                |fault: &ScriptedFault| fault.kind == kind && fault.to_string().contains(&text);
            assert!(faults.iter().any(is_case), "{kind}{text}");
        }
        topology.locations.zones = Some(3);
        let faults = generate_faults(topology, 1, 1, period, Duration::from_secs(5));
        let zone = "prefill-2+prefill-5+decode-0+decode-3+decode-6+decode-9";
        assert!(faults.iter().any(|fault| fault.to_string().contains(zone)));
    }
}
