//! The gateway's state machine: admission, token relay, migration and the one terminal outcome.
//!
//! Invariants: a request has at most one live attempt, and messages about any other are dropped.
//! No `Start` precedes admission. Only `finish_request` and `cancel` close a request, and both
//! remove it from `slots`, through which every later event would have to find it.

mod execution;
mod interface;
mod placement;
mod request;
mod retry;
mod round_trip;
mod schedulers;
mod sharing;
mod summary;
#[cfg(test)]
mod tests;
mod token_gaps;
mod workers;

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use kvfleet_config::{Config, RequestsConfig};
use kvfleet_protocol::{
    AttemptId, BlockKey, FinishReason, GatewayState, Message, Namespace, NetworkCommand,
    NetworkEvent, NodeId, OutputLimits, Prompt, RefusalReason, RequestId, Timestamp,
    TrafficSummary,
};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use rustc_hash::FxHashMap;
use slab::Slab;

pub use interface::*;
use request::{Phase, Request};
use round_trip::{MIN_PLACEMENT_TIME, RoundTripEstimate};
use schedulers::SchedulerSet;
use token_gaps::TokenGaps;
use workers::WorkerLink;

/// The gap between tokens, beyond the stream interval, after which a request leaves a worker that
/// still sends heartbeats.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(1);
/// A timer that fires this late shows that the gateway itself was paused.
const PAUSE_THRESHOLD: Duration = Duration::from_millis(100);
/// Bounds how long the timer of a closed request stays in `timers`.
const MAX_TIMER_DELAY: Duration = Duration::from_secs(2);

/// A [`RequestEvent`] that names its tokens by their indices in the request's output.
enum QueuedEvent {
    Admitted(Duration),
    Tokens(Range<usize>),
    Completed(usize, FinishReason),
    Refused(Refusal),
    Failed(Failure),
    Cancelled,
}

enum QueuedOutput {
    Network(NetworkCommand),
    Request(usize, QueuedEvent),
}

impl From<NetworkCommand> for QueuedOutput {
    fn from(command: NetworkCommand) -> Self {
        Self::Network(command)
    }
}

/// Owns every open request. `C` is the driver's per-request context.
pub struct RequestManager<C> {
    config: RequestsConfig,
    block_tokens: u32,

    progress_timeout: Duration,
    random: Xoshiro256PlusPlus,
    /// Open requests, and closed ones whose last event is still queued.
    requests: Slab<Request<C>>,
    /// The slot in `requests` of each open request.
    slots: FxHashMap<RequestId, usize>,
    /// The slot whose terminal event `poll_output` returned last.
    delivered_slot: Option<usize>,
    /// A B-tree, because each pop from a binary heap of this size takes several cache misses.
    timers: BTreeSet<(Timestamp, RequestId)>,
    outputs: VecDeque<QueuedOutput>,
    schedulers: SchedulerSet,
    round_trip: RoundTripEstimate,
    token_gaps: TokenGaps,
    workers: FxHashMap<NodeId, WorkerLink>,
    /// Sorted. The known workers that are disconnected or owe an overdue `ReserveReply`.
    excluded_workers: Vec<NodeId>,
    next_check_at: Option<Timestamp>,
    /// When the gateway's own last pause ended. Silence before that is no evidence of failure.
    resumed_at: Timestamp,
    counters: RequestCounters,
    summary: TrafficSummary,
    /// `None` while `summary` is empty.
    summary_due_at: Option<Timestamp>,
    /// The earliest time of the next batch of shared plans.
    next_share_at: Timestamp,
    has_unsent_plans: bool,
}

impl<C> RequestManager<C> {
    pub fn new(config: &Config, seed: u64) -> Self {
        Self {
            config: config.requests.clone(),
            block_tokens: config.model.block_tokens,

            progress_timeout: config.worker.stream_interval + PROGRESS_TIMEOUT,
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            requests: Slab::new(),
            slots: FxHashMap::default(),
            delivered_slot: None,
            timers: BTreeSet::new(),
            outputs: VecDeque::new(),
            schedulers: SchedulerSet::default(),
            round_trip: RoundTripEstimate::default(),
            token_gaps: TokenGaps::default(),
            workers: FxHashMap::default(),
            excluded_workers: Vec::new(),
            next_check_at: None,
            resumed_at: Timestamp::ZERO,
            counters: RequestCounters::default(),
            summary: TrafficSummary::default(),
            summary_due_at: None,
            next_share_at: Timestamp::ZERO,
            has_unsent_plans: false,
        }
    }

