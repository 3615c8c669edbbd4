//! Offers the home copies of a worker that leaves for good to the others, the most recently used
//! first, and then erases its store.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kvfleet_protocol::{
    HandoverMessage, HandoverOffer, HandoverReply, HandoverResult, HomeRun, MAX_POOL_KEYS, Message,
    NetworkCommand, NodeId, Payload, Timestamp,
};
use kvfleet_store::{PendingRun, Store};

/// Offers without a reply. Each is at most one stripe.
const MAX_OPEN_OFFERS: usize = 16;
/// No offer is added while the open ones have this many keys, which keeps them far below the unsent
/// bytes at which a control connection is closed.
const MAX_OPEN_KEYS: usize = 4 * MAX_POOL_KEYS;
/// Receivers reserve DRAM for them, so several take at most one part in this many of a worker's.
const OPEN_BYTES_DIVISOR: u64 = 4;
/// A run is offered again until this time has passed, so that it survives an outage of the receivers.
const RUN_TIMEOUT: Duration = Duration::from_secs(20);
/// If no run is taken for this long, no worker can take the remaining ones. It exceeds `RUN_TIMEOUT`
/// by more than one series of attempts, so that later runs are tried first.
const RECEIVER_TIMEOUT: Duration = Duration::from_secs(25);
/// A run goes to this many receivers in turn that take it only if they have free capacity.
const MAX_CAPACITY_REFUSALS: u32 = 8;
/// The offers of a run in one series.
const MAX_ATTEMPTS: u32 = 12;
/// Longer than a receiver's own timeout for a copy. It ends only offers whose messages were lost,
/// because a relay replies for a receiver that fails, and a silent relay is replaced.
const REPLY_TIMEOUT: Duration = Duration::from_secs(35);
/// The pause before an offer that a receiver has declined although it needed no free capacity.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The blocks stay this long after the last reply, until every index has their new holders.
const ERASURE_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Serving,
    EndingRequests,
    Offering,
    Erasing { starts_at: Timestamp },
    Finished,
}

struct OpenOffer {
    run: HomeRun,
    last_use: Timestamp,
    attempt_count: u32,
    opened_at: Timestamp,
    /// The scheduler of an offer that has no reply yet.
    relay: Option<NodeId>,
    next_attempt_at: Timestamp,
}

pub(crate) struct Decommission {
    id: NodeId,
    stripe_blocks: u32,
    phase: Phase,
    waiting_runs: VecDeque<PendingRun>,
    offers: BTreeMap<u64, OpenOffer>,
    next_offer_id: u64,
    /// The scheduler that relays new offers. It changes when it is unreachable or loses one.
    relay: Option<NodeId>,
    max_open_bytes: u64,
    /// When a receiver last took a run, or offers last were impossible.
    last_progress_at: Timestamp,
    stored_bytes: u64,
    dropped_bytes: u64,
    commands: VecDeque<NetworkCommand>,
}

impl Decommission {
    pub fn new(id: NodeId, stripe_blocks: u32) -> Self {
        Self {
            id,
            stripe_blocks,
            phase: Phase::Serving,
            waiting_runs: VecDeque::new(),
            offers: BTreeMap::new(),
            next_offer_id: 0,
            relay: None,
            max_open_bytes: 0,
            last_progress_at: Timestamp::ZERO,
            stored_bytes: 0,
            dropped_bytes: 0,
            commands: VecDeque::new(),
        }
    }

    pub fn start(&mut self, scheduler: NodeId) {
        self.relay.get_or_insert(scheduler);
        if self.phase == Phase::Serving {
            tracing::info!("decommissioning");
            self.phase = Phase::EndingRequests;
        }
    }

    pub fn is_finished(&self) -> bool {
        self.phase == Phase::Finished
    }

    pub fn remove_scheduler(&mut self, scheduler: NodeId) {
        self.relay.take_if(|relay| *relay == scheduler);
        for offer in self.offers.values_mut() {
            if offer.relay.take_if(|relay| *relay == scheduler).is_some() {
                offer.next_attempt_at = Timestamp::ZERO;
            }
        }
    }

    pub fn handle_reply(&mut self, now: Timestamp, reply: HandoverReply) {
        let Some(offer) = self.offers.get_mut(&reply.offer_id) else {
            return;
        };
        match reply.result {
            HandoverResult::Stored | HandoverResult::Obsolete => {
                self.last_progress_at = now;
                self.close_offer(reply.offer_id, reply.result == HandoverResult::Stored);
            }
            HandoverResult::Declined => {
                offer.relay = None;
                offer.next_attempt_at = match offer.attempt_count > MAX_CAPACITY_REFUSALS {
                    true => now + RETRY_DELAY,
                    false => now,
                };
            }
        }
        self.send_offers(now);
    }

