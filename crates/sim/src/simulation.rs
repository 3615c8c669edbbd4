//! The event loop, from the cluster's start to its report.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use kvfleet_bench::{
    Arrival, Fault, FleetObservations, Recorder, Report, RunPlan, ViolationKind, Violations,
};
use kvfleet_config::Config;
use kvfleet_model::derive_namespace;
use kvfleet_protocol::{Prompt, RequestId, Role, Timestamp};
use kvfleet_worker::{PlaceholderEngine, SimulatedEngine};
use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;
use rustc_hash::FxHashSet;
use slab::Slab;

use crate::Scenario;
use crate::clients::Client;
use crate::event::{Event, Input};
use crate::faults::FaultState;
use crate::fidelity::Fidelity;
use crate::monitor::Monitor;
use crate::network::Network;
use crate::node::{Node, Process};
use crate::pipeline::{AnswerChecker, Arrivals, RecordSink, spawn_arrival_thread};
use crate::queue::{END_OF_TIME, NodeTimers};

/// The time from the nodes' start to the workload's, beyond a few network round trips.
const STARTUP_TIME: Duration = Duration::from_secs(2);
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// How long an idle cluster may take to become clean. Demotion holds pins until it has written
/// what DRAM holds, which takes three minutes at full size.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(300);
/// More events than this at one instant mean that a state machine makes no progress.
const MAX_EVENTS_PER_INSTANT: u64 = 10_000_000;

/// Runs `scenario`. `report_progress` gets the simulated time once for each simulated second.
pub fn run_simulation(
    scenario: &Scenario,
    report_progress: &dyn Fn(Duration),
) -> anyhow::Result<Report> {
    if scenario.has_real_payloads {
        Simulation::<SimulatedEngine>::new(scenario)?.run_to_end(report_progress)
    } else {
        Simulation::<PlaceholderEngine>::new(scenario)?.run_to_end(report_progress)
    }
}

pub(crate) struct Simulation<E: Fidelity> {
    pub scenario: Scenario,
    /// The scenario's, adjusted for the workload.
    pub config: Config,
    pub plan: RunPlan,
    pub engine: E,
    pub now: Timestamp,
    /// When the workload starts. Reports and faults count time from here.
    pub origin: Timestamp,
    pub random: Xoshiro256PlusPlus,
    pub network: Network<E::Payload>,
    pub timers: NodeTimers,
    pub nodes: Vec<Node<E>>,

    pub arrivals: Arrivals,
    pub next_arrival: Option<(Arrival, Arc<Prompt>)>,
    pub clients: Slab<Client>,
    pub serial_number: u64,
    /// Requests whose clients have left, so that their events mean nothing.
    pub abandoned_requests: FxHashSet<RequestId>,
    pub checker: AnswerChecker,

    pub faults: Vec<FaultState<E::Payload>>,
    pub fault_records: Vec<Fault>,
    pub unhealed_fault_count: usize,
    /// Pairs of a frame count and the index of the fault that it starts.
    pub frame_triggers: Vec<(u64, usize)>,
    pub frame_count: u64,

    pub monitor: Monitor,
    pub prefilled_requests: FxHashSet<RequestId>,
    /// Those that no client's record shows.
    pub violations: Violations,
    /// The last sample at which a request or a fault was open or still to come.
    last_busy_at: Timestamp,
    event_count: u64,
}

