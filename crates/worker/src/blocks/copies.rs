//! The schedulers' orders to copy and drop blocks.

use std::time::Duration;

use kvfleet_protocol::{BlockOwner, Chain, FetchStep, Payload, PoolOrder, Retention, Timestamp};

use super::acquirer::Acquirer;
use super::acquisition::{AcquisitionOptions, Fallback};
use super::command::AcquisitionId;
use super::root_index::is_within_chain;
use super::settings::Settings;
use super::storage::Storage;
use crate::priority::Priority;

/// A copy that is unfinished after this time is dropped.
const COPY_TIMEOUT: Duration = Duration::from_secs(30);
/// Copy orders beyond this many unfinished ones are dropped.
const MAX_COPY_COUNT: usize = 64;

#[derive(Default)]
pub(super) struct Copies {
    /// The unfinished copies with their expiry times, oldest first.
    unfinished: Vec<(Timestamp, AcquisitionId)>,
}

impl Copies {
    /// Without `may_fetch`, an order only changes blocks that the worker holds.
    pub fn handle_order<P: Payload>(
        &mut self,
        now: Timestamp,
        settings: &Settings,
        storage: &mut Storage<P>,
        acquirer: &mut Acquirer<P>,
        order: PoolOrder,
        may_fetch: bool,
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
                retention,
                owner,
                idle_for,
            } if is_within_chain(&step.blocks, &chain) => {
                if storage.store.get_deletion_log().is_covered(Some(owner)) {
                    return;
                }
                let used_at = now - idle_for;
                (storage.store).retain(used_at, &chain, step.blocks.clone(), retention);
                if may_fetch && !step.sources.is_empty() && self.has_capacity() {
                    let needs_dram =
                        retention != Retention::Home || step.sources.contains(&settings.id);
                    let options = create_options(now, chain, step, retention, owner, used_at);
                    let (id, shortfall) = acquirer.insert_entry(now, storage, options, needs_dram);
                    let byte_count = settings.get_byte_count(shortfall.unexpected.count_blocks());
                    if !acquirer.reserve_dram(now, storage, id, byte_count) {
                        return acquirer.remove_entry(now, storage, id);
                    }
                    acquirer.start_entry(id, false);
                    self.add_copy(now, id);
                }
            }
            _ => tracing::warn!("ignored a pool order whose blocks are outside its chain"),
        }
    }

    pub fn has_capacity(&self) -> bool {
        self.unfinished.len() < MAX_COPY_COUNT
    }

    pub fn is_empty(&self) -> bool {
        self.unfinished.is_empty()
    }

    pub fn add_copy(&mut self, now: Timestamp, id: AcquisitionId) {
        self.unfinished.push((now + COPY_TIMEOUT, id));
    }

    pub fn remove_copy(&mut self, id: AcquisitionId) {
        self.unfinished.retain(|entry| entry.1 != id);
    }

    pub fn find_expired(&self, now: Timestamp) -> Option<AcquisitionId> {
        let oldest = self.unfinished.first();
        oldest.filter(|entry| entry.0 <= now).map(|entry| entry.1)
    }
}

fn create_options(
    now: Timestamp,
    chain: Chain,
    step: FetchStep,
    retention: Retention,
    owner: BlockOwner,
    used_at: Timestamp,
) -> AcquisitionOptions {
    AcquisitionOptions {
        request: None,
        chain,
        blocks: step.blocks.clone(),
        steps: vec![step],
        fallback: Fallback::Abandon,
        priority: Priority::new(now, None),
        retention,
        owner: Some(owner),
        used_at: Some(used_at),
        adoption: None,
    }
}
