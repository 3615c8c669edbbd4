//! The gateway's view of the scheduler replicas: their order of preference, and the plans that it
//! shares with the standbys.

use std::mem::{replace, take};
use std::sync::Arc;
use std::time::Duration;

use kvfleet_protocol::{
    AttemptId, DeploymentState, Message, NetworkCommand, NodeId, Plan, PlanRequest,
    SchedulerHeartbeat, Timestamp,
};

use super::CommandQueue;
use super::attempt::Placement;
use super::retry::RETRY_SHARE;
use super::round_trip::RoundTripEstimate;

/// The time without any message after which a scheduler counts as silent.
pub(super) const HEARTBEAT_TIMEOUT: Duration = Duration::from_millis(500);
/// A scheduler whose reply is overdue for this long is unresponsive. Waiting for it would only
/// delay the refusal of a request that has no credit.
const UNRESPONSIVE_TIMEOUT: Duration = Duration::from_millis(50);
/// A scheduler counts as noisy for this long after a stall that ended before [`UNRESPONSIVE_TIMEOUT`].
const NOISE_LIFETIME: Duration = Duration::from_secs(5);
/// The time between plan requests to an unresponsive scheduler.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// The least time between two batches of shared plans. A packet for each plan would cost the gateway
/// and each standby more than booking it. See `journal/gateway-cpu-and-memory.md`.
const SHARE_INTERVAL: Duration = Duration::from_millis(20);
/// The share of all plan requests that one scheduler may answer late. Hedges can cover twice as many.
const MAX_OVERDUE_SHARE: f64 = RETRY_SHARE / 2.0;
/// A scheduler with this many late replies beyond that share is asked after the others.
const MAX_EXCESS_OVERDUE_COUNT: f64 = 10.0;

struct SchedulerLink {
    id: NodeId,
    rank: u32,
    heartbeat: SchedulerHeartbeat,
    deployments: Arc<[DeploymentState]>,
    connected_at: Timestamp,
    last_received_at: Timestamp,
    last_reply_at: Timestamp,
    /// When a plan request timed out, if no reply has come since. Heartbeats do not clear this,
    /// because they still arrive through a one-way partition. It is in the future while `round_trip`
    /// explains the delay, and the reply can still precede the cutoff.
    reply_overdue_since: Option<Timestamp>,
    /// Until this time, an overdue reply is more likely a stall of a host than a failure.
    noisy_until: Timestamp,
    /// Its late replies beyond [`MAX_OVERDUE_SHARE`].
    excess_overdue_count: f64,
    /// Includes the replies for which no request waits any more.
    round_trip: RoundTripEstimate,
    /// The plan request that gives the next sample of `round_trip`, and its time.
    sampled_request: Option<(AttemptId, Timestamp)>,
    /// The time of the last plan request on this connection.
    last_asked_at: Timestamp,
    /// The shared plans that wait for the next batch.
    unsent_plans: Vec<Message>,
    /// What the scheduler has once it has received `unsent_plans`.
    excluded_workers: Arc<[NodeId]>,
}

impl SchedulerLink {
    /// A scheduler whose mean round trip does not fit the cutoff is late without any stall.
    fn is_noisy(&self, now: Timestamp) -> bool {
        now < self.noisy_until && !self.round_trip.exceeds_refusal_cutoff()
    }

    /// `can_wait` is for a request that a late plan cannot refuse. It stays with a noisy scheduler
    /// until that is unresponsive, because a standby plans with an older view.
    fn is_silent(&self, now: Timestamp, can_wait: bool) -> bool {
        let tolerance = UNRESPONSIVE_TIMEOUT * u32::from(can_wait && self.is_noisy(now));
        (self.reply_overdue_since).is_some_and(|since| since + tolerance <= now)
            || now - self.last_received_at > HEARTBEAT_TIMEOUT
    }

    fn is_often_late(&self) -> bool {
        self.excess_overdue_count > MAX_EXCESS_OVERDUE_COUNT
    }

