//! Drives the state machine with scripted schedulers and workers.

mod admission;
mod cached_tokens;
mod client_retries;
mod credit;
mod engine_failures;
mod epochs;
mod estimates;
mod flex;
mod leases;
mod lifetimes;
mod migration;
mod noisy_hosts;
mod output_charges;
mod playout;
mod rate_limits;
mod resumption_pacing;
mod silence;
mod slow_peers;
mod versions;

use std::net::SocketAddr;

use kvfleet_model::build_prompt;
use kvfleet_protocol::*;

use super::*;

const PROMPT_TOKENS: u32 = 1020;
const REQUEST: RequestId = RequestId(7);

fn get_node_id(port: u16) -> NodeId {
    SocketAddr::from(([127, 0, 0, 1], port)).into()
}

fn get_scheduler(rank: u16) -> NodeId {
    get_node_id(1 + rank)
}

fn get_prefill(index: u16) -> NodeId {
    get_node_id(10 + index)
}

fn get_decode(index: u16) -> NodeId {
    get_node_id(20 + index)
}

fn list_workers() -> Vec<NodeId> {
    (0..2)
        .flat_map(|index| [get_prefill(index), get_decode(index)])
        .collect()
}

fn create_prompt(extra_tokens: &[u32]) -> Prompt {
    let tokens: Vec<u32> = (0..PROMPT_TOKENS)
        .chain(extra_tokens.iter().copied())
        .collect();
    build_prompt(Namespace::default(), &tokens, 512)
}

fn get_attempt(number: u32) -> AttemptId {
    AttemptId {
        request: REQUEST,
        number,
    }
}

/// A [`RequestEvent`] that owns its tokens.
#[derive(Clone, Debug, PartialEq)]
enum Observed {
    Admitted,
    Tokens(Vec<u32>),
    Completed {
        tokens: Vec<u32>,
        cached_tokens: u32,
    },
    Refused(Refusal),
    Failed(Failure),
}

struct Harness {
    manager: RequestManager<()>,
    now: Timestamp,
    commands: Vec<NetworkCommand>,
    events: Vec<Observed>,
    /// Of each [`Output::CacheUsage`].
    prefill_cached_tokens: Vec<u32>,
    /// That of the last event.
    is_credited: bool,
    last_event_at: Timestamp,
    last_retry_after: Duration,
    /// The workers that send heartbeats while time advances.
    live_workers: Vec<NodeId>,
    /// That of the next plans.
    cached_blocks: u32,
    in_flight_blocks: u32,
}

impl Harness {
    /// Returns a gateway that is connected to three ready schedulers and four workers, and relays
    /// each token at once.
    fn new() -> Self {
        let mut config = Config::default();
        config.worker.stream_interval = Duration::ZERO;
        Self::with_config(&config)
    }

    fn with_config(config: &Config) -> Self {
        let mut harness = Self {
            manager: RequestManager::new(config, 1),
            now: Timestamp::ZERO,
            commands: Vec::new(),
            events: Vec::new(),
            prefill_cached_tokens: Vec::new(),
            is_credited: false,
            last_event_at: Timestamp::ZERO,
            last_retry_after: Duration::ZERO,
            live_workers: list_workers(),
            cached_blocks: 0,
            in_flight_blocks: 0,
        };
        for rank in 0..3 {
            harness.connect(get_scheduler(rank), Some(rank.into()));
            harness.receive_heartbeat(rank, true);
            harness.receive_membership(rank, list_workers(), Vec::new());
        }
        for worker in list_workers() {
            harness.connect(worker, None);
        }
        harness.commands.clear();
        harness
    }

    fn handle_event(&mut self, event: NetworkEvent) {
        self.manager.handle_network_event(self.now, event);
        self.collect_outputs();
    }

