use std::collections::BTreeSet;

use kvfleet_model::mix;
use kvfleet_protocol::{BlockKey, Location, NodeId, PlanRequest, Role};
use rand::seq::IndexedRandom;

use super::*;
use crate::workers::Suspension;

const SLOTS_PER_SECOND: u64 = 10;
const NORMAL_DELAY: Duration = Duration::from_millis(2);
const RETRANSMISSION_DELAY: Duration = Duration::from_millis(210);

/// Workers of alternating roles that each fetch from two random usable peers in every slot.
struct Fleet {
    monitor: HealthMonitor,
    now: Timestamp,
    random: Xoshiro256PlusPlus,
    workers: WorkerTable,
    /// Only the workers below this index take part in the fleet's own fetches.
    serving_count: u32,
    /// How often any worker was degraded.
    degradation_count: u32,
    domain_size: Option<u32>,
    cut_areas: BTreeSet<AreaIndex>,
}

fn get_role(worker: WorkerIndex) -> Role {
    [Role::Prefill, Role::Decode][worker as usize % 2]
}

fn get_id(worker: WorkerIndex) -> NodeId {
    NodeId::from((0, 0, worker as u16))
}

impl Fleet {
    fn new(worker_count: u32) -> Self {
        Self::with_domains(worker_count, None)
    }

    fn with_domains(worker_count: u32, domain_size: Option<u32>) -> Self {
        let mut fleet = Self {
            monitor: HealthMonitor::new(1),
            now: Timestamp::ZERO,
            random: Xoshiro256PlusPlus::seed_from_u64(2),
            workers: WorkerTable::default(),
            serving_count: worker_count,
            degradation_count: 0,
            domain_size,
            cut_areas: BTreeSet::new(),
        };
        (0..worker_count).for_each(|worker| fleet.add_worker(worker));
        fleet.run_for(10.0, |_, _, _| Some(NORMAL_DELAY));
        fleet
    }

    fn add_worker(&mut self, worker: WorkerIndex) {
        let mut location = Location::default();
        if let Some(size) = self.domain_size {
            location.domain = (worker / size).to_string().parse().unwrap();
        }
        self.workers
            .insert(get_id(worker), 0, get_role(worker), &location);
        (self.workers).update_state(worker, |state| state.suspension = None);
        (self.monitor).add_worker(worker);
    }

    /// Returns the weight that `worker` has after any slow start.
    fn get_weight(&self, worker: WorkerIndex) -> f64 {
        self.workers[worker].get_weight(f64::INFINITY)
    }

    /// `get_delay` takes the reader, the source and a random number below 1. `None` is a failure.
    fn run_for(&mut self, seconds: f64, get_delay: impl Fn(u32, u32, f64) -> Option<Duration>) {
        for _ in 0..(seconds * SLOTS_PER_SECOND as f64) as u64 {
            self.now += SLOT_DURATION;
            let mut fetches = Vec::new();
            for action in self.monitor.handle_tick(self.now, &mut self.workers) {
                match action {
                    HealthAction::ProbeLink { .. }
                    | HealthAction::ProbePath { .. }
                    | HealthAction::ProbeEngine(_) => {}
                    HealthAction::LogDegradation(_) => self.degradation_count += 1,
                    HealthAction::LogRecovery(_) => {}
                    HealthAction::SetAreaCut { area, is_cut: true } => {
                        assert!(self.cut_areas.insert(area))
                    }
                    HealthAction::SetAreaCut { area, .. } => assert!(self.cut_areas.remove(&area)),
                    HealthAction::Probe { reader, source } => fetches.push((reader, source)),
                }
            }
            let serving = 0..self.serving_count;
            let sources = Vec::from_iter(
                serving
                    .clone()
                    .filter(|&worker| self.get_weight(worker) > 0.0),
            );
            for reader in serving.filter(|&worker| self.workers.is_healthy(worker)) {
                let sources = sources.choose_multiple(&mut self.random, 2);
                fetches.extend(sources.map(|&source| (reader, source)));
            }
            for (reader, source) in fetches.into_iter().filter(|pair| pair.0 != pair.1) {
                let delay = get_delay(reader, source, self.random.random());
                let (id, elapsed) = (get_id(source), delay.unwrap_or_default());
                let sample = FetchSample::new(id, 40_000, elapsed, elapsed, delay.is_none());
                (self.monitor).record_fetch(self.now, reader, &sample, &self.workers);
            }
        }
    }

