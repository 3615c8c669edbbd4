//! The store's part in moving the home copies of a worker that leaves for good.

use std::cmp::Reverse;
use std::sync::Arc;

use kvfleet_protocol::{BlockKey, BlockOwner, BlockRange, CacheScope, HomeRun, Payload, Timestamp};

use super::Store;
use crate::extent::{Span, count_blocks};
use crate::jobs::MAX_JOB_BYTES;
use crate::table::ExtentRange;

/// A [`HomeRun`] that shares its keys with the other runs of its extent. Each `HomeRun` has all
/// earlier keys of the extent, so their total size is quadratic in its length.
#[derive(Default)]
pub struct PendingRun {
    root: u32,
    extent_keys: Arc<[BlockKey]>,
    first_key_index: u32,
    /// How many of `extent_keys` the `HomeRun` has.
    key_count: usize,
    block_count: u32,
    pub byte_count: u64,
    owner: Option<BlockOwner>,
    pub last_use: Timestamp,
}

impl PendingRun {
    pub fn build_run(&self) -> HomeRun {
        HomeRun {
            root: self.root,
            keys: self.extent_keys[..self.key_count].to_vec(),
            first_key_index: self.first_key_index,
            block_count: self.block_count,
            byte_count: self.byte_count,
            owner: self.owner,
        }
    }

    fn get_first_block(&self) -> u32 {
        self.first_key_index + self.key_count as u32 - self.block_count
    }
}

impl<P: Payload> Store<P> {
    /// Returns the home and SSD copies in runs of up to `max_blocks`, each with its last use, the
    /// most recently used first. A run of a pool client's values ends at the bytes of one SSD job.
    pub fn list_home_runs(&self, max_blocks: u32) -> Vec<PendingRun> {
        let mut runs = Vec::new();
        for (_, extent) in (self.table.extents.iter()).filter(|(_, extent)| !extent.is_covered) {
            let mut groups = Vec::<(BlockRange, u64, Timestamp)>::new();
            for (blocks, span) in extent.iter_spans() {
                if !span.is_home() {
                    continue;
                }
                let block_bytes = u64::from(span.block_bytes);
                let max_run_bytes = match block_bytes == self.options.block_bytes {
                    true => u64::from(max_blocks) * block_bytes,
                    false => MAX_JOB_BYTES,
                };
                for index in blocks {
                    match groups.last_mut() {
                        Some((blocks, byte_count, last_use))
                            if (blocks.end, *last_use) == (index, span.last_use)
                                && count_blocks(blocks) < max_blocks
                                && *byte_count + block_bytes <= max_run_bytes =>
                        {
                            blocks.end += 1;
                            *byte_count += block_bytes;
                        }
                        _ => groups.push((index..index + 1, block_bytes, span.last_use)),
                    }
                }
            }
            let extent_keys = Arc::from(extent.get_keys(&(extent.start..extent.get_end())));
            for (blocks, byte_count, last_use) in groups {
                runs.push(PendingRun {
                    root: extent.root,
                    extent_keys: Arc::clone(&extent_keys),
                    first_key_index: extent.start,
                    key_count: (blocks.end - extent.start) as usize,
                    block_count: count_blocks(&blocks),
                    byte_count,
                    owner: extent.owner,
                    last_use,
                });
            }
        }
        runs.sort_by_key(|run| (Reverse(run.last_use), run.get_first_block()));
        runs
    }

    /// Returns whether `byte_count` more bytes of home copies would cause the loss of none.
    pub fn has_free_capacity(&self, byte_count: u64) -> bool {
        self.get_committed_bytes() + byte_count
            <= self.options.dram_bytes + self.ssd_space.get_free_bytes()
    }

    /// Removes every unpinned block, and returns whether none is left, on the disk either.
    /// Every later insertion fails.
    pub fn erase_all_blocks(&mut self) -> bool {
        self.coverage.identity.is_decommissioned = true;
        let ids = self.list_extent_ids();
        if !ids.is_empty() || self.emptying_round.is_none() {
            self.emptying_round = Some(self.purge.request_round());
        }
        for id in ids {
            self.update_spans(&self.table.get_whole_range(id), Span::remove_unless_pinned);
        }
        (self.emptying_round).is_some_and(|round| self.purge.is_round_finished(round))
    }

    /// Returns whether a deletion covers the run, or separates it from the blocks that the store
    /// holds under its keys. The keys of pool values are the same before and after a deletion.
    pub fn is_run_obsolete(&self, run: &HomeRun) -> bool {
        let normalize_owner = |owner: BlockOwner| match owner.scope.salt {
            CacheScope::AMBIGUOUS_SALT => (owner.with_salt(0).scope, owner.epoch),
            _ => (owner.scope, owner.epoch),
        };
        let has_other_owner = |extent_range: &ExtentRange| {
            (self.table.get(extent_range.id).owner.zip(run.owner))
                .is_some_and(|(held, offered)| normalize_owner(held) != normalize_owner(offered))
        };
        self.coverage.log.is_covered(run.owner)
            || (self
                .find_extent_ranges_in(&self.complete_chain(run), &run.get_blocks())
                .iter())
            .any(has_other_owner)
    }

    /// Returns the chain with which to insert the run. It has the earlier keys of any extent that
    /// overlaps the run, or a lookup would miss that extent and its keys would be stored twice.
    pub fn complete_chain(&self, run: &HomeRun) -> Vec<BlockKey> {
        let mut chain = run.build_chain().to_vec();
        let index = run.first_key_index;
        if !self.table.has_start_before(run.root, index) {
            return chain;
        }
        let overlapping = self.table.extents.iter().find(|(_, extent)| {
            extent.root == run.root
                && (extent.start..extent.get_end()).contains(&index)
                && extent.get_keys(&(index..index + 1)).first() == run.keys.first()
        });
        if let Some((_, extent)) = overlapping {
            chain[extent.start as usize..index as usize]
                .copy_from_slice(extent.get_keys(&(extent.start..index)));
        }
        chain
    }
}
