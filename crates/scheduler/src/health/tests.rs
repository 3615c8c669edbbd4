use kvfleet_model::{HardwareProfile, ModelConfig};
use kvfleet_protocol::NodeId;
use rand::Rng;

use super::*;

const SLOTS_PER_SECOND: u64 = 10;
const NORMAL_DELAY: Duration = Duration::from_millis(2);
const RETRANSMISSION_DELAY: Duration = Duration::from_millis(210);

/// Workers of alternating roles that each fetch from two random usable peers in every slot.
struct Fleet {
    monitor: HealthMonitor,
    now: Timestamp,
    random: Xoshiro256PlusPlus,
    weights: Vec<f64>,
    rates: Vec<MeasuredRates>,
    /// How often any worker was degraded.
    degradation_count: u32,
}

fn get_role(worker: WorkerIndex) -> Role {
    [Role::Prefill, Role::Decode][worker as usize % 2]
}

fn get_profile() -> WorkerProfile {
    HardwareProfile::default().scale_to(&ModelConfig::default())
}

impl Fleet {
    fn new(worker_count: u32) -> Self {
        let mut monitor = HealthMonitor::new(1);
        for worker in 0..worker_count {
            let counters = WorkerCounters::default();
            monitor.add_worker(worker, get_role(worker), &get_profile(), &counters);
            monitor.record_report(worker, get_role(worker), &counters);
        }
        let mut fleet = Self {
            monitor,
            now: Timestamp::ZERO,
            random: Xoshiro256PlusPlus::seed_from_u64(2),
            weights: vec![1.0; worker_count as usize],
            rates: vec![MeasuredRates::default(); worker_count as usize],
            degradation_count: 0,
        };
        fleet.run_for(10.0, |_, _, _| Some(NORMAL_DELAY));
        fleet
    }

    /// `get_delay` takes the reader, the source and a random number below 1. `None` is a failure.
    fn run_for(&mut self, seconds: f64, get_delay: impl Fn(u32, u32, f64) -> Option<Duration>) {
        for _ in 0..(seconds * SLOTS_PER_SECOND as f64) as u64 {
            self.now += SLOT_DURATION;
            self.monitor.handle_tick(self.now);
            let mut fetches = Vec::new();
            while let Some(action) = self.monitor.poll_action() {
                match action {
                    HealthAction::SetUsability(worker, weight) => {
                        self.weights[worker as usize] = weight;
                        self.degradation_count += u32::from(weight < 1.0);
                    }
                    HealthAction::SetRates(worker, rates) => self.rates[worker as usize] = rates,
                    HealthAction::Probe { reader, source } => fetches.push((reader, source)),
                }
            }
            let select_workers = |min_weight: f64| -> Vec<u32> {
                let workers = 0..self.weights.len() as u32;
                (workers.filter(|worker| self.weights[*worker as usize] >= min_weight)).collect()
            };
            let sources = select_workers(INTERMITTENT_WEIGHT);
            for reader in select_workers(1.0) {
                let sources = sources.choose_multiple(&mut self.random, 2);
                fetches.extend(sources.map(|&source| (reader, source)));
            }
            for (reader, source) in fetches.into_iter().filter(|pair| pair.0 != pair.1) {
                let delay = get_delay(reader, source, self.random.random());
                let id = NodeId::from((0, 0, 0));
                let (elapsed, byte_count) = (delay.unwrap_or_default(), 40_000);
                let sample = FetchSample::new(id, byte_count, elapsed, elapsed, delay.is_none());
                self.monitor.record_fetch(self.now, reader, source, &sample);
            }
        }
    }

    fn list_degraded_workers(&self) -> Vec<u32> {
        let workers = 0..self.weights.len() as u32;
        (workers.filter(|worker| self.weights[*worker as usize] < 1.0)).collect()
    }
}

#[test]
fn a_partitioned_machine_is_degraded_alone_and_returns_after_healing() {
    let mut fleet = Fleet::new(200);
    let partition = |reader, source, _| ((reader < 25) == (source < 25)).then_some(NORMAL_DELAY);
    fleet.run_for(1.2, partition);
    assert_eq!(fleet.list_degraded_workers(), Vec::from_iter(0..25));
    assert_eq!(fleet.weights[0], 0.0);
    let evidence = fleet.monitor.describe_degradation(0).unwrap();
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
    assert_eq!((fleet.weights[3], fleet.degradation_count), (1.0, 1));
}

#[test]
fn a_joining_worker_that_no_peer_can_reach_is_degraded_before_it_is_a_source() {
    let mut fleet = Fleet::new(10);
    let counters = WorkerCounters::default();
    fleet
        .monitor
        .add_worker(10, get_role(10), &get_profile(), &counters);
    fleet.monitor.record_report(10, get_role(10), &counters);
    // The fleet's own fetches leave out a worker of weight 0.
    fleet.weights.push(0.0);
    fleet.rates.push(MeasuredRates::default());
    fleet.run_for(2.0, |_, source, _| (source != 10).then_some(NORMAL_DELAY));
    assert!(fleet.monitor.describe_degradation(10).is_some());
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
    assert!(fleet.weights.iter().all(|weight| *weight > 0.0));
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
fn a_slow_ssd_is_learned_and_then_tried_again() {
    let mut fleet = Fleet::new(4);
    let nominal_rate = get_profile().ssd_read_bytes_per_second.unwrap();
    let counters = WorkerCounters {
        disk_read_time: Duration::from_secs(1),
        ssd_read_bytes: (nominal_rate / 20.0) as u64,
        ..WorkerCounters::default()
    };
    fleet.monitor.record_report(1, get_role(1), &counters);
    fleet.run_for(0.1, |_, _, _| Some(NORMAL_DELAY));
    let share = fleet.rates[1].ssd_read.unwrap() / nominal_rate;
    assert!((0.05..0.06).contains(&share), "{share}");
    assert!(
        fleet
            .monitor
            .describe_degradation(1)
            .unwrap()
            .contains("SSD reads at 5%")
    );
    fleet.run_for(10.0, |_, _, _| Some(NORMAL_DELAY));
    assert_eq!(fleet.rates[1].ssd_read, Some(nominal_rate));
    assert_eq!(fleet.monitor.describe_degradation(1), None);
}