    fn list_degraded_workers(&self) -> Vec<u32> {
        self.workers.iter_degraded().map(|entry| entry.0).collect()
    }
}

#[test]
fn a_partitioned_machine_is_degraded_alone_and_returns_after_healing() {
    let mut fleet = Fleet::new(200);
    let partition = |reader, source, _| ((reader < 25) == (source < 25)).then_some(NORMAL_DELAY);
    fleet.run_for(1.2, partition);
    assert_eq!(fleet.list_degraded_workers(), Vec::from_iter(0..25));
    assert_eq!(fleet.get_weight(0), 0.0);
    let evidence = fleet.workers.describe_degradation(0).unwrap();
    assert!(evidence.contains("fetches from it"), "{evidence}");
    fleet.run_for(60.0, partition);
    fleet.run_for(6.0, |_, _, _| Some(NORMAL_DELAY));
    assert_eq!(fleet.list_degraded_workers(), [0u32; 0]);
    assert_eq!(fleet.degradation_count, 25);
}

#[test]
fn a_slow_link_that_only_delays_its_probes_stays_degraded() {
    let mut fleet = Fleet::new(20);
    for (seconds, milliseconds) in [(2.0, 300), (20.0, 90)] {
        fleet.run_for(seconds, |reader, source, _| {
            match reader == 3 || source == 3 {
                true => Some(Duration::from_millis(milliseconds)),
                false => Some(NORMAL_DELAY),
            }
        });
        assert_eq!(fleet.list_degraded_workers(), [3]);
    }
    fleet.run_for(6.0, |_, _, _| Some(NORMAL_DELAY));
    assert_eq!((fleet.get_weight(3), fleet.degradation_count), (1.0, 1));
}

#[test]
fn a_joining_worker_that_no_peer_can_reach_is_degraded_before_it_is_a_source() {
    let mut fleet = Fleet::new(10);
    fleet.add_worker(10);
    fleet.run_for(2.0, |_, source, _| (source != 10).then_some(NORMAL_DELAY));
    assert!(fleet.workers.describe_degradation(10).is_some());
    assert_eq!(fleet.degradation_count, 1);
}

#[test]
fn a_fault_at_one_end_is_attributed_to_that_end_in_a_small_fleet() {
    for is_source in [true, false] {
        let mut fleet = Fleet::new(5);
        fleet.run_for(20.0, |reader, source, _| {
            (if is_source { source } else { reader } != 3).then_some(NORMAL_DELAY)
        });
        assert_eq!(fleet.list_degraded_workers(), [3]);
        assert_eq!(fleet.degradation_count, 1);
    }
}

#[test]
fn packet_loss_on_one_machine_keeps_its_workers_as_sources_only() {
    let mut fleet = Fleet::new(200);
    fleet.run_for(20.0, |reader, source, random| {
        let is_lost = (reader < 25 || source < 25) && random < 0.08;
        Some(if is_lost {
            RETRANSMISSION_DELAY
        } else {
            NORMAL_DELAY
        })
    });
    let degraded = fleet.list_degraded_workers();
    assert!(
        degraded.len() >= 22 && degraded.iter().all(|worker| *worker < 25),
        "{degraded:?}"
    );
    assert!((0..200).all(|worker| fleet.get_weight(worker) > 0.0));
}

#[test]
fn faults_of_the_whole_fleet_and_single_pauses_degrade_nobody() {
    let mut fleet = Fleet::new(200);
    fleet.run_for(60.0, |_, _, random| {
        Some(if random < 0.03 {
            RETRANSMISSION_DELAY
        } else {
            NORMAL_DELAY
        })
    });
    fleet.run_for(5.0, |_, _, _| None);
    fleet.run_for(10.0, |_, _, _| Some(Duration::from_millis(300)));
    fleet.run_for(10.0, |_, _, _| Some(NORMAL_DELAY));
    fleet.run_for(0.4, |_, source, _| (source != 7).then_some(NORMAL_DELAY));
    fleet.run_for(10.0, |_, _, _| Some(NORMAL_DELAY));
    assert_eq!(fleet.degradation_count, 0);
}