impl<E: Fidelity> Simulation<E> {
    fn new(scenario: &Scenario) -> anyhow::Result<Self> {
        let (config, workload) = scenario.create_workload()?;
        let plan = workload.get_plan().clone();
        let (end, max_end) = (
            plan.scored_time.end,
            Duration::from_nanos(END_OF_TIME.0 / 2),
        );
        ensure!(
            end < max_end,
            "the run ends at {end:?}, but the limit is {} hours",
            max_end.as_secs() / 3600
        );
        let hot_chain = plan.hot_time.as_ref().map(|_| {
            let namespace = derive_namespace(&config.model, &plan.tenants[0].name, None);
            E::build_prompt(&workload.get_hot_prefix(), namespace, &config.model).chain
        });
        let engine = E::create_engine(&config.model);
        let sink = if scenario.faults.is_empty() && scenario.restart_share_per_minute == 0.0 {
            RecordSink::Recorder(Box::new(Recorder::new(plan.clone(), Vec::new(), true)))
        } else {
            RecordSink::Buffer(Vec::new())
        };
        let conditions = scenario.network;
        let round_trip =
            conditions.report_delay + 2 * (conditions.latency + conditions.latency_jitter);
        let origin = Timestamp::ZERO + STARTUP_TIME + 4 * round_trip;
        let mut simulation = Self {
            now: Timestamp::ZERO,
            origin,
            random: Xoshiro256PlusPlus::seed_from_u64(plan.seed ^ 1 << 63),
            network: Network::new(scenario.topology, conditions, !plan.seed),
            timers: NodeTimers::new(scenario.topology.get_node_count()),
            nodes: create_nodes(scenario),
            arrivals: spawn_arrival_thread::<E>(workload),
            next_arrival: None,
            clients: Slab::new(),
            serial_number: 0,
            abandoned_requests: FxHashSet::default(),
            checker: AnswerChecker::spawn(engine.clone(), sink),
            faults: Vec::new(),
            fault_records: Vec::new(),
            unhealed_fault_count: 0,
            frame_triggers: Vec::new(),
            frame_count: 0,
            monitor: Monitor::new(&plan, hot_chain.unwrap_or_default()),
            prefilled_requests: FxHashSet::default(),
            violations: Violations::default(),
            last_busy_at: origin,
            event_count: 0,
            scenario: scenario.clone(),
            config,
            plan,
            engine,
        };
        simulation.network.queue.push(origin, None, Event::Sample);
        simulation.schedule_faults()?;
        simulation.schedule_next_arrival();
        for node in 0..simulation.nodes.len() {
            simulation.restart_node(node);
        }
        Ok(simulation)
    }

    fn run_to_end(mut self, report_progress: &dyn Fn(Duration)) -> anyhow::Result<Report> {
        let started_at = Instant::now();
        let mut speed = None;
        let mut first_event_of_instant = 0;
        loop {
            self.dispatch_ready_inputs();
            let (timer_at, node) = self.timers.get_first();
            let (at, event) = match self.network.queue.pop_until(timer_at) {
                Some((at, event)) => (at, Some(event)),
                None => (timer_at, None),
            };
            self.event_count += 1;
            if at > self.now {
                (self.now, first_event_of_instant) = (at, self.event_count);
            } else if self.event_count - first_event_of_instant > MAX_EVENTS_PER_INSTANT {
                anyhow::bail!(
                    "{} makes no progress at {:?}",
                    self.nodes[node].name,
                    self.now - self.origin
                );
            }
            match event {
                None => self.dispatch_input(node, Input::Timeout),
                Some(Event::Sample) => {
                    let elapsed = self.now - self.origin;
                    report_progress(elapsed);
                    if elapsed >= self.plan.scored_time.end {
                        speed.get_or_insert_with(|| elapsed.div_duration_f64(started_at.elapsed()));
                    }
                    if self.handle_sample() {
                        return Ok(self.create_report(speed.unwrap_or_default()));
                    }
                }
                Some(event) => self.handle_event(event),
            }
        }
    }

    #[inline]
    fn dispatch_ready_inputs(&mut self) {
        while let Some((node, input)) = self.network.ready_inputs.pop_front() {
            self.dispatch_input(node, input);
        }
    }

    #[inline]
    fn handle_event(&mut self, event: Event<E::Payload>) {
        let delivery = match event {
            Event::Packet { key, side, packet } => {
                self.network.receive_packet(self.now, key, side, packet)
            }
            Event::HeldPacket { key, side } => {
                self.network.receive_held_packet(self.now, key, side)
            }
            Event::DelayedInput {
                node,
                incarnation,
                input,
            } => (self.network.hosts[node].incarnation == incarnation).then_some((node, *input)),
            Event::Redial { node, peer } => return self.network.dial_peer(self.now, node, peer),
            Event::Arrival => return self.handle_arrival(),
            Event::Client(key, event) => return self.handle_client_event(key, event),
            Event::Fault(index, stage) => return self.handle_fault_stage(index, stage),
            Event::Sample => None,
        };
        if let Some((node, input)) = delivery {
            self.dispatch_ready_inputs();
            self.dispatch_input(node, input);
        }
    }

