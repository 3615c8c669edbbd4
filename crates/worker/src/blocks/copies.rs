//! Acquisitions without a request: the schedulers' pool orders, and the offers of a worker that
//! leaves.

use std::time::Duration;

use kvfleet_protocol::{
    ChainHistory, FetchStep, HandoverOffer, HandoverResult, NetworkCommand, NodeId, Payload,
    PoolOrder, Retention, Timestamp,
};

use super::acquirer::Acquirer;
use super::acquisition::{AcquisitionOptions, Fallback};
use super::adoption::{Adoption, AdoptionReplies};
use super::command::AcquisitionId;
use super::root_index::is_within_chain;
use super::settings::Settings;
use super::storage::Storage;
use crate::priority::Priority;

/// A copy that is unfinished this long after its sources should have the blocks is dropped.
const COPY_TIMEOUT: Duration = Duration::from_secs(30);
/// Copy orders beyond this many unfinished ones are dropped.
const MAX_COPY_COUNT: usize = 64;

#[derive(Default)]
pub(super) struct Copies {
    /// The unfinished copies with their expiry times, the earliest first.
    unfinished: Vec<(Timestamp, AcquisitionId)>,
    replies: AdoptionReplies,
}

impl Copies {
    /// Once `storage` is closed, an order only changes blocks that the worker holds.
    pub fn handle_order<P: Payload>(
        &mut self,
        now: Timestamp,
        settings: &Settings,
        storage: &mut Storage<P>,
        acquirer: &mut Acquirer<P>,
        order: PoolOrder,
    ) {
        match order {
            PoolOrder::Drop {
                chain,
                blocks,
                includes_home,
            } if is_within_chain(&blocks, &chain) => {
                storage.store.remove(&chain, blocks, includes_home);
            }
            PoolOrder::Copy {
                chain,
                step,
                further_steps,
                retention,
                owner,
                idle_for,
                ready_after,
                history,
                block_bytes,
            } if u32::try_from(block_bytes).is_ok_and(|byte_count| byte_count > 0)
                && ([&step].into_iter().chain(&further_steps))
                    .all(|step| is_within_chain(&step.blocks, &chain)) =>
            {
                if storage.store.get_deletion_log().is_covered(Some(owner)) {
                    return;
                }
                let used_at = now - idle_for;
                for step in [step].into_iter().chain(further_steps) {
                    (storage.store).retain(used_at, &chain, step.blocks.clone(), retention);
                    (storage.store).extend_lifetime(
                        now,
                        &chain,
                        step.blocks.clone(),
                        history.lifetime,
                    );
                    // The quota of lifetimes bounds their copies, which a client has been promised.
                    let is_promised = history.lifetime.is_some() && !storage.is_closed();
                    if step.sources.is_empty() || !(is_promised || self.can_start_copy(storage)) {
                        continue;
                    }
                    let needs_dram =
                        retention != Retention::Home || step.sources.contains(&settings.id);
                    let options = AcquisitionOptions {
                        request: None,
                        chain: chain.clone(),
                        blocks: step.blocks.clone(),
                        steps: vec![step],
                        fallback: Fallback::Abandon,
                        priority: Priority::new(now, None),
                        retention,
                        owner: Some(owner),
                        used_at: Some(used_at),
                        history,
                        adoption: None,
                        ordered_block_bytes: Some(block_bytes),
                    };
                    let (id, shortfall) = acquirer.insert_entry(now, storage, options, needs_dram);
                    let byte_count = block_bytes * u64::from(shortfall.unexpected.count_blocks());
                    if !acquirer.reserve_dram(now, storage, id, byte_count) {
                        acquirer.remove_entry(now, storage, id);
                        continue;
                    }
                    acquirer.start_entry(id, false);
                    self.add_copy(now + ready_after, id);
                }
            }
            _ => tracing::warn!(
                "ignored a pool order whose block_bytes is invalid, or whose blocks are outside its chain"
            ),
        }
    }

    /// `relay` is the scheduler through which the offer came.
    pub fn handle_offer<P: Payload>(
        &mut self,
        now: Timestamp,
        storage: &mut Storage<P>,
        acquirer: &mut Acquirer<P>,
        relay: NodeId,
        offer: HandoverOffer,
    ) {
        let requires_room = offer.requires_room;
        let adoption = Adoption::new(now, relay, offer);
        let refusal = match self.can_start_copy(storage) {
            true => adoption.check_store(now, &mut storage.store, requires_room),
            false => Some(HandoverResult::Declined),
        };
        if let Some(result) = refusal {
            return self.replies.push(now, &adoption, result);
        }
        let byte_count = adoption.run.byte_count;
        let options = create_adoption_options(now, adoption);
        let (id, _) = acquirer.insert_entry(now, storage, options, false);
        if !acquirer.reserve_dram(now, storage, id, byte_count) {
            return self.end_copy(now, storage, acquirer, id);
        }
        acquirer.start_entry(id, true);
        self.add_copy(now, id);
    }

    /// Releases the copy's acquisition, finished or not, and answers its offer if it has one.
    pub fn end_copy<P: Payload>(
        &mut self,
        now: Timestamp,
        storage: &mut Storage<P>,
        acquirer: &mut Acquirer<P>,
        id: AcquisitionId,
    ) {
        if let Some(entry) = acquirer.get_entry(id)
            && let Some(adoption) = &entry.get_options().adoption
        {
            let result = match entry.get_missing().is_empty() {
                true => HandoverResult::Stored,
                false => HandoverResult::Declined,
            };
            self.replies.push(now, adoption, result);
        }
        self.unfinished.retain(|entry| entry.1 != id);
        acquirer.remove_entry(now, storage, id);
    }

    #[inline]
    pub fn release_replies<P: Payload>(&mut self, now: Timestamp, storage: &Storage<P>) {
        self.replies.release_replies(now, &storage.store);
    }

    #[inline]
    pub fn poll_command(&mut self) -> Option<NetworkCommand> {
        self.replies.poll_command()
    }

    fn can_start_copy<P: Payload>(&self, storage: &Storage<P>) -> bool {
        !storage.is_closed() && self.unfinished.len() < MAX_COPY_COUNT
    }

    pub fn is_empty(&self) -> bool {
        self.unfinished.is_empty()
    }

    fn add_copy(&mut self, ready_at: Timestamp, id: AcquisitionId) {
        let expires_at = ready_at + COPY_TIMEOUT;
        let index = (self.unfinished).partition_point(|entry| entry.0 <= expires_at);
        self.unfinished.insert(index, (expires_at, id));
    }

    pub fn find_expired(&self, now: Timestamp) -> Option<AcquisitionId> {
        let oldest = self.unfinished.first();
        oldest.filter(|entry| entry.0 <= now).map(|entry| entry.1)
    }
}

fn create_adoption_options(now: Timestamp, adoption: Adoption) -> AcquisitionOptions {
    let step = FetchStep {
        blocks: adoption.run.get_blocks(),
        sources: [adoption.source].into_iter().collect(),
    };
    AcquisitionOptions {
        request: None,
        chain: adoption.run.build_chain(),
        blocks: step.blocks.clone(),
        steps: vec![step],
        fallback: Fallback::Handoff(None),
        priority: Priority::new(now, None),
        retention: Retention::Home,
        history: ChainHistory::default(),
        owner: adoption.run.owner,
        used_at: Some(adoption.last_use),
        adoption: Some(Box::new(adoption)),
        ordered_block_bytes: None,
    }
}
