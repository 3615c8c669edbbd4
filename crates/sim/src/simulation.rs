//! One simulation, from the cluster's start to its report.
//!
//! The shards run between global events. Those are faults and samples, which see every node.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use kvfleet_bench::{Fault, Recorder, Report, UsageMeter};
use kvfleet_model::{derive_namespace, mix};
use kvfleet_protocol::{Chain, Role, Timestamp};
use kvfleet_worker::engine::simulated::{PlaceholderBlocks, RealBlocks};
use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::clients::Clients;
use crate::deployments::Deployments;
use crate::event::Input;
use crate::fabric::{Fabric, get_fabric_node};
use crate::faults::{FaultStage, FaultState};
use crate::network::NetworkFaults;
use crate::node::Node;
use crate::parallel::{ShardRunner, divide_nodes};
use crate::payload_mode::PayloadMode;
use crate::pipeline::{AnswerChecker, RecordSink, spawn_arrival_thread};
use crate::queue::END_OF_TIME;
use crate::shard::{Setup, Shard};
use crate::topology::NodeIndex;
use crate::{FaultTrigger, Scenario};

/// The time from the nodes' start to the workload's, beyond a few network round trips.
const STARTUP_TIME: Duration = Duration::from_secs(2);
pub(crate) const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// How long an idle cluster may take to become clean. Demotion holds pins until it has written
/// what DRAM holds, which takes three minutes at full size.
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(300);
/// The virtual time that is left for the last answers and faults to end.
const MIN_TIME_AFTER_ARRIVALS: Duration = Duration::from_secs(6 * 3600);