    /// Opens a request. `submission.id` must differ from that of every open request.
    pub fn submit(&mut self, now: Timestamp, submission: Submission, context: C) {
        self.open_request(now, Request::new(submission, false, context));
    }

    /// Opens a request whose prompt is still being tokenized. It is admitted or refused as an
    /// uncached prompt of `token_count` tokens; `submission.prompt` is ignored. No work starts
    /// before [`Self::provide_prompt`].
    pub fn submit_estimate(
        &mut self,
        now: Timestamp,
        mut submission: Submission,
        token_count: u32,
        context: C,
    ) {
        let block_count = token_count / self.block_tokens;
        let keys = (0..block_count).map(|_| BlockKey::from_bits(self.random.random()));
        submission.prompt = Arc::new(Prompt {
            namespace: Namespace::default(),
            owner: Default::default(),
            chain: keys.collect(),
            block_seeds: vec![0; block_count as usize],
            last_prefix_hash: [0; 32],
            tail: vec![0; (token_count % self.block_tokens) as usize],
            engine_input: None,
        });
        self.open_request(now, Request::new(submission, true, context));
    }

    /// Replaces the estimate of an open request by its prompt and the limits that fit it.
    pub fn provide_prompt(
        &mut self,
        now: Timestamp,
        id: RequestId,
        prompt: Arc<Prompt>,
        limits: OutputLimits,
    ) {
        let Some(&slot) = self.slots.get(&id) else {
            return;
        };
        let request = &mut self.requests[slot];
        if std::mem::take(&mut request.is_estimate) {
            request.submission.prompt = prompt;
            request.submission.limits = limits;
            if request.is_admitted {
                self.resume_with_prompt(now, slot);
            }
        }
    }

    /// Stops a request whose client has gone. No further event is returned for it.
    pub fn cancel(&mut self, now: Timestamp, id: RequestId) {
        if let Some(&slot) = self.slots.get(&id) {
            self.finish_request(now, slot, QueuedEvent::Cancelled);
            self.requests[slot].phase = Phase::Cancelled;
        }
    }

    /// Cancels the work on an answer that has met the client's stop condition. Unless it has ended
    /// already, the request yields `Completed` without tokens.
    pub fn complete_early(&mut self, now: Timestamp, id: RequestId) {
        if let Some(&slot) = self.slots.get(&id) {
            let end = self.requests[slot].output.len();
            self.finish_request(now, slot, QueuedEvent::Completed(end, FinishReason::Stop));
        }
    }

    pub fn handle_network_event(&mut self, now: Timestamp, event: NetworkEvent) {
        match event {
            NetworkEvent::Connected {
                peer,
                scheduler_rank,
            } => match scheduler_rank {
                Some(rank) => self.schedulers.insert(now, peer.id, rank),
                None => self.handle_worker_connected(peer.id),
            },
            NetworkEvent::SchedulerRankChanged { peer, rank } => {
                if let Some(link) = self.schedulers.get_mut(peer) {
                    link.rank = rank;
                }
            }
            NetworkEvent::Disconnected(peer) => match self.schedulers.remove(peer) {
                Some(link) => link
                    .members
                    .iter()
                    .for_each(|&id| self.forget_if_unused(id)),
                None => self.handle_worker_lost(now, peer),
            },
            NetworkEvent::Received(peer, message) => match self.workers.get_mut(&peer) {
                Some(link) if link.is_connected => {
                    link.last_received_at = now;
                    self.handle_worker_message(now, peer, message);
                }
                // These were in flight when the connection was reset.
                Some(_) => {}
                None => self.handle_scheduler_message(now, peer, message),
            },
        }
    }