    fn collect_outputs(&mut self) {
        while let Some(output) = self.manager.poll_output() {
            let event = match output {
                Output::Network(command) => {
                    self.commands.push(command);
                    continue;
                }
                Output::CacheUsage { cached_tokens, .. } => {
                    self.prefill_cached_tokens.push(cached_tokens);
                    continue;
                }
                Output::Request {
                    event, is_credited, ..
                } => {
                    self.is_credited = is_credited;
                    event
                }
            };
            self.last_event_at = self.now;
            self.events.push(match event {
                RequestEvent::Admitted { .. } => Observed::Admitted,
                RequestEvent::Tokens(tokens) => Observed::Tokens(tokens.to_vec()),
                RequestEvent::Completed {
                    tokens,
                    cached_tokens,
                    ..
                } => Observed::Completed {
                    tokens: tokens.to_vec(),
                    cached_tokens,
                },
                RequestEvent::Refused {
                    refusal,
                    retry_after,
                } => {
                    self.last_retry_after = retry_after;
                    Observed::Refused(refusal)
                }
                RequestEvent::Failed(failure) => Observed::Failed(failure),
            });
        }
    }

    fn connect(&mut self, id: NodeId, scheduler_rank: Option<u32>) {
        let role = scheduler_rank.map_or(Role::Decode, |_| Role::Scheduler);
        let peer = Box::new(NodeInfo {
            id,
            role,
            name: id.to_string(),
            incarnation: 1,
            location: Default::default(),
            deployment: Default::default(),
        });
        self.handle_event(NetworkEvent::Connected {
            peer,
            scheduler_rank,
        });
    }

    fn receive(&mut self, peer: NodeId, message: Message) {
        self.handle_event(NetworkEvent::Received(peer, message));
    }

    fn receive_heartbeat(&mut self, rank: u16, is_index_complete: bool) {
        let heartbeat = SchedulerHeartbeat {
            is_ready: true,
            is_index_complete,
            active_worker_count: 4,
            gateway_count: 0,
            lacks_rules: false,
        };
        self.receive(get_scheduler(rank), Message::SchedulerHeartbeat(heartbeat));
    }

    fn receive_membership(&mut self, rank: u16, added: Vec<NodeId>, removed: Vec<NodeId>) {
        self.receive(
            get_scheduler(rank),
            Message::Membership(MembershipUpdate { added, removed }),
        );
    }

    fn receive_refusal(&mut self, rank: u16, attempt: AttemptId, reason: RefusalReason) {
        let reply = PlanReply {
            deployment: Default::default(),
            attempt,
            result: Err(reason),
            retry_after_ms: None,
            flex_hints: Default::default(),
        };
        self.receive(get_scheduler(rank), Message::PlanReply(reply));
    }

    /// Delivers a plan for the prefill and decode workers of `worker_index`.
    fn receive_plan(&mut self, rank: u16, attempt: AttemptId, worker_index: u16) {
        self.deliver_plan(rank, attempt, self.create_plan(worker_index));
    }

    fn create_plan(&self, worker_index: u16) -> Plan {
        let create_assignment = |worker| Assignment {
            ready_after: Duration::ZERO,
            worker,
            block_count: 1,
            fetches: Vec::new(),
            retention: Retention::Home,
            remote_sources: Vec::new(),
            home_ranges: Vec::new(),
            due_after: Duration::ZERO,
        };
        Plan {
            prefill: vec![create_assignment(get_prefill(worker_index))],
            decode: create_assignment(get_decode(worker_index)),
            cached_blocks: self.cached_blocks,
            in_flight_blocks: self.in_flight_blocks.try_into().ok(),
            history: Default::default(),
            lifetime_copies: Vec::new(),
            service_tier: Default::default(),
            is_admission_checked: true,
            preempted_tenant: None,
            predicted_first_token_after: Duration::from_millis(100),
            first_token_limit: Duration::from_secs(2),
        }
    }

