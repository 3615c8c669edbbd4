//! A scheduler with one gateway and with workers that only report.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_protocol::{
    AttemptId, BlockKey, ExtentEvent, FetchSample, Message, NetworkCommand, NetworkEvent, NodeId,
    NodeInfo, OutputLimits, PingEcho, Plan, PlanRequest, RefusalReason, RequestId, Role,
    SchedulerHeartbeat, Timestamp, WorkerCounters, WorkerLoad, WorkerProfile, WorkerReport,
};
use kvfleet_scheduler::Scheduler;

pub const GATEWAY: u16 = 9000;
pub const REPORT_INTERVAL: Duration = Duration::from_millis(50);

pub fn get_node_id(port: u16) -> NodeId {
    SocketAddr::from(([127, 0, 0, 1], port)).into()
}

#[derive(Default)]
pub struct FakeWorker {
    pub sequence_number: u64,
    pub is_paused: bool,
    pub is_draining: bool,
    pub is_leaving: bool,
    /// Those of the last `FleetSize`.
    pub expected_role_counts: Option<[u32; 2]>,
    pub has_engine_failed: bool,
    pub lacks_prefix_sharing: bool,
    pub is_snapshot_complete: bool,
    pub report_delay: Duration,
    pub rates: Option<kvfleet_protocol::RateEstimates>,
    pub counters: WorkerCounters,
    pub peer_worker_count: u32,
    /// The samples for the next report.
    pub fetches: Vec<FetchSample>,
    /// The pings so far, which arrive at once.
    pings: Vec<Timestamp>,
}

pub struct Harness {
    pub config: Config,
    /// By port, the names that replace `ROLE-PORT`.
    pub node_names: BTreeMap<u16, String>,
    /// By port, the uptimes that replace 0.
    pub uptimes: BTreeMap<u16, Duration>,
    pub scheduler: Scheduler,
    pub now: Timestamp,
    pub outputs: Vec<NetworkCommand>,
    pub last_attempt: AttemptId,
    workers: BTreeMap<u16, FakeWorker>,
    next_report_at: Timestamp,
    incarnation_count: u64,
}

impl Harness {
    pub fn new() -> Self {
        Self::with_config(Config::default())
    }

    pub fn with_config(mut config: Config) -> Self {
        config.scheduler.decision_history = 100;
        let now = Timestamp::ZERO + Duration::from_secs(1);
        let mut harness = Self {
            scheduler: Scheduler::new(&config, 1, now, None),
            config,
            now,
            outputs: Vec::new(),
            last_attempt: AttemptId {
                request: RequestId(0),
                number: 0,
            },
            workers: BTreeMap::new(),
            next_report_at: now,
            incarnation_count: 0,
            node_names: BTreeMap::new(),
            uptimes: BTreeMap::new(),
        };
        harness.connect(GATEWAY, Role::Gateway, 0);
        harness
    }

    pub fn handle_event(&mut self, event: NetworkEvent) {
        self.scheduler.handle_network_event(self.now, event);
        self.collect_outputs();
    }

    pub fn receive_message(&mut self, port: u16, message: Message) {
        self.handle_event(NetworkEvent::Received(get_node_id(port), message));
    }

    pub fn connect(&mut self, port: u16, role: Role, incarnation: u64) {
        let name = (self.node_names.get(&port).cloned())
            .unwrap_or_else(|| format!("{}-{port}", role.as_str()));
        let peer = Box::new(NodeInfo {
            id: get_node_id(port),
            role,
            name,
            incarnation,
            location: Default::default(),
            deployment: self.config.get_deployment(),
        });
        self.handle_event(NetworkEvent::Connected {
            peer,
            scheduler_rank: None,
        });
    }

    pub fn disconnect(&mut self, port: u16) {
        self.workers.remove(&port);
        self.handle_event(NetworkEvent::Disconnected(get_node_id(port)));
    }

    pub fn start_worker(&mut self, port: u16, role: Role) {
        self.incarnation_count += 1;
        self.connect(port, role, self.incarnation_count);
        self.workers.insert(
            port,
            FakeWorker {
                is_snapshot_complete: true,
                ..FakeWorker::default()
            },
        );
        self.restart_stream(port);
    }

    pub fn get_worker_mut(&mut self, port: u16) -> &mut FakeWorker {
        self.workers.get_mut(&port).unwrap()
    }

    pub fn restart_stream(&mut self, port: u16) {
        self.get_worker_mut(port).sequence_number = 0;
        self.send_report(port, Vec::new());
    }

    pub fn send_report(&mut self, port: u16, events: Vec<ExtentEvent>) {
        let worker = self.workers.get_mut(&port).unwrap();
        let written_at = self.now - worker.report_delay;
        let ping = worker.pings.iter().rfind(|&&ping| ping <= written_at);
        let mut profile = create_profile();
        profile.engine.shares_prefixes = !worker.lacks_prefix_sharing;
        let report = WorkerReport {
            sequence_number: worker.sequence_number,
            profile: (worker.sequence_number == 0).then_some(profile),
            uptime: self.uptimes.get(&port).copied().unwrap_or_default(),
            expected_role_counts: (worker.expected_role_counts)
                .filter(|_| worker.sequence_number == 0),
            is_snapshot_complete: worker.is_snapshot_complete,
            echo: ping.map(|&ping| PingEcho {
                value: ping.0,
                held_for: written_at - ping,
            }),
            load: WorkerLoad {
                is_draining: worker.is_draining,
                is_leaving: worker.is_leaving,
                has_engine_failed: worker.has_engine_failed,
                rates: worker.rates,
                ..WorkerLoad::default()
            },
            counters: worker.counters,
            peer_worker_count: worker.peer_worker_count,
            events,
            fetches: std::mem::take(&mut worker.fetches),
            ..WorkerReport::default()
        };
        worker.sequence_number += 1;
        self.receive_message(port, Message::Report(Box::new(report)));
    }