#[test]
fn a_pause_or_a_broken_pair_is_no_partition_between_the_pools() {
    let mut fleet = Fleet::new(4);
    fleet.run_for(0.9, |_, _, _| None);
    for _ in 0..100 {
        assert!(!fleet.monitor.reachability.are_pools_partitioned());
        fleet.run_for(0.1, |reader, source, _| {
            ((reader, source) != (1, 0)).then_some(NORMAL_DELAY)
        });
    }
}

#[test]
fn probes_follow_a_partition_between_the_pools_while_no_request_runs() {
    let partition =
        |reader, source, _| (get_role(reader) == get_role(source)).then_some(NORMAL_DELAY);
    for worker_count in [2, 10, 200] {
        let mut fleet = Fleet::new(worker_count);
        fleet.run_for(2.5, partition);
        fleet.serving_count = 0;
        for _ in 0..100 {
            assert!(
                fleet.monitor.reachability.are_pools_partitioned(),
                "{worker_count}"
            );
            fleet.run_for(0.1, partition);
        }
        fleet.run_for(0.5, |_, _, _| Some(NORMAL_DELAY));
        assert!(
            !fleet.monitor.reachability.are_pools_partitioned(),
            "{worker_count}"
        );
    }
}

#[test]
fn a_degraded_worker_returns_in_a_fleet_that_has_shrunk() {
    let mut fleet = Fleet::new(400);
    fleet.serving_count = 6;
    for worker in 6..400 {
        fleet.workers.remove(worker);
        fleet.monitor.remove_worker(worker);
    }
    fleet.run_for(4.0, |_, source, _| (source != 3).then_some(NORMAL_DELAY));
    assert_eq!(fleet.list_degraded_workers(), [3]);
    fleet.run_for(6.0, |_, _, _| Some(NORMAL_DELAY));
    assert_eq!(fleet.list_degraded_workers(), [0u32; 0]);
}

#[test]
fn a_partial_partition_leaves_each_request_a_group_that_it_can_use() {
    let workers = Fleet::new(4).workers;
    let mut graph = reachability::components::HandoffGraph::default();
    for ends in [[0, 1], [0, 3], [2, 1], [2, 3]] {
        graph.record_fetch(0, ends, ends[0] / 2 == ends[1] / 2);
    }
    graph.update_components(&workers);
    let list_ids = |workers: &[WorkerIndex]| Vec::from_iter(workers.iter().copied().map(get_id));
    for (unreachable, busy, expected_exclusions) in [
        (&[][..], &[][..], &[&[0, 1][..], &[2, 3]][..]),
        (&[2, 3], &[], &[&[2, 3]]),
        (&[0], &[], &[&[0, 1]]),
        (&[1], &[], &[&[0, 1]]),
        (&[], &[3], &[&[2, 3]]),
        (&[0], &[3], &[&[0, 1]]),
        (&[0, 3], &[], &[&[]]),
    ] {
        let exclusions = BTreeSet::from_iter((0..64).map(|document| {
            let bits = u128::from(mix(document));
            graph.list_excluded_workers(
                &PlanRequest {
                    chain: [BlockKey::from_bits(bits << 64 | bits)]
                        .into_iter()
                        .collect(),
                    excluded_workers: list_ids(unreachable).into(),
                    busy_workers: list_ids(busy),
                    ..PlanRequest::default()
                },
                0,
            )
        }));
        let expected = BTreeSet::from_iter(expected_exclusions.iter().copied().map(list_ids));
        assert_eq!(exclusions, expected, "{unreachable:?}, {busy:?}");
    }
}

impl Fleet {
    /// Returns the workers that a plan may use for a gateway that reaches only `0..reachable_count`.
    fn list_candidates(&mut self, reachable_count: u32) -> Vec<WorkerIndex> {
        let request = PlanRequest {
            excluded_workers: (reachable_count..self.serving_count).map(get_id).collect(),
            ..PlanRequest::default()
        };
        let excluded = (self.monitor.reachability).exclude_workers(
            get_id(1000),
            &request,
            0,
            &mut self.workers,
        );
        Vec::from_iter((0..reachable_count).filter(|&worker| {
            self.workers[worker].can_take_attempts() && !excluded.contains(get_id(worker))
        }))
    }
}