    fn deliver_plan(&mut self, rank: u16, attempt: AttemptId, plan: Plan) {
        let reply = PlanReply {
            deployment: Default::default(),
            attempt,
            result: Ok(Arc::new(plan)),
            retry_after_ms: None,
            flex_hints: Default::default(),
        };
        self.receive(get_scheduler(rank), Message::PlanReply(reply));
    }

    fn accept_attempt(&mut self, attempt: AttemptId, worker_index: u16) {
        self.receive_plan(0, attempt, worker_index);
        for worker in [get_prefill(worker_index), get_decode(worker_index)] {
            self.receive(worker, Message::ReserveReply(attempt, Ok(())));
        }
    }

    /// Takes `attempt` from its plan to the end of prefill, which computes 100 tokens.
    fn prefill_attempt(&mut self, attempt: AttemptId, worker_index: u16) {
        self.accept_attempt(attempt, worker_index);
        let message = Message::PrefillFinished {
            attempt,
            computed_tokens: 100,
        };
        self.receive(get_prefill(worker_index), message);
    }

    fn receive_tokens(
        &mut self,
        worker_index: u16,
        attempt: AttemptId,
        offset: u32,
        tokens: &[u32],
        is_last: bool,
    ) {
        let run = TokenRun {
            attempt,
            offset,
            token_count: tokens.len() as u32,
            finish_reason: is_last.then_some(FinishReason::Stop),
        };
        let batch = TokenBatch {
            runs: vec![run],
            tokens: tokens.to_vec(),
            prefills: Vec::new(),
        };
        self.receive(get_decode(worker_index), Message::Tokens(batch));
    }

    fn create_submission(&self, id: RequestId) -> Submission {
        Submission {
            deployment: Default::default(),
            block_tokens: 512,
            other_versions: Vec::new(),
            resumption: None,
            lease: None,
            expects_background_lease: false,
            retry_count: Some(0),
            id,
            choice_index: 0,
            choice_count: 1,
            arrived_at: self.now,
            prompt: Arc::new(create_prompt(&[])),
            limits: OutputLimits {
                max_tokens: 20,
                min_tokens: 8,
                ignore_eos: false,
            },
            scope: Default::default(),
            priority: 0,
            service_tier: Default::default(),

            has_stop_condition: false,
            is_streaming: true,
            timeout: Duration::from_secs(20),
        }
    }

    fn submit(&mut self, id: RequestId) {
        self.manager
            .submit(self.now, self.create_submission(id), ());
        self.collect_outputs();
    }

    fn provide_prompt(&mut self, timeout: Duration) {
        let Submission { prompt, limits, .. } = self.create_submission(REQUEST);
        (self.manager).provide_prompt(self.now, REQUEST, prompt, limits, timeout);
        self.collect_outputs();
    }

    fn advance_milliseconds(&mut self, count: u32) {
        for _ in 0..count {
            self.now += Duration::from_millis(1);
            for worker in self.live_workers.clone() {
                self.receive(worker, Message::Heartbeat);
            }
            self.manager.handle_timeout(self.now);
            self.collect_outputs();
        }
    }

    /// Returns the recipients of the messages so far that satisfy `is_match`, in order.
    fn find_recipients(&self, is_match: impl Fn(&Message) -> bool) -> Vec<NodeId> {
        let get_recipient = |command: &NetworkCommand| match command {
            NetworkCommand::Send(peer, message) if is_match(message) => Some(*peer),
            _ => None,
        };
        self.commands.iter().filter_map(get_recipient).collect()
    }

    fn get_last_plan_request(&self) -> (NodeId, Arc<PlanRequest>) {
        let get_request = |command: &NetworkCommand| match command {
            NetworkCommand::Send(peer, Message::PlanRequest(request)) => {
                Some((*peer, request.clone()))
            }
            _ => None,
        };
        self.commands.iter().rev().find_map(get_request).unwrap()
    }

    fn assert_idle(&self) {
        assert_eq!(self.manager.get_state().open_request_count, 0);
        assert!(self.manager.requests.is_empty());
    }
}
