//! Takes the blocks that a worker offers when it leaves for good.

use std::collections::VecDeque;
use std::time::Duration;

use kvfleet_protocol::{
    HandoverMessage, HandoverOffer, HandoverReply, HandoverResult, HomeRun, MAX_POOL_KEYS, Message,
    NetworkCommand, NodeId, Payload, Timestamp, WorkerLoad,
};
use kvfleet_store::Store;

/// While demotion is behind, a reply waits up to this long. That paces the offers to the SSD.
const MAX_REPLY_DELAY: Duration = Duration::from_secs(2);
/// Bounds the chain that an offer makes this worker build. No prompt or pool chain is longer.
const MAX_CHAIN_BLOCKS: usize = 16 * MAX_POOL_KEYS;

/// An accepted offer.
pub(crate) struct Adoption {
    pub run: HomeRun,
    pub last_use: Timestamp,
    relay: NodeId,
    pub source: NodeId,
    offer_id: u64,
}

impl Adoption {
    pub(super) fn new(now: Timestamp, relay: NodeId, offer: HandoverOffer) -> Self {
        Self {
            run: offer.run,
            last_use: now - offer.idle_for,
            relay,
            source: offer.source,
            offer_id: offer.offer_id,
        }
    }

    /// Returns why the blocks should not be fetched, if they should not.
    pub(super) fn check_store<P: Payload>(
        &self,
        now: Timestamp,
        store: &mut Store<P>,
        requires_room: bool,
    ) -> Option<HandoverResult> {
        let run = &self.run;
        if run.first_key_index as usize + run.keys.len() > MAX_CHAIN_BLOCKS
            || store.get_deletion_log().is_covered(run.owner)
        {
            return Some(HandoverResult::Obsolete);
        }
        // Its log may lack a deletion of these blocks, as it may of its own hidden ones.
        if !store.is_verified() {
            return Some(HandoverResult::Declined);
        }
        if store.has_free_capacity(run.byte_count) {
            return None;
        }
        if requires_room {
            return Some(HandoverResult::Declined);
        }
        let mut load = WorkerLoad::default();
        store.fill_load(now, &mut load);
        (self.last_use < now - load.oldest_home_age).then_some(HandoverResult::Obsolete)
    }
}

/// Replies to offers, oldest first, each with the time until which it may wait.
#[derive(Default)]
pub(super) struct AdoptionReplies(VecDeque<(Timestamp, NetworkCommand)>);

impl AdoptionReplies {
    pub fn push(&mut self, now: Timestamp, adoption: &Adoption, result: HandoverResult) {
        let reply = HandoverMessage::Reply(HandoverReply {
            source: adoption.source,
            offer_id: adoption.offer_id,
            result,
        });
        let command = NetworkCommand::Send(adoption.relay, Message::Handover(Box::new(reply)));
        match result {
            HandoverResult::Stored => self.0.push_back((now + MAX_REPLY_DELAY, command)),
            _ => self.0.push_front((now, command)),
        }
    }

    /// Lets the replies go that need not wait any longer.
    #[inline]
    pub fn release_replies<P: Payload>(&mut self, now: Timestamp, store: &Store<P>) {
        for (due_at, _) in &mut self.0 {
            if *due_at <= now || !store.is_demotion_behind() {
                *due_at = Timestamp::ZERO;
            }
        }
    }

    #[inline]
    pub fn poll_command(&mut self) -> Option<NetworkCommand> {
        let (_, command) = (self.0).pop_front_if(|(due_at, _)| *due_at == Timestamp::ZERO)?;
        Some(command)
    }
}
