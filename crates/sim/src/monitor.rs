//! What only the simulator can see: counters, stores and the nodes' final state.

use kvfleet_bench::{FleetObservations, FleetState, FleetUsage, Recorder, Report, ViolationKind};
use kvfleet_gateway::requests::{DeletionOutcome, RequestCounters};
use kvfleet_protocol::Role;

use crate::node::{Node, Process};
use crate::payload_mode::PayloadMode;
use crate::pipeline::RecordSink;
use crate::simulation::{SAMPLE_INTERVAL, Simulation};
use crate::topology::NodeIndex;

impl<E: PayloadMode> Simulation<E> {
    pub(crate) fn sample_workers(&mut self) {
        let (elapsed, topology) = (self.now - self.setup.origin, self.setup.scenario.topology);
        for (worker_index, node) in topology.get_workers().enumerate() {
            let host = self.shards[usize::from(self.setup.shard_indices[node])].get_node(node);
            if let Some(worker) = host.get_worker() {
                self.usage.add_sample(
                    elapsed,
                    worker_index,
                    &host.name,
                    worker.get_role(),
                    &worker.get_counters(),
                );
            }
        }
        self.usage.finish_round(elapsed);
        let is_scored = (elapsed.checked_sub(SAMPLE_INTERVAL))
            .is_some_and(|start| self.setup.plan.scored_time.contains(&start));
        let now = self.now;
        (self.get_fabric()).finish_sample(now, SAMPLE_INTERVAL * u32::from(is_scored));
        if !self.hot_chain.is_empty() && elapsed <= self.setup.plan.scored_time.end {
            let block_count: usize = topology
                .get_workers()
                .map(|node| self.count_hot_blocks(node))
                .sum();
            self.hot_prefix_copies
                .push(block_count as f64 / self.hot_chain.len() as f64);
        }
    }

    /// Passes the prefill work since the last call to the clients' audit of refused requests.
    pub(crate) fn collect_prefilled_requests(&mut self) {
        let request_ids = (self.shards.iter_mut())
            .flat_map(|shard| shard.prefilled_requests.drain(..))
            .collect();
        self.get_clients().record_prefills(request_ids);
    }

    /// Returns the blocks of the hot prefix that the node holds in either tier.
    pub(crate) fn count_hot_blocks(&self, node: NodeIndex) -> usize {
        let chain = &self.hot_chain;
        let workers = self.get_node(node).get_worker().into_iter();
        let locations =
            workers.flat_map(|worker| worker.get_store().locate(chain, 0..chain.len() as u32));
        locations.map(|location| location.blocks.len()).sum()
    }

    pub(crate) fn is_settled(&self) -> bool {
        self.find_unready_node().is_none()
            && self.get_fleet_state().is_clean()
            && self.find_deleted_block_holder().is_none()
    }

    /// Returns a worker whose store or disk has blocks from before a confirmed deletion.
    fn find_deleted_block_holder(&self) -> Option<&Node<E>> {
        let deleted_owners: Vec<_> = (self.shards.iter())
            .flat_map(|shard| &shard.deletions)
            .filter(|(_, outcome)| matches!(outcome, Some(DeletionOutcome::Accepted(_))))
            .map(|&(owner, _)| Some(owner))
            .collect();
        let mut nodes = self.iter_nodes().filter(|_| !deleted_owners.is_empty());
        nodes.find(|node| {
            let stores = node
                .get_worker()
                .into_iter()
                .map(|worker| worker.get_store());
            let mut owners = stores
                .flat_map(|store| store.list_owners())
                .chain(node.drives.list_owners());
            owners.any(|owner| deleted_owners.contains(&owner))
        })
    }

    pub(crate) fn create_report(mut self, speed: f64) -> Report {
        let state = Some(self.get_fleet_state());
        let unready_node = self.find_unready_node().map(|node| node.name.clone());
        let deleted_block_holder = (self.find_deleted_block_holder()).map(|node| node.name.clone());
        let mut figures = self.collect_figures();
        let clients = self
            .get_gateway_shard()
            .clients
            .take()
            .expect("the gateways' shard has the clients");
        let scale = (self.setup.config.hardware).get_scale(&self.setup.config.model);
        let shared_links = self.get_fabric().get_usage(scale);
        let history = clients.checker.finish_history();
        let recorder = match history.sink {
            RecordSink::Recorder(recorder) => *recorder,
            RecordSink::Buffer(records) => {
                let mut recorder = Recorder::new(self.setup.plan.clone(), self.fault_records, true);
                records
                    .iter()
                    .for_each(|record| recorder.add_record(record));
                recorder
            }
        };
        let mut report = recorder.create_report(FleetObservations {
            usage: Some(FleetUsage {
                shared_links,
                ..self.usage.into_usage()
            }),
            prefilled_requests: clients.prefilled_requests,
            state,
            ..FleetObservations::default()
        });
        let violations = &mut report.check.violations;
        if let Some(name) = unready_node {
            violations.add_violation(ViolationKind::Leak, || {
                format!("{name} did not rejoin the cluster")
            });
        }
        if let Some(name) = deleted_block_holder {
            violations.add_violation(ViolationKind::Leak, || {
                format!("{name} holds deleted blocks")
            });
        }
        let shard_violations = self.shards.into_iter().flat_map(|shard| shard.violations.0);
        let (rate_violations, rate_figures) = (clients.rate_checker)
            .map(|checker| {
                checker.finish_check(&self.setup.scenario, self.setup.plan.scored_time.end)
            })
            .unwrap_or_default();
        figures.extend(rate_figures);
        for (kind, summary) in shard_violations
            .chain(clients.violations.0)
            .chain(rate_violations.0)
        {
            let total = violations.0.entry(kind).or_default();
            total.count += summary.count;
            total.examples.extend(summary.examples);
        }
        figures.extend(history.sessions.figures);
        // The upper half, which a float holds exactly.
        figures.push(("history_digest".to_owned(), history.digest >> 32));
        figures.extend(
            clients
                .error_counts
                .into_iter()
                .map(|(code, count)| (format!("error_{code}"), count)),
        );
        report.figures.extend(
            figures
                .into_iter()
                .map(|(name, count)| (name, count as f64)),
        );
        report.figures.insert("times_real_time".to_owned(), speed);
        report.is_simulated = Some(true);
        report.hot_prefix_copies = self.hot_prefix_copies;
        report
    }