    fn record_reply(&mut self, now: Timestamp) {
        self.last_reply_at = now;
        if (self.reply_overdue_since.take()).is_some_and(|since| now - since < UNRESPONSIVE_TIMEOUT)
        {
            self.noisy_until = now + NOISE_LIFETIME;
        }
    }

    /// Returns `reply_overdue_since`.
    fn mark_overdue(&mut self, now: Timestamp, asked_at: Timestamp) -> Timestamp {
        let due_at = now.max(asked_at + self.round_trip.get_required_cutoff());
        *self.reply_overdue_since.get_or_insert(due_at)
    }

    /// A request from `asked_at` was lost if its scheduler has reconnected since.
    fn owes_reply(&self, asked_at: Timestamp, placement: &Placement) -> bool {
        self.connected_at <= asked_at && placement.booking_schedulers.contains(&self.id)
    }

    /// The overdue reply usually shows the end of the fault. Probes cover one that never comes.
    fn should_receive_requests(&self, now: Timestamp) -> bool {
        (self.reply_overdue_since).is_none_or(|since| now - since < UNRESPONSIVE_TIMEOUT)
            || now - self.last_asked_at >= PROBE_INTERVAL
    }

    /// Returns `request` as the next one on this connection.
    fn prepare_request(&mut self, mut request: Arc<PlanRequest>) -> Arc<PlanRequest> {
        let workers = &request.excluded_workers;
        if !Arc::ptr_eq(&self.excluded_workers, workers)
            && replace(&mut self.excluded_workers, workers.clone()) != *workers
        {
            Arc::make_mut(&mut request).new_excluded_workers = Some(self.excluded_workers.clone());
        }
        request
    }

    fn send_unsent_plans(&mut self, commands: &mut CommandQueue) {
        let plans = self.unsent_plans.drain(..);
        commands.extend(plans.map(|message| NetworkCommand::Send(self.id, message)));
    }
}

/// The connected schedulers.
#[derive(Default)]
pub(super) struct SchedulerSet {
    links: Vec<SchedulerLink>,
    /// The earliest time of the next batch of shared plans.
    next_share_at: Timestamp,
    has_unsent_plans: bool,
}

impl SchedulerSet {
    pub fn insert(&mut self, now: Timestamp, id: NodeId, rank: u32) {
        self.links.push(SchedulerLink {
            id,
            rank,
            heartbeat: SchedulerHeartbeat::default(),
            deployments: Arc::default(),
            connected_at: now,
            last_received_at: now,
            last_reply_at: now,
            reply_overdue_since: None,
            noisy_until: Timestamp::ZERO,
            excess_overdue_count: 0.0,
            round_trip: RoundTripEstimate::default(),
            sampled_request: None,
            last_asked_at: Timestamp::ZERO,
            unsent_plans: Vec::new(),
            excluded_workers: Arc::default(),
        });
    }

    /// Returns whether `id` was a scheduler.
    pub fn remove(&mut self, id: NodeId) -> bool {
        let index = self.links.iter().position(|link| link.id == id);
        index.map(|index| self.links.remove(index)).is_some()
    }

    fn find_link(&mut self, id: NodeId) -> Option<&mut SchedulerLink> {
        self.links.iter_mut().find(|link| link.id == id)
    }

    pub fn set_rank(&mut self, id: NodeId, rank: u32) {
        if let Some(link) = self.find_link(id) {
            link.rank = rank;
        }
    }

    /// Returns whether `peer` is a connected scheduler.
    pub fn record_message(&mut self, now: Timestamp, peer: NodeId, message: &Message) -> bool {
        let Some(link) = self.find_link(peer) else {
            return false;
        };
        link.last_received_at = now;
        if let Message::PlanReply(reply) = message
            && let Some((_, asked_at)) =
                (link.sampled_request).take_if(|(attempt, _)| *attempt == reply.attempt)
            && link.round_trip.add_sparse_sample(now - asked_at)
        {
            // The late replies of that delay predict no further ones.
            link.excess_overdue_count = 0.0;
        }
        match message {
            Message::SchedulerHeartbeat(heartbeat) => link.heartbeat = *heartbeat,
            Message::Deployments(states) => link.deployments = states.clone(),
            Message::PlanReply(_) | Message::ObsoleteEpoch(_) => link.record_reply(now),
            _ => {}
        }
        true
    }