    pub fn handle_timeout(&mut self, now: Timestamp) {
        if self
            .poll_timeout()
            .is_some_and(|due_at| now - due_at > PAUSE_THRESHOLD)
        {
            self.resumed_at = now;
        }
        if self.next_check_at.is_some_and(|due_at| due_at <= now) {
            self.check_workers(now);
        }
        if self
            .summary_due_at
            .take_if(|due_at| *due_at <= now)
            .is_some()
        {
            self.send_summary(now);
        }
        self.share_due_plans(now);
        while let Some(&(due_at, id)) = self.timers.first()
            && due_at <= now
        {
            self.timers.pop_first();
            if let Some(&slot) = self.slots.get(&id)
                && self.requests[slot].timer_at == due_at
            {
                self.handle_request_timer(now, slot);
            }
        }
    }

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        let timer_at = self.timers.first().map(|&(due_at, _)| due_at);
        let share_at = self.has_unsent_plans.then_some(self.next_share_at);
        let timeouts = [timer_at, self.next_check_at, self.summary_due_at, share_at];
        timeouts.into_iter().flatten().min()
    }

    #[inline]
    pub fn poll_output(&mut self) -> Option<Output<'_, C>> {
        if let Some(slot) = self.delivered_slot.take() {
            self.requests.remove(slot);
        }
        let (slot, event) = loop {
            match self.outputs.pop_front()? {
                QueuedOutput::Network(command) => return Some(Output::Network(command)),
                QueuedOutput::Request(slot, QueuedEvent::Cancelled) => {
                    self.requests.remove(slot);
                }
                QueuedOutput::Request(slot, _) if self.requests[slot].phase == Phase::Cancelled => {
                }
                QueuedOutput::Request(slot, event) => break (slot, event),
            }
        };
        let request = &mut self.requests[slot];
        let event = match event {
            QueuedEvent::Admitted(after) => RequestEvent::Admitted { after },
            QueuedEvent::Tokens(range) => RequestEvent::Tokens(&request.output[range]),
            QueuedEvent::Completed(start, finish_reason) => RequestEvent::Completed {
                tokens: &request.output[start..],
                finish_reason,
                cached_tokens: request.get_cached_tokens(self.block_tokens),
                started_attempt_count: request.started_attempt_count,
            },
            QueuedEvent::Refused(refusal) => RequestEvent::Refused(refusal),
            QueuedEvent::Failed(failure) => RequestEvent::Failed(failure),
            QueuedEvent::Cancelled => unreachable!("the loop above consumes cancellations"),
        };
        self.delivered_slot = event.is_terminal().then_some(slot);
        Some(Output::Request {
            id: request.attempt.request,
            context: &mut request.context,
            event,
        })
    }

    /// Returns whether a new request can be admitted: a ready scheduler lists workers, and at
    /// least nine in ten of the known workers are connected.
    pub fn is_ready(&self) -> bool {
        !self.workers.is_empty()
            && self.excluded_workers.len() * 10 <= self.workers.len()
            && self.schedulers.iter().any(|link| link.heartbeat.is_ready)
    }

    pub fn get_state(&self) -> GatewayState {
        GatewayState {
            open_request_count: self.slots.len() as u64,
            connected_worker_count: self.get_connected_worker_count() as u64,
        }
    }

    /// Counts the workers that are connected and answer.
    pub fn get_connected_worker_count(&self) -> usize {
        self.workers.len() - self.excluded_workers.len()
    }

    pub fn get_counters(&self) -> RequestCounters {
        self.counters
    }

    fn open_request(&mut self, now: Timestamp, mut request: Request<C>) {
        let waited = now - request.submission.arrived_at;
        request.placement_ends_at =
            (self.round_trip).get_placement_end(now, request.submission.arrived_at);
        let earliest_admission = now + MIN_PLACEMENT_TIME;
        let refusal = if earliest_admission > request.get_failure_time() {
            Some(Refusal::Scheduler(RefusalReason::DeadlineTooShort))
        } else {
            (earliest_admission > request.get_expiry_time()).then_some(Refusal::GatewayOverload)
        };
        if waited > ADMISSION_TIMEOUT / 2 {
            request.refusal = Refusal::GatewayOverload;
        }
        let id = request.submission.id;
        let slot = self.requests.insert(request);
        self.slots.insert(id, slot);
        match refusal {
            Some(refusal) => self.finish_request(now, slot, QueuedEvent::Refused(refusal)),
            None => self.request_plan(now, slot),
        }
    }

    fn handle_scheduler_message(&mut self, now: Timestamp, scheduler: NodeId, message: Message) {
        let Some(link) = self.schedulers.get_mut(scheduler) else {
            return;
        };
        link.last_received_at = now;
        match message {
            Message::SchedulerHeartbeat(heartbeat) => link.heartbeat = heartbeat,
            Message::Membership(update) => self.apply_membership(scheduler, update),
            Message::PlanReply(reply) => {
                link.reply_overdue_since = None;
                self.handle_plan_reply(now, scheduler, reply);
            }
            _ => {}
        }
    }

    fn handle_worker_message(&mut self, now: Timestamp, worker: NodeId, message: Message) {
        match message {
            Message::Tokens(batch) => self.handle_token_batch(now, &batch),
            Message::ReserveReply(attempt, result) => {
                self.handle_reserve_reply(now, worker, attempt, result);
            }
            Message::PrefillFinished {
                attempt,
                computed_tokens,
            } => self.handle_prefill_finished(now, worker, attempt, computed_tokens),
            Message::Aborted(attempt, reason) => self.handle_aborted(now, worker, attempt, reason),
            _ => {}
        }
    }

    fn handle_request_timer(&mut self, now: Timestamp, slot: usize) {
        let request = &mut self.requests[slot];
        request.timer_at = Timestamp::MAX;
        if now >= request.get_expiry_time() {
            return match self.can_admit_on_plan(now, slot) {
                true => self.admit_on_plan(now, slot),
                false => self.expire_request(now, slot),
            };
        }
        let (phase, mut ends_at) = (request.phase, request.phase_ends_at);
        if matches!(phase, Phase::Prefilling | Phase::Streaming) && self.resumed_at.0 > 0 {
            // After the gateway's own pause, the tokens may be waiting in its sockets.
            ends_at = ends_at.max(self.resumed_at + self.config.worker_timeout);
        }
        match phase {
            _ if now < ends_at => self.enter_phase(now, slot, phase, ends_at),
            Phase::Waiting => self.request_plan(now, slot),
            Phase::Planning => self.handle_planning_timeout(now, slot),
            Phase::Reserving => self.handle_reservation_timeout(now, slot),
            Phase::Prefilling | Phase::Streaming => {
                // Avoid the participants that made no progress.
                let stalled = request.participants.iter().map(|entry| entry.worker);
                request.busy_workers.extend(stalled);
                self.migrate_request(now, slot);
            }
            Phase::Finished | Phase::Cancelled => {}
        }
    }

    /// Sets the phase, and the timer for its end or the request's expiry.
    fn enter_phase(&mut self, now: Timestamp, slot: usize, phase: Phase, ends_at: Timestamp) {
        let request = &mut self.requests[slot];
        request.phase = phase;
        request.phase_ends_at = ends_at;
        let due_at = ends_at
            .min(request.get_expiry_time())
            .min(now + MAX_TIMER_DELAY);
        if due_at < request.timer_at {
            request.timer_at = due_at;
            self.timers.insert((due_at, request.attempt.request));
        }
    }

    fn expire_request(&mut self, now: Timestamp, slot: usize) {
        let request = &self.requests[slot];
        let event = if request.is_admitted {
            QueuedEvent::Failed(Failure::DeadlineExceeded)
        } else {
            QueuedEvent::Refused(request.refusal)
        };
        self.finish_request(now, slot, event);
    }

    /// The one terminal transition.
    fn finish_request(&mut self, now: Timestamp, slot: usize, event: QueuedEvent) {
        self.record_outcome(now, slot, &event);
        self.push_event(slot, event);
        self.abandon_attempt(now, slot);
        let request = &mut self.requests[slot];
        request.phase = Phase::Finished;
        self.slots.remove(&request.attempt.request);
    }

    /// Returns the slot of the request whose live attempt is `attempt`, if it is in `phase`.
    fn find_attempt(&self, attempt: AttemptId, phase: Phase) -> Option<usize> {
        let slot = *self.slots.get(&attempt.request)?;
        let request = &self.requests[slot];
        (request.attempt == attempt && request.phase == phase).then_some(slot)
    }

    fn push_event(&mut self, slot: usize, event: QueuedEvent) {
        self.outputs.push_back(QueuedOutput::Request(slot, event));
    }

    fn push_command(&mut self, command: NetworkCommand) {
        self.outputs.push_back(command.into());
    }
}