#[test]
fn a_degraded_rack_serves_only_the_gateways_that_reach_no_other() {
    let mut fleet = Fleet::new(20);
    let partition = |reader, source, _| ((reader < 4) == (source < 4)).then_some(NORMAL_DELAY);
    fleet.run_for(3.0, partition);
    for _ in 0..20 {
        assert_eq!(fleet.list_candidates(4), [0, 1, 2, 3]);
        assert_eq!(fleet.list_candidates(20), Vec::from_iter(4..20));
        fleet.run_for(1.0, partition);
    }
    fleet.run_for(8.0, partition);
    assert_eq!(fleet.get_weight(0), 0.0);
    assert_eq!(fleet.list_candidates(4), [0, 1, 2, 3]);
    for _ in 0..2 {
        fleet.run_for(6.0, |_, _, _| Some(NORMAL_DELAY));
        assert_eq!(fleet.list_candidates(20), Vec::from_iter(0..20));
    }
    assert_eq!(fleet.degradation_count, 4);
}

#[test]
fn degraded_workers_that_do_not_reach_each_other_serve_no_gateway() {
    let mut fleet = Fleet::new(20);
    fleet.run_for(5.0, |reader, source, _| {
        (reader >= 2 && source >= 2).then_some(NORMAL_DELAY)
    });
    assert_eq!(fleet.list_candidates(2), [0u32; 0]);
}

impl Fleet {
    /// Takes 1 s, of which `worker` is suspended for 0.3 s.
    fn stall_worker(&mut self, worker: WorkerIndex) {
        let get_delay =
            |reader, source, _| (reader != worker && source != worker).then_some(NORMAL_DELAY);
        self.run_for(0.4, get_delay);
        self.monitor.record_silence(self.now, worker);
        for suspension in [Some(Suspension::Silent), None] {
            (self.workers).update_state(worker, |state| state.suspension = suspension);
            self.run_for(0.3, get_delay);
        }
    }
}

#[test]
fn stalls_of_many_workers_at_different_times_degrade_none() {
    let mut fleet = Fleet::new(6);
    for worker in (0..6).cycle().take(30) {
        fleet.stall_worker(worker);
    }
    assert_eq!(fleet.degradation_count, 0);
    fleet.run_for(1.5, |_, source, _| (source != 3).then_some(NORMAL_DELAY));
    assert_eq!(fleet.list_degraded_workers(), [3]);
}

#[test]
fn a_worker_that_alone_stalls_is_degraded_at_its_second_stall() {
    let mut fleet = Fleet::new(6);
    for expected_workers in [&[][..], &[3]] {
        fleet.stall_worker(3);
        fleet.run_for(1.0, |_, _, _| Some(NORMAL_DELAY));
        assert_eq!(fleet.list_degraded_workers(), expected_workers);
    }
}

#[test]
fn a_congested_uplink_degrades_no_worker_but_a_slow_worker_behind_it_is_degraded() {
    let mut fleet = Fleet::with_domains(60, Some(10));
    for (slow_worker, expected_workers) in [(u32::MAX, &[][..]), (3, &[3]), (u32::MAX, &[])] {
        fleet.run_for(10.0, |reader, source, _| {
            let is_slow = (reader < 10) != (source < 10) || [reader, source].contains(&slow_worker);
            Some(if is_slow {
                RETRANSMISSION_DELAY
            } else {
                NORMAL_DELAY
            })
        });
        assert_eq!(fleet.list_degraded_workers(), expected_workers);
    }
    assert_eq!(fleet.degradation_count, 1);
}

#[test]
fn a_domain_that_fetches_cannot_leave_is_cut_and_keeps_its_workers() {
    let mut fleet = Fleet::with_domains(60, Some(10));
    fleet.run_for(3.0, |reader, source, _| {
        ((reader < 10) == (source < 10)).then_some(NORMAL_DELAY)
    });
    assert_eq!(fleet.cut_areas, [fleet.workers[0].location.domain].into());
    fleet.run_for(1.0, |_, _, _| Some(NORMAL_DELAY));
    assert_eq!((fleet.cut_areas.len(), fleet.degradation_count), (0, 0));
    fleet.run_for(3.0, |_, source, _| (source != 3).then_some(NORMAL_DELAY));
    assert_eq!(
        (fleet.cut_areas.len(), fleet.list_degraded_workers()),
        (0, vec![3])
    );
}