    /// A request that was lost with its connection marks nothing. No reply would clear the mark, and the
    /// gateway would avoid that scheduler for as long as another one answers.
    pub fn record_overdue_replies(
        &mut self,
        now: Timestamp,
        asked_at: Timestamp,
        placement: &Placement,
    ) {
        for link in &mut self.links {
            if link.owes_reply(asked_at, placement) {
                let overdue_since = link.mark_overdue(now, asked_at);
                // A long outage must not count against the scheduler after its end.
                link.excess_overdue_count += f64::from(asked_at < overdue_since);
            }
        }
    }

    /// Returns until when a request that can wait stays with the noisy scheduler that it has asked last,
    /// or `None` if it should ask another now. That scheduler's reply was due at `due_at`.
    pub fn extend_reply_timeout(
        &mut self,
        now: Timestamp,
        [asked_at, due_at]: [Timestamp; 2],
        placement: &Placement,
    ) -> Option<Timestamp> {
        let link = self.find_link(*placement.asked_schedulers.last()?)?;
        if !link.is_noisy(now) || !link.owes_reply(asked_at, placement) {
            return None;
        }
        let ends_at = link.mark_overdue(now, asked_at).min(due_at) + UNRESPONSIVE_TIMEOUT;
        (now < ends_at).then_some(ends_at)
    }

    /// `id` has replied late, but before any other scheduler and the cutoff, so it did no harm.
    pub fn discount_overdue_reply(&mut self, id: NodeId) {
        if let Some(link) = self.find_link(id) {
            link.excess_overdue_count = (link.excess_overdue_count - 1.0).max(0.0);
        }
    }

    /// Returns whether a scheduler that owes `placement` a reply is not silent. One that has replied to no
    /// request for `timeout` becomes silent.
    pub fn check_progress(
        &mut self,
        now: Timestamp,
        asked_at: Timestamp,
        timeout: Duration,
        placement: &Placement,
    ) -> bool {
        let mut has_progress = false;
        for link in (self.links.iter_mut()).filter(|link| link.owes_reply(asked_at, placement)) {
            if now - link.last_reply_at.max(asked_at) >= timeout {
                link.reply_overdue_since.get_or_insert(now);
            }
            has_progress |= !link.is_silent(now, true);
        }
        has_progress
    }

    /// Returns whether every scheduler is disconnected or has stopped sending. Silence before
    /// `grace_end` does not count.
    pub fn are_all_lost(&self, now: Timestamp, grace_end: Timestamp) -> bool {
        (self.links.iter())
            .all(|link| now - link.last_received_at.max(grace_end) > HEARTBEAT_TIMEOUT)
    }

    pub fn has_distant_scheduler(&self) -> bool {
        self.links.iter().any(|link| link.round_trip.is_distant())
    }

    fn iter_ready_heartbeats(&self) -> impl Iterator<Item = SchedulerHeartbeat> {
        (self.links.iter().map(|link| link.heartbeat)).filter(|heartbeat| heartbeat.is_ready)
    }

    /// Returns the scheduler of the lowest rank that still sends, on which gateways agree even if they
    /// prefer different ones for plans.
    pub fn find_first_live(&self, now: Timestamp) -> Option<NodeId> {
        let live =
            (self.links.iter()).filter(|link| now - link.last_received_at <= HEARTBEAT_TIMEOUT);
        live.min_by_key(|link| link.rank).map(|link| link.id)
    }

    /// Returns the time since the last message of `id`, if that is a scheduler.
    pub fn measure_silence(&self, now: Timestamp, id: NodeId) -> Option<Duration> {
        let link = self.links.iter().find(|link| link.id == id)?;
        Some(now - link.last_received_at)
    }