    /// `schedulers` are the reachable ones. `is_busy` says that a request or a copy may still add blocks.
    pub fn run_tick<P: Payload>(
        &mut self,
        now: Timestamp,
        store: &mut Store<P>,
        schedulers: impl Iterator<Item = NodeId>,
        is_busy: bool,
    ) {
        match self.phase {
            Phase::EndingRequests if !is_busy => {
                self.waiting_runs = store.list_home_runs(self.stripe_blocks).into();
                self.max_open_bytes = store.get_options().dram_bytes / OPEN_BYTES_DIVISOR;
                self.last_progress_at = now;
                self.phase = Phase::Offering;
            }
            Phase::Offering => {
                self.replace_failed_relay(now, &Vec::from_iter(schedulers));
                // An unverified store hides its blocks, so no receiver can fetch them.
                if self.relay.is_none() || !store.is_verified() {
                    self.last_progress_at = now;
                    (self.offers.values_mut()).for_each(|offer| offer.opened_at = now);
                }
                self.send_offers(now);
                if self.offers.is_empty() && self.waiting_runs.is_empty() {
                    let starts_at = now + ERASURE_DELAY;
                    self.phase = Phase::Erasing { starts_at };
                }
            }
            Phase::Erasing { starts_at } if now >= starts_at && store.erase_all_blocks() => {
                tracing::info!(self.stored_bytes, self.dropped_bytes, "decommissioned");
                self.phase = Phase::Finished;
            }
            _ => {}
        }
    }

    #[inline]
    pub fn poll_command(&mut self) -> Option<NetworkCommand> {
        self.commands.pop_front()
    }

    fn replace_failed_relay(&mut self, now: Timestamp, schedulers: &[NodeId]) {
        if let Some(relay) = self.relay.filter(|relay| !schedulers.contains(relay)) {
            self.remove_scheduler(relay);
        }
        let failed_relay = (self.offers.values())
            .filter(|offer| now >= offer.next_attempt_at)
            .find_map(|offer| offer.relay);
        if self.relay.is_none() || self.relay == failed_relay {
            self.relay = (schedulers.iter().copied()).min_by_key(|&id| Some(id) == failed_relay);
        }
    }

    fn close_offer(&mut self, offer_id: u64, is_stored: bool) {
        if let Some(OpenOffer { run, .. }) = self.offers.remove(&offer_id) {
            *match is_stored {
                true => &mut self.stored_bytes,
                false => &mut self.dropped_bytes,
            } += run.byte_count;
        }
    }

    fn send_offers(&mut self, now: Timestamp) {
        let Some(relay) = self.relay else { return };
        while self.offers.len() < MAX_OPEN_OFFERS
            && let open_bytes = self
                .offers
                .values()
                .map(|offer| offer.run.byte_count)
                .sum::<u64>()
            && let open_key_count = (self.offers.values())
                .map(|offer| offer.run.keys.len())
                .sum::<usize>()
            && open_key_count < MAX_OPEN_KEYS
            && let Some(run) = self.waiting_runs.pop_front_if(|run| {
                open_bytes == 0 || open_bytes + run.byte_count <= self.max_open_bytes
            })
        {
            let offer = OpenOffer {
                run: run.build_run(),
                last_use: run.last_use,
                attempt_count: 0,
                opened_at: now,
                relay: None,
                next_attempt_at: now,
            };
            self.offers.insert(self.next_offer_id, offer);
            self.next_offer_id += 1;
        }
        let mut exhausted_ids = Vec::new();
        for (&offer_id, offer) in &mut self.offers {
            if now < offer.next_attempt_at {
                continue;
            }
            if offer.attempt_count == MAX_ATTEMPTS {
                if now >= offer.opened_at.min(self.last_progress_at) + RUN_TIMEOUT {
                    exhausted_ids.push(offer_id);
                    continue;
                }
                offer.attempt_count = 0;
            }
            let message = HandoverMessage::Offer(HandoverOffer {
                source: self.id,
                offer_id,
                attempt_index: offer.attempt_count,
                requires_room: offer.attempt_count < MAX_CAPACITY_REFUSALS,
                run: offer.run.clone(),
                idle_for: now - offer.last_use,
            });
            offer.attempt_count += 1;
            (offer.relay, offer.next_attempt_at) = (Some(relay), now + REPLY_TIMEOUT);
            let message = Message::Handover(Box::new(message));
            (self.commands).push_back(NetworkCommand::Send(relay, message));
        }
        for offer_id in exhausted_ids {
            self.drop_offer(now, offer_id);
        }
    }

    fn drop_offer(&mut self, now: Timestamp, offer_id: u64) {
        self.close_offer(offer_id, false);
        // An offer without a prompt reply may be with a slow receiver.
        let is_being_copied = |offer: &OpenOffer| {
            offer.relay.is_some() && offer.next_attempt_at + RETRY_DELAY < now + REPLY_TIMEOUT
        };
        if now >= self.last_progress_at + RECEIVER_TIMEOUT
            && !self.offers.values().any(is_being_copied)
        {
            let runs = self.waiting_runs.drain(..);
            self.dropped_bytes += runs.map(|run| run.byte_count).sum::<u64>();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_open_offer_is_repeated_as_soon_as_its_relay_is_unreachable() {
        let [worker, first, second] =
            [1, 2, 3].map(|port| NodeId::from(std::net::SocketAddr::from(([127, 0, 0, 1], port))));
        let (mut decommission, now) = (Decommission::new(worker, 24), Timestamp::ZERO);
        decommission.start(first);
        (decommission.waiting_runs).push_back(PendingRun::default());
        let mut find_next_relay = |reachable: &[NodeId]| {
            decommission.replace_failed_relay(now, reachable);
            decommission.send_offers(now);
            match decommission.poll_command()? {
                NetworkCommand::Send(relay, _) => Some(relay),
                command => panic!("{command:?}"),
            }
        };
        assert_eq!(find_next_relay(&[first, second]), Some(first));
        assert_eq!(find_next_relay(&[first, second]), None);
        assert_eq!(find_next_relay(&[second]), Some(second));
    }
}