    pub fn run_due_timeouts(&mut self) {
        while self
            .scheduler
            .poll_timeout()
            .is_some_and(|due| due <= self.now)
        {
            self.scheduler.handle_timeout(self.now);
            self.collect_outputs();
        }
    }

    /// Lets time pass while every worker that is not paused reports.
    pub fn advance_time(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            let due = self
                .scheduler
                .poll_timeout()
                .unwrap()
                .min(self.next_report_at);
            self.now = due.clamp(self.now, end);
            if self.now >= self.next_report_at {
                self.next_report_at = self.now + REPORT_INTERVAL;
                let running = self.workers.iter().filter(|(_, worker)| !worker.is_paused);
                for port in running.map(|(&port, _)| port).collect::<Vec<_>>() {
                    self.send_report(port, Vec::new());
                }
            }
            self.run_due_timeouts();
        }
    }

    pub fn create_request(&mut self, chain: &[BlockKey]) -> Arc<PlanRequest> {
        self.last_attempt.request.0 += 1;
        Arc::new(PlanRequest {
            attempt: self.last_attempt,
            chain: chain.into(),
            prompt_tokens: chain.len() as u32 * self.config.model.block_tokens + 100,
            limits: OutputLimits {
                max_tokens: 100,
                min_tokens: 0,
                ignore_eos: false,
            },
            first_token_budget: Duration::from_secs(2),
            deadline_after: Duration::from_secs(15),
            round_trip: Duration::from_millis(1),
            ..PlanRequest::default()
        })
    }

    pub fn plan(&mut self, chain: &[BlockKey]) -> Result<Arc<Plan>, RefusalReason> {
        let request = self.create_request(chain);
        self.plan_request(request)
    }

    /// `request` must be the last one that [`Self::create_request`] returned.
    pub fn plan_request(&mut self, request: Arc<PlanRequest>) -> Result<Arc<Plan>, RefusalReason> {
        self.receive_message(GATEWAY, Message::PlanRequest(request));
        let reply = self
            .get_messages_to(GATEWAY)
            .find_map(|message| match message {
                Message::PlanReply(reply) if reply.attempt == self.last_attempt => Some(reply),
                _ => None,
            });
        reply.unwrap().result.clone()
    }

    /// Returns how many stored blocks a plan for `chain` reuses, and cancels the plan.
    pub fn plan_cached_blocks(&mut self, chain: &[BlockKey]) -> u32 {
        self.plan(chain).unwrap();
        self.receive_message(GATEWAY, Message::PlanCancelled(self.last_attempt));
        let decisions = self.scheduler.find_decisions(self.last_attempt.request);
        let explanation = decisions[0].explanation.unwrap();
        explanation.cached_blocks - explanation.in_flight_blocks
    }

    pub fn get_messages_to(&self, port: u16) -> impl Iterator<Item = &Message> {
        self.outputs
            .iter()
            .filter_map(move |command| match command {
                NetworkCommand::Send(peer, message) if *peer == get_node_id(port) => Some(message),
                _ => None,
            })
    }

    pub fn get_last_heartbeat(&self) -> SchedulerHeartbeat {
        let heartbeats = self
            .get_messages_to(GATEWAY)
            .filter_map(|message| match message {
                Message::SchedulerHeartbeat(heartbeat) => Some(*heartbeat),
                _ => None,
            });
        heartbeats.last().unwrap()
    }

    pub fn get_gateway_members(&self) -> BTreeSet<NodeId> {
        let mut members = BTreeSet::new();
        for message in self.get_messages_to(GATEWAY) {
            if let Message::Membership(update) = message {
                members.extend(&update.added);
                members.retain(|member| !update.removed.contains(member));
            }
        }
        members
    }

    fn collect_outputs(&mut self) {
        while let Some(command) = self.scheduler.poll_output() {
            if let NetworkCommand::Send(peer, Message::Ping(value)) = command {
                self.get_worker_mut(peer.to_address().port())
                    .pings
                    .push(Timestamp(value));
            }
            self.outputs.push(command);
        }
    }
}

pub fn create_profile() -> WorkerProfile {
    WorkerProfile {
        dram_bytes: 57_000_000,
        ssd_bytes: 446_000_000,
        decode_memory_tokens: 4_000_000,
        prefill_tokens_per_second: 160_000.0,
        prefill_context_tokens: 0,
        decode_step_base: Duration::from_millis(12),
        decode_step_seconds_per_token: 4e-9,
        link_bytes_per_second: Some(5_580_000.0),
        ssd_read_bytes_per_second: Some(781_000.0),
        ssd_write_bytes_per_second: Some(335_000.0),
        engine: kvfleet_protocol::EngineCapabilities::SIMULATED,
    }
}