    /// A scheduler of 0.5.0 does not count the gateways, so without a count this assumes that another exists.
    pub fn estimate_gateway_count(&self) -> u32 {
        let counts = self.links.iter().map(|link| link.heartbeat.gateway_count);
        counts.max().filter(|&count| count > 0).unwrap_or(2)
    }

    pub fn iter_ids(&self) -> impl Iterator<Item = NodeId> {
        self.links.iter().map(|link| link.id)
    }

    /// Yields the deployments of each ready scheduler.
    pub fn iter_deployments(&self) -> impl Iterator<Item = &DeploymentState> {
        self.links
            .iter()
            .filter(|link| link.heartbeat.is_ready)
            .flat_map(|link| link.deployments.iter())
    }

    /// Returns the most workers that any ready scheduler can plan with.
    pub fn find_active_worker_count(&self) -> Option<u32> {
        let ready = self.iter_ready_heartbeats();
        ready.map(|heartbeat| heartbeat.active_worker_count).max()
    }

    /// Returns whether `id` may grant credit: it is the first choice for plans, and it is not
    /// unresponsive. Its grants would still arrive through a one-way partition.
    pub fn can_grant_credit(&self, now: Timestamp, id: NodeId) -> bool {
        let preferred = self.select_link(now, true, |_| true);
        preferred.is_some_and(|link| {
            link.id == id
                && (link.reply_overdue_since).is_none_or(|at| now - at < UNRESPONSIVE_TIMEOUT)
        })
    }

    /// Returns the refusal cutoff that the round trip to the preferred scheduler needs.
    pub fn find_refusal_cutoff(&self, now: Timestamp) -> Option<Duration> {
        let preferred = self.select_link(now, false, |_| true)?;
        Some(preferred.round_trip.get_refusal_cutoff())
    }

    /// Preference goes to a ready scheduler that answers, then to one that reaches most of the
    /// fleet, then to a complete index, then to one that is seldom late, then to rank. Lateness does
    /// not replace a scheduler that can reply before the cutoff by one with a longer round trip.
    fn select_link(
        &self,
        now: Timestamp,
        can_wait: bool,
        is_candidate: impl Fn(&SchedulerLink) -> bool,
    ) -> Option<&SchedulerLink> {
        let responsive = self
            .links
            .iter()
            .filter(|link| !link.is_silent(now, can_wait));
        let fleet_size = responsive
            .map(|link| link.heartbeat.active_worker_count)
            .max();
        let candidates =
            (self.links.iter()).filter(|link| link.heartbeat.is_ready && is_candidate(link));
        let get_faults = |link: &SchedulerLink| {
            let is_partitioned = u64::from(link.heartbeat.active_worker_count) * 10
                < u64::from(fleet_size.unwrap_or(0)) * 9;
            (
                link.is_silent(now, can_wait),
                is_partitioned,
                !link.heartbeat.is_index_complete,
            )
        };
        let first = candidates.clone().min_by_key(|link| {
            let is_too_slow = link.is_often_late() && link.round_trip.exceeds_max_cutoff();
            (get_faults(link), is_too_slow, link.rank)
        })?;
        candidates
            .filter(|link| !link.round_trip.is_longer_than(&first.round_trip))
            .min_by_key(|link| {
                let is_late = link.is_often_late() && !(can_wait && link.is_noisy(now));
                (get_faults(link), is_late, link.rank)
            })
    }