    /// Returns whether the run is over.
    fn handle_sample(&mut self) -> bool {
        self.sample_workers();
        let next_sample_at = self.now + SAMPLE_INTERVAL;
        self.schedule_client_expiries(next_sample_at);
        self.network.queue.push(next_sample_at, None, Event::Sample);
        if self.now < self.origin + self.plan.scored_time.end
            || !self.clients.is_empty()
            || self.unhealed_fault_count > 0
        {
            self.last_busy_at = self.now;
            return false;
        }
        self.now - self.last_busy_at > SETTLE_TIMEOUT
            || self.find_unready_node().is_none() && self.get_fleet_state().is_clean()
    }

    /// Returns the name of a node that is not serving, or has not rejoined the whole cluster.
    fn find_unready_node(&self) -> Option<&str> {
        let worker_count = self.scenario.topology.get_workers().len();
        let unready_node = self.nodes.iter().find(|node| match &node.process {
            Some(Process::Scheduler(scheduler)) => {
                let overview = scheduler.get_overview();
                let active_count = overview.prefill_workers.active + overview.decode_workers.active;
                !overview.is_ready
                    || !overview.is_index_complete
                    || active_count as usize != worker_count
            }
            Some(Process::Gateway(gateway)) => {
                !gateway.is_ready() || gateway.get_connected_worker_count() != worker_count
            }
            Some(Process::Worker(process)) => !process.worker.is_ready(),
            None => true,
        });
        unready_node.map(|node| node.name.as_str())
    }

    fn create_report(mut self, speed: f64) -> Report {
        if let Some(name) = self.find_unready_node().map(str::to_owned) {
            self.violations.add_violation(ViolationKind::Leak, || {
                format!("{name} did not rejoin the cluster")
            });
        }
        let state = Some(self.get_fleet_state());
        for node in self.scenario.topology.get_nodes(Role::Gateway) {
            self.stop_node(node);
        }
        let history = self.checker.finish_history();
        let recorder = match history.sink {
            RecordSink::Recorder(recorder) => *recorder,
            RecordSink::Buffer(records) => {
                let mut recorder = Recorder::new(self.plan, self.fault_records, true);
                records
                    .iter()
                    .for_each(|record| recorder.add_record(record));
                recorder
            }
        };
        let mut report = recorder.create_report(FleetObservations {
            usage: Some(self.monitor.usage.into_usage()),
            prefilled_requests: self.prefilled_requests,
            state,
            ..FleetObservations::default()
        });
        for (kind, summary) in self.violations.0 {
            let total = report.check.violations.0.entry(kind).or_default();
            total.count += summary.count;
            total.examples.extend(summary.examples);
        }
        report.hot_prefix_copies = self.monitor.hot_prefix_copies;
        let counters = self.monitor.gateway_counters;
        let counts = [
            ("events", self.event_count),
            ("frames", self.frame_count),
            ("hedges", counters.hedge_count),
            ("failed_reservations", counters.failed_reservation_count),
            ("migrations", counters.migration_count),
            ("worker_failures", counters.worker_failure_count),
            // The upper half, which a float holds exactly.
            ("history_digest", history.digest >> 32),
        ];
        let figures = counts
            .into_iter()
            .map(|(name, count)| (name.to_owned(), count as f64));
        report.figures.extend(figures);
        let errors = self.monitor.error_counts.into_iter();
        report
            .figures
            .extend(errors.map(|(code, count)| (format!("error_{code}"), count as f64)));
        report.figures.insert("times_real_time".to_owned(), speed);
        report
    }
}

/// Stragglers are spread evenly over the workers of each role.
fn create_nodes<E: Fidelity>(scenario: &Scenario) -> Vec<Node<E>> {
    let topology = scenario.topology;
    let create_node = |node| {
        let position = (node - topology.get_nodes(topology.get_role(node)).start) as f64;
        let count_stragglers = |node_count: f64| (node_count * scenario.straggler_share).round();
        let is_straggler = count_stragglers(position + 1.0) > count_stragglers(position);
        Node::new(
            topology.get_name(node),
            if is_straggler {
                scenario.straggler_speed
            } else {
                1.0
            },
        )
    };
    (0..topology.get_node_count()).map(create_node).collect()
}