/// Runs `scenario`, and calls `report_progress` after each simulated second.
pub fn run_simulation(scenario: &Scenario, report_progress: &dyn Fn()) -> anyhow::Result<Report> {
    if scenario.has_real_payloads {
        Simulation::<RealBlocks>::new(scenario)?.run_to_end(report_progress)
    } else {
        Simulation::<PlaceholderBlocks>::new(scenario)?.run_to_end(report_progress)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum GlobalEvent {
    Sample,
    Fault(usize, FaultStage),
    /// The operator sets the traffic rules on every scheduler.
    SetRules {
        is_rollback: bool,
    },
}

pub(crate) struct Simulation<E: PayloadMode> {
    pub setup: Arc<Setup<E>>,
    pub now: Timestamp,
    pub shards: Vec<Shard<E>>,
    pub random: Xoshiro256PlusPlus,
    pub faults: Vec<FaultState<E::Payload>>,
    pub network_faults: NetworkFaults,
    pub fault_records: Vec<Fault>,
    /// Pairs of a frame count and the index of the fault that it starts.
    pub frame_triggers: BTreeSet<(u64, usize)>,
    pub usage: UsageMeter,
    /// Empty unless the workload has a hot prefix.
    pub hot_chain: Chain,
    /// One for each second.
    pub hot_prefix_copies: Vec<f64>,
    events: BTreeSet<(Timestamp, GlobalEvent)>,
    runner: ShardRunner<E::Payload>,
}

impl<E: PayloadMode> Simulation<E> {
    fn new(scenario: &Scenario) -> anyhow::Result<Self> {
        let (config, workload) = scenario.create_workload()?;
        let (plan, network) = (workload.get_plan().clone(), scenario.network);
        let round_trip = network.report_delay.saturating_add(
            network
                .latency
                .saturating_add(network.latency_jitter)
                .saturating_mul(2),
        );
        let origin = Timestamp::ZERO + STARTUP_TIME + round_trip.saturating_mul(4);
        let max_hours =
            (END_OF_TIME.as_secs_f64() as u64 - MIN_TIME_AFTER_ARRIVALS.as_secs()) / 3600;
        ensure!(
            origin + plan.scored_time.end + MIN_TIME_AFTER_ARRIVALS < END_OF_TIME,
            "the run is longer than the limit of {max_hours} hours"
        );
        network.validate()?;
        let topology = scenario.topology;
        topology.validate_locations()?;
        let domain_count = topology.get_domain_count() as u32;
        ensure!(
            scenario.domain_routing.is_none()
                || [topology.schedulers, topology.gateways] == [domain_count; 2],
            "--independent-domains needs one scheduler and one gateway for each of the {domain_count} domains, so it cannot be used with --find fleet"
        );
        let hot_chain = plan.hot_time.as_ref().map(|_| {
            let namespace = derive_namespace(&config.model, &plan.tenants[0].name, None);
            E::build_prompt(&workload.get_hot_prefix(), namespace, &config.model).chain
        });
        let deployments = Arc::new(Deployments::new(scenario, &config, &plan)?);
        let sink = if scenario.faults.is_empty() && scenario.restart_share_per_minute == 0.0 {
            RecordSink::Recorder(Box::new(Recorder::new(plan.clone(), Vec::new(), true)))
        } else {
            RecordSink::Buffer(Vec::new())
        };
        let checker = AnswerChecker::spawn(deployments.clone(), plan.clone(), sink);
        let clients = Clients::new(
            scenario,
            &plan,
            origin,
            spawn_arrival_thread(workload, deployments.clone()),
            checker,
        );
        // Only a single shard can stop after a given event.
        let has_frame_trigger = scenario
            .faults
            .iter()
            .any(|fault| matches!(fault.trigger, FaultTrigger::Frame(_)));
        let node_ranges = divide_nodes(
            scenario.topology,
            if has_frame_trigger {
                1
            } else {
                scenario.thread_count
            },
        );
        let shard_indices = node_ranges
            .iter()
            .zip(0..)
            .flat_map(|(nodes, index)| nodes.clone().map(move |_| index))
            .collect();
        let setup = Arc::new(Setup {
            scenario: scenario.clone(),
            config,
            plan,
            deployments,
            origin,
            shard_indices,
        });
        let mut simulation = Self {
            now: Timestamp::ZERO,
            shards: node_ranges
                .iter()
                .map(|nodes| Shard::new(setup.clone(), nodes.clone(), node_ranges.len()))
                .collect(),
            random: Xoshiro256PlusPlus::seed_from_u64(!mix(setup.plan.seed)),
            faults: Vec::new(),
            network_faults: NetworkFaults::default(),
            fault_records: Vec::new(),
            frame_triggers: BTreeSet::new(),
            usage: UsageMeter::new(&setup.plan),
            hot_chain: hot_chain.unwrap_or_default(),
            hot_prefix_copies: Vec::new(),
            events: [(origin, GlobalEvent::Sample)].into(),
            runner: ShardRunner::new(scenario, &node_ranges)?,
            setup,
        };
        simulation.get_gateway_shard().clients = Some(Box::new(clients));
        simulation.schedule_faults()?;
        let first_rules_at = (!scenario.fixed_shares.is_empty()).then_some(Duration::ZERO);
        for (time, is_rollback) in [
            (first_rules_at, false),
            (scenario.workload.deployments.rollback, true),
        ] {
            if let Some(time) = time {
                simulation.schedule_event(origin + time, GlobalEvent::SetRules { is_rollback });
            }
        }
        for node in 0..scenario.topology.get_node_count() {
            simulation.get_shard(node).restart_node(node);
        }
        Ok(simulation)
    }

    fn run_to_end(mut self, report_progress: &dyn Fn()) -> anyhow::Result<Report> {
        let (origin, scored_time) = (self.setup.origin, &self.setup.plan.scored_time);
        let (start, end) = (origin + scored_time.start, origin + scored_time.end);
        // The virtual and the wall-clock time of the last sample before the scored time.
        let mut timing_start = (origin, Instant::now());
        let mut speed = None;
        let mut last_busy_at = origin;
        loop {
            match self.advance_to_global_event() {
                GlobalEvent::Fault(index, stage) => self.handle_fault_stage(index, stage),
                GlobalEvent::SetRules { is_rollback } => {
                    let rules = self
                        .setup
                        .deployments
                        .create_rules(&self.setup.scenario, is_rollback);
                    for node in self.setup.scenario.topology.get_nodes(Role::Scheduler) {
                        self.get_shard(node)
                            .ready_inputs
                            .push_back((node, Input::SetRules(rules.clone())));
                    }
                }
                GlobalEvent::Sample => {
                    report_progress();
                    self.sample_workers();
                    self.collect_prefilled_requests();
                    if self.now <= start {
                        timing_start = (self.now, Instant::now());
                    } else if self.now >= end && speed.is_none() {
                        let (at, instant) = timing_start;
                        speed = Some((self.now - at).div_duration_f64(instant.elapsed()));
                    }
                    if self.now < end
                        || !self.events.is_empty()
                        || !self.get_clients().is_finished()
                    {
                        // An SSD job pins its blocks, and on a slow disk it outlasts the timeout.
                        last_busy_at = (self.setup.scenario.topology.get_workers())
                            .map(|node| self.get_node(node).devices.get_ssd_idle_time())
                            .fold(self.now, Timestamp::max);
                    } else if self.now - last_busy_at > CLEANUP_TIMEOUT || self.is_settled() {
                        if let Some(&(count, _)) = self.frame_triggers.first() {
                            let frame_count = self.get_gateway_shard().frame_count;
                            bail!(
                                "--fault at frame-{count} never started, because the run has {frame_count} frames"
                            );
                        }
                        return Ok(self.create_report(speed.unwrap_or_default()));
                    }
                    self.schedule_event(self.now + SAMPLE_INTERVAL, GlobalEvent::Sample);
                }
            }
        }
    }

    fn advance_to_global_event(&mut self) -> GlobalEvent {
        let &(at, event) = self
            .events
            .first()
            .expect("the next sample is always scheduled");
        let frame_trigger = self.frame_triggers.first().copied();
        self.get_gateway_shard().frame_limit = frame_trigger.map_or(u64::MAX, |(count, _)| count);
        self.shards
            .iter_mut()
            .for_each(Shard::dispatch_ready_inputs);
        self.runner.run_shards(&mut self.shards, at);
        if let Some((count, index)) = frame_trigger
            && self.get_gateway_shard().frame_count >= count
        {
            self.frame_triggers.pop_first();
            self.now = self.get_gateway_shard().now;
            return GlobalEvent::Fault(index, FaultStage::Start);
        }
        self.events.pop_first();
        self.now = at;
        self.shards.iter_mut().for_each(|shard| shard.now = at);
        event
    }

    pub fn schedule_event(&mut self, at: Timestamp, event: GlobalEvent) {
        self.events.insert((at, event));
    }

    pub fn get_node(&self, node: NodeIndex) -> &Node<E> {
        self.shards[usize::from(self.setup.shard_indices[node])].get_node(node)
    }

    pub fn get_shard(&mut self, node: NodeIndex) -> &mut Shard<E> {
        &mut self.shards[usize::from(self.setup.shard_indices[node])]
    }

    pub fn get_gateway_shard(&mut self) -> &mut Shard<E> {
        self.get_shard(self.setup.scenario.topology.get_nodes(Role::Gateway).start)
    }

    pub fn get_fabric(&mut self) -> &mut Fabric {
        &mut self
            .get_shard(get_fabric_node(self.setup.scenario.topology))
            .fabric
    }

    pub fn get_clients(&mut self) -> &mut Clients {
        self.get_gateway_shard().get_clients()
    }
}
