//! What only the simulator can see: counters, stores and plans.

use std::collections::BTreeMap;

use kvfleet_bench::{FleetState, RequestClass, RunPlan, UsageMeter};
use kvfleet_gateway::requests::RequestCounters;
use kvfleet_protocol::{Assignment, BlockKey, Chain, NodeId, Reservation, Tier};

use crate::clients::get_client_slot;
use crate::fidelity::Fidelity;
use crate::node::Process;
use crate::simulation::Simulation;
use crate::topology::{NodeIndex, to_node_index};

pub(crate) struct Monitor {
    pub usage: UsageMeter,
    /// Empty unless the workload has a hot prefix.
    hot_chain: Chain,
    /// One for each second.
    pub hot_prefix_copies: Vec<f64>,
    /// Refusals and failures by their code.
    pub error_counts: BTreeMap<&'static str, u64>,
    pub gateway_counters: RequestCounters,
}

impl Monitor {
    pub fn new(plan: &RunPlan, hot_chain: Chain) -> Self {
        Self {
            usage: UsageMeter::new(plan),
            hot_chain,
            hot_prefix_copies: Vec::new(),
            error_counts: BTreeMap::new(),
            gateway_counters: RequestCounters::default(),
        }
    }

    pub fn add_gateway_counters(&mut self, counters: RequestCounters) {
        let total = &mut self.gateway_counters;
        total.hedge_count += counters.hedge_count;
        total.failed_reservation_count += counters.failed_reservation_count;
        total.migration_count += counters.migration_count;
        total.worker_failure_count += counters.worker_failure_count;
    }
}

impl<E: Fidelity> Simulation<E> {
    pub(crate) fn sample_workers(&mut self) {
        let (elapsed, topology) = (self.now - self.origin, self.scenario.topology);
        for (worker_index, node) in topology.get_workers().enumerate() {
            if let Some(counters) = self.get_worker(node).map(|worker| worker.get_counters()) {
                let (name, role) = (&self.nodes[node].name, topology.get_role(node));
                self.monitor
                    .usage
                    .add_sample(elapsed, worker_index, name, role, &counters);
            }
        }
        self.monitor.usage.finish_round(elapsed);
        if !self.monitor.hot_chain.is_empty() && elapsed <= self.plan.scored_time.end {
            let block_count: usize = topology
                .get_workers()
                .map(|node| self.count_hot_blocks(node))
                .sum();
            let copy_count = block_count as f64 / self.monitor.hot_chain.len() as f64;
            self.monitor.hot_prefix_copies.push(copy_count);
        }
    }

    /// Returns the blocks of the hot prefix that the node holds in either tier.
    pub(crate) fn count_hot_blocks(&self, node: NodeIndex) -> usize {
        let chain = &self.monitor.hot_chain;
        let workers = self.get_worker(node).into_iter();
        let locations =
            workers.flat_map(|worker| worker.get_store().locate(chain, 0..chain.len() as u32));
        locations.map(|location| location.blocks.len()).sum()
    }

    /// Notes, once for each attempt, where the request runs and whether it needs an SSD read.
    pub(crate) fn observe_reservation(&mut self, worker: NodeId, reservation: &Reservation) {
        let Reservation {
            attempt,
            plan,
            prompt,
            ..
        } = reservation;
        let slot = get_client_slot(attempt.request);
        let is_current = self
            .clients
            .get(slot)
            .is_some_and(|client| client.request_id == Some(attempt.request));
        if worker != plan.decode.worker || !is_current {
            return;
        }
        let is_served_from_ssd = self.clients[slot].record.class == RequestClass::FollowUp
            && (plan.prefill.iter().chain([&plan.decode]))
                .any(|assignment| self.needs_ssd_read(&prompt.chain, assignment));
        self.clients[slot].record.is_served_from_ssd = is_served_from_ssd;
        self.clients[slot].plan = Some(plan.clone());
    }

    /// Returns whether the worker, or the first source of one of its fetches, has some of the
    /// blocks that it is to provide on SSD only.
    fn needs_ssd_read(&self, chain: &[BlockKey], assignment: &Assignment) -> bool {
        let is_on_ssd = |worker: NodeId, blocks: std::ops::Range<u32>| {
            self.get_worker(to_node_index(worker))
                .is_some_and(|worker| {
                    worker
                        .get_store()
                        .locate(chain, blocks)
                        .iter()
                        .any(|location| location.tier == Tier::Ssd)
                })
        };
        let mut local_start = 0;
        for step in &assignment.fetches {
            let local_blocks =
                std::mem::replace(&mut local_start, step.blocks.end)..step.blocks.start;
            if !local_blocks.is_empty() && is_on_ssd(assignment.worker, local_blocks)
                || step
                    .sources
                    .first()
                    .is_some_and(|&source| is_on_ssd(source, step.blocks.clone()))
            {
                return true;
            }
        }
        local_start < assignment.block_count
            && is_on_ssd(assignment.worker, local_start..assignment.block_count)
    }

    pub(crate) fn get_fleet_state(&self) -> FleetState {
        let mut state = FleetState::default();
        for node in &self.nodes {
            let name = node.name.clone();
            match &node.process {
                Some(Process::Scheduler(scheduler)) => {
                    drop(state.schedulers.insert(name, scheduler.get_state()))
                }
                Some(Process::Gateway(gateway)) => {
                    drop(state.gateways.insert(name, gateway.get_state()))
                }
                Some(Process::Worker(process)) => {
                    drop(state.workers.insert(name, process.worker.get_state()))
                }
                None => {}
            }
        }
        state
    }
}