    fn collect_figures(&self) -> Vec<(String, u64)> {
        let mut counters = Vec::new();
        for node in self
            .setup
            .scenario
            .topology
            .get_nodes(Role::Gateway)
            .map(|node| self.get_node(node))
        {
            counters.extend(&node.past_counters);
            if let Some(Process::Gateway(gateway)) = &node.process {
                counters.push(gateway.get_counters());
            }
        }
        let sum_counters = |get: fn(&RequestCounters) -> u64| counters.iter().map(get).sum();
        let figures = [
            (
                "events",
                self.shards.iter().map(|shard| shard.event_count).sum(),
            ),
            (
                "frames",
                self.shards.iter().map(|shard| shard.frame_count).sum(),
            ),
            ("credited", sum_counters(|counters| counters.credited_count)),
            ("hedges", sum_counters(|counters| counters.hedge_count)),
            (
                "failed_reservations",
                sum_counters(|counters| counters.failed_reservation_count),
            ),
            (
                "flex_preemptions",
                sum_counters(|counters| counters.preemption_count),
            ),
            (
                "migrations",
                sum_counters(|counters| counters.migration_count),
            ),
            (
                "attachments",
                sum_counters(|counters| counters.attachment_count),
            ),
            (
                "worker_failures",
                sum_counters(|counters| counters.worker_failure_count),
            ),
        ];
        let overviews = self.iter_nodes().filter_map(|node| match &node.process {
            Some(Process::Scheduler(scheduler)) => Some(scheduler.get_overview()),
            _ => None,
        });
        // A scheduler that has restarted has missed some.
        let role_figures = (overviews.max_by_key(|overview| overview.role_switch_count))
            .filter(|_| self.setup.scenario.topology.elastic_workers > 0)
            .map(|overview| {
                [
                    ("role_switches", overview.role_switch_count),
                    ("role_switch_seconds", overview.roles.switching_seconds),
                ]
            });
        (figures
            .into_iter()
            .chain(role_figures.into_iter().flatten()))
        .map(|(name, count)| (name.to_owned(), count))
        .collect()
    }

    fn iter_nodes(&self) -> impl Iterator<Item = &Node<E>> {
        (0..self.setup.shard_indices.len()).map(|node| self.get_node(node))
    }

    /// Returns a node that is not serving, or has not rejoined the whole cluster.
    fn find_unready_node(&self) -> Option<&Node<E>> {
        let scenario = &self.setup.scenario;
        let count_workers = |index| {
            scenario
                .list_fleet_nodes(index, scenario.topology.get_workers())
                .len()
        };
        let is_unready = |&index: &NodeIndex| match &self.get_node(index).process {
            Some(Process::Scheduler(scheduler)) => {
                let overview = scheduler.get_overview();
                let active_count = overview.prefill_workers.active + overview.decode_workers.active;
                !overview.is_ready
                    || !overview.is_index_complete
                    || active_count as usize != count_workers(index)
            }
            Some(Process::Gateway(gateway)) => {
                !gateway.is_ready()
                    || gateway.get_state().connected_worker_count != count_workers(index) as u64
            }
            Some(Process::Worker(process)) => !process.worker.is_ready(),
            None => true,
        };
        (0..scenario.topology.get_node_count())
            .find(is_unready)
            .map(|index| self.get_node(index))
    }

    /// Of independent domains, returns the state of one that is not clean, if there is one.
    fn get_fleet_state(&self) -> FleetState {
        let (scenario, topology) = (&self.setup.scenario, self.setup.scenario.topology);
        let fleet_count = (scenario.domain_routing).map_or(1, |_| topology.schedulers as usize);
        (0..fleet_count)
            .map(|scheduler| scenario.list_fleet_nodes(scheduler, 0..topology.get_node_count()))
            .map(|nodes| self.collect_states(nodes))
            .min_by_key(FleetState::is_clean)
            .unwrap_or_default()
    }

    fn collect_states(&self, nodes: Vec<NodeIndex>) -> FleetState {
        let mut state = FleetState::default();
        for node in nodes.into_iter().map(|node| self.get_node(node)) {
            let name = node.name.clone();
            match &node.process {
                Some(Process::Scheduler(scheduler)) => {
                    state.schedulers.insert(name, scheduler.get_state());
                }
                Some(Process::Gateway(gateway)) => {
                    state.gateways.insert(name, gateway.get_state());
                }
                Some(Process::Worker(process)) => {
                    state.workers.insert(name, process.worker.get_state());
                }
                None => {}
            }
        }
        state
    }
}
