//! Acquisitions without a request: the schedulers' pool orders, and the offers of a worker that
//! leaves.

use std::collections::VecDeque;
use std::time::Duration;

use kvfleet_protocol::{
    BlockOwner, BlockRange, Chain, ChainHistory, FetchStep, HandoverOffer, HandoverResult,
    NetworkCommand, NodeId, Payload, PoolOrder, Retention, Timestamp,
};
use slotmap::SecondaryMap;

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
/// Copy orders without a lifetime are dropped beyond this many unfinished copies.
const MAX_COPY_COUNT: usize = 64;
/// The delay before a copy with a lifetime is repeated. It doubles with each failed fetch.
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// The sources of a cancelled request never get the blocks.
const MAX_FAILED_FETCHES: u32 = 6;

/// One step of a [`PoolOrder::Copy`].
struct CopyOrder {
    chain: Chain,
    step: FetchStep,
    retention: Retention,
    owner: BlockOwner,
    used_at: Timestamp,
    history: ChainHistory,
    block_bytes: u64,
    expires_at: Timestamp,
    failed_fetch_count: u32,
}

impl CopyOrder {
    /// Returns the blocks for which a client has been granted a lifetime, if there are any.
    fn get_granted_blocks(&self) -> Option<BlockRange> {
        let BlockRange { start, end } = self.step.blocks;
        let granted_end = end.min(self.history.lifetime?.block_count);
        (start < granted_end).then_some(start..granted_end)
    }

    fn retain_held_blocks<P: Payload>(&self, now: Timestamp, storage: &mut Storage<P>) {
        let (chain, blocks) = (&self.chain, &self.step.blocks);
        (storage.store).retain(self.used_at, chain, blocks.clone(), self.retention);
        (storage.store).extend_lifetime(now, chain, blocks.clone(), self.history.lifetime);
    }

    fn lacks_granted_blocks<P: Payload>(&self, storage: &Storage<P>) -> bool {
        self.get_granted_blocks().is_some_and(|blocks| {
            let locations = storage.store.locate(&self.chain, blocks.clone());
            let counts = locations.iter().map(|location| location.blocks.len());
            counts.sum::<usize>() < blocks.len()
        })
    }
}

#[derive(Default)]
pub(super) struct Copies {
    /// The unfinished copies with their expiry times, the earliest first.
    unfinished: Vec<(Timestamp, AcquisitionId)>,
    /// The orders of those that have granted blocks.
    granted_orders: SecondaryMap<AcquisitionId, CopyOrder>,
    /// Such orders that have failed, by the time of their next attempt. They have no acquisition
    /// meanwhile, so no request or reader waits for their blocks.
    retries: VecDeque<(Timestamp, CopyOrder)>,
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
                mut history,
                block_bytes,
            } if u32::try_from(block_bytes).is_ok_and(|byte_count| byte_count > 0)
                && ([&step].into_iter().chain(&further_steps))
                    .all(|step| is_within_chain(&step.blocks, &chain)) =>
            {
                // Only the home is charged for a lifetime.
                history.lifetime.take_if(|_| retention != Retention::Home);
                for step in [step].into_iter().chain(further_steps) {
                    let order = CopyOrder {
                        chain: chain.clone(),
                        step,
                        retention,
                        owner,
                        used_at: now - idle_for,
                        history,
                        block_bytes,
                        expires_at: now + ready_after + COPY_TIMEOUT,
                        failed_fetch_count: 0,
                    };
                    self.start_copy(now, settings, storage, acquirer, order);
                }
            }
            _ => tracing::warn!(
                "ignored a pool order whose block_bytes is invalid, or whose blocks are outside its chain"
            ),
        }
    }

    fn start_copy<P: Payload>(
        &mut self,
        now: Timestamp,
        settings: &Settings,
        storage: &mut Storage<P>,
        acquirer: &mut Acquirer<P>,
        order: CopyOrder,
    ) {
        if (storage.store.get_deletion_log()).is_covered(Some(order.owner)) {
            return;
        }
        order.retain_held_blocks(now, storage);
        // The quota of lifetimes bounds their copies.
        let is_granted = order.get_granted_blocks().is_some() && !storage.is_closed();
        let sources = &order.step.sources;
        if sources.is_empty() || !(is_granted || self.can_start_copy(storage)) {
            return;
        }
        let needs_dram = order.retention != Retention::Home || sources.contains(&settings.id);
        let options = AcquisitionOptions {
            request: None,
            chain: order.chain.clone(),
            blocks: order.step.blocks.clone(),
            steps: vec![order.step.clone()],
            fallback: Fallback::Abandon,
            priority: Priority::new(now, None),
            retention: order.retention,
            owner: Some(order.owner),
            used_at: Some(order.used_at),
            history: order.history,
            adoption: None,
            ordered_block_bytes: Some(order.block_bytes),
        };
        let (id, shortfall) = acquirer.insert_entry(now, storage, options, needs_dram);
        let byte_count = order.block_bytes * u64::from(shortfall.unexpected.count_blocks());
        if !acquirer.reserve_dram(now, storage, id, byte_count) {
            acquirer.remove_entry(now, storage, id);
            if is_granted {
                self.queue_retry(now, order);
            }
            return;
        }
        acquirer.start_entry(id, false);
        self.add_copy(order.expires_at, id);
        if is_granted {
            self.granted_orders.insert(id, order);
        }
    }

    fn queue_retry(&mut self, now: Timestamp, order: CopyOrder) {
        let retry_at = now + RETRY_DELAY * (1 << order.failed_fetch_count);
        if retry_at < order.expires_at && order.failed_fetch_count < MAX_FAILED_FETCHES {
            let index = self.retries.partition_point(|entry| entry.0 <= retry_at);
            self.retries.insert(index, (retry_at, order));
        } else {
            let (blocks, failed_fetch_count) = (order.step.blocks, order.failed_fetch_count);
            tracing::debug!(
                ?blocks,
                failed_fetch_count,
                "abandoned a copy with a lifetime"
            );
        }
    }

    pub fn start_due_retries<P: Payload>(
        &mut self,
        now: Timestamp,
        settings: &Settings,
        storage: &mut Storage<P>,
        acquirer: &mut Acquirer<P>,
    ) {
        while let Some((_, order)) = self.retries.pop_front_if(|entry| entry.0 <= now) {
            self.start_copy(now, settings, storage, acquirer, order);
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
        self.add_copy(now + COPY_TIMEOUT, id);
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
        if let Some(mut order) = self.granted_orders.remove(id)
            && order.lacks_granted_blocks(storage)
        {
            order.retain_held_blocks(now, storage);
            order.failed_fetch_count += 1;
            self.queue_retry(now, order);
        }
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

    fn add_copy(&mut self, expires_at: Timestamp, id: AcquisitionId) {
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