    /// Sends the plan request to the best scheduler that has not been asked, and returns its reply
    /// timeout if there was one. With `can_wait`, that may be an unresponsive one.
    pub fn ask_next_scheduler(
        &mut self,
        now: Timestamp,
        placement: &mut Placement,
        can_wait: bool,
        commands: &mut CommandQueue,
    ) -> Option<Duration> {
        if placement.asked_schedulers.is_empty() {
            for link in &mut self.links {
                link.excess_overdue_count =
                    (link.excess_overdue_count - MAX_OVERDUE_SHARE).max(0.0);
            }
        }
        let is_candidate = |link: &SchedulerLink| {
            !placement.asked_schedulers.contains(&link.id)
                && (can_wait || link.should_receive_requests(now))
        };
        let id = self
            .select_link(
                now,
                can_wait || placement.plan_request.is_admitted,
                is_candidate,
            )
            .map(|link| link.id);
        let link = self.find_link(id?)?;
        link.last_asked_at = now;
        if !placement.plan_request.is_resumed()
            && (link.sampled_request).is_none_or(|(_, asked_at)| now - asked_at > HEARTBEAT_TIMEOUT)
        {
            link.sampled_request = Some((placement.plan_request.attempt, now));
        }
        placement.asked_schedulers.push(link.id);
        placement.booking_schedulers.push(link.id);
        link.send_unsent_plans(commands);
        let message = Message::PlanRequest(link.prepare_request(placement.plan_request.clone()));
        commands.push_back(NetworkCommand::Send(link.id, message));
        let link = self.links.iter().find(|link| Some(link.id) == id)?;
        // Such a request only probes whether the scheduler is still late. A later hedge could miss the cutoff.
        let is_probe = link.excess_overdue_count > MAX_EXCESS_OVERDUE_COUNT - 1.0
            && self.links.iter().any(|other| {
                !placement.asked_schedulers.contains(&other.id)
                    && !other.is_silent(now, false)
                    && link.round_trip.is_longer_than(&other.round_trip)
            });
        Some(link.round_trip.get_reply_timeout() * u32::from(!is_probe))
    }

    /// Confirms the booking and shares it with the standbys. A silent standby is skipped: it
    /// would only read a backlog of old plans, and the workers' reports restore its state.
    pub fn announce_plan(
        &mut self,
        now: Timestamp,
        placement: &mut Placement,
        plan: &Arc<Plan>,
        commands: &mut CommandQueue,
    ) {
        for link in &mut self.links {
            if placement.booking_schedulers.contains(&link.id) {
                let message = Message::PlanAdmitted(placement.plan_request.attempt);
                commands.push_back(NetworkCommand::Send(link.id, message));
            } else if !link.is_silent(now, true) {
                placement.booking_schedulers.push(link.id);
                let message = Message::PlanShared(
                    link.prepare_request(placement.plan_request.clone()),
                    plan.clone(),
                );
                link.unsent_plans.push(message);
                self.has_unsent_plans = true;
            }
        }
        self.handle_timeout(now, commands);
    }

    /// Returns whether a scheduler that was told of `placement` has stayed connected since `asked_at`.
    pub fn has_booking(&self, asked_at: Timestamp, placement: &Placement) -> bool {
        (self.links.iter()).any(|link| link.owes_reply(asked_at, placement))
    }

    /// Unsent plans go first, so that a scheduler knows the one that it cancels.
    pub fn cancel_bookings(&mut self, placement: &mut Placement, commands: &mut CommandQueue) {
        for scheduler in take(&mut placement.booking_schedulers) {
            if let Some(link) = self.find_link(scheduler) {
                link.send_unsent_plans(commands);
                let message = Message::PlanCancelled(placement.plan_request.attempt);
                commands.push_back(NetworkCommand::Send(scheduler, message));
            }
        }
    }

    /// Sends `message` to every scheduler that is not silent.
    pub fn broadcast_message(&self, now: Timestamp, message: Message, commands: &mut CommandQueue) {
        let links = self.links.iter().filter(|link| !link.is_silent(now, true));
        commands.extend(links.map(|link| NetworkCommand::Send(link.id, message.clone())));
    }

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        self.has_unsent_plans.then_some(self.next_share_at)
    }

    pub fn handle_timeout(&mut self, now: Timestamp, commands: &mut CommandQueue) {
        if now >= self.next_share_at && take(&mut self.has_unsent_plans) {
            self.next_share_at = now + SHARE_INTERVAL;
            for link in &mut self.links {
                link.send_unsent_plans(commands);
            }
        }
    }
}
