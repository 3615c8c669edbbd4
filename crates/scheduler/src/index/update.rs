//! Applies workers' extent events.

use kvfleet_protocol::{ExtentEvent, Tier, TierDigest};

use super::run::{
    CopyClass, CopyState, Holder, MAX_RUN_BLOCKS, MAX_SCANNED_HOLDERS, NO_RUN, OwnerId, RunId,
    prefetch_fingerprints,
};
use super::{BlockIndex, Owner};
use crate::WorkerIndex;
use crate::prefetch::PrefetchStage;

/// The position after an extent's last block.
#[derive(Clone, Copy)]
struct ExtentEnd {
    run: RunId,
    /// Blocks held in `run`.
    offset: usize,
}

impl Owner {
    fn get_digest_mut(&mut self, tier: Tier) -> &mut TierDigest {
        match tier {
            Tier::Dram => &mut self.digest.dram,
            Tier::Ssd => &mut self.digest.ssd,
        }
    }
}

fn sum_fingerprints(fingerprints: &[u32]) -> u64 {
    fingerprints.iter().copied().map(u64::from).sum()
}

impl BlockIndex {
    /// An event follows up to three dependent pointers: to a slot, a run and its fingerprints.
    #[inline]
    pub(super) fn prefetch_event(&self, stage: PrefetchStage, event: &ExtentEvent) {
        let (ExtentEvent::Stored { head, offset, .. }
        | ExtentEvent::Truncated {
            head,
            block_count: offset,
            ..
        }) = *event;
        match stage {
            PrefetchStage::First => {
                self.table.prefetch_slot(head);
                if let ExtentEvent::Stored {
                    root, fingerprints, ..
                } = event
                {
                    self.table.prefetch_root(*root);
                    prefetch_fingerprints(fingerprints);
                }
            }
            PrefetchStage::Second => drop(self.table.prefetch_run(head)),
            PrefetchStage::Third => {
                if let Some(run) = self.table.prefetch_run(head) {
                    let fingerprints = run.fingerprints.get(offset as usize..);
                    prefetch_fingerprints(fingerprints.unwrap_or_default());
                    self.table.prefetch_root(run.root);
                }
            }
            PrefetchStage::Fourth => {}
        }
    }

    /// Ignores an event of an unknown worker, and one that continues blocks that the index lacks.
    pub fn apply_event(&mut self, worker: WorkerIndex, event: ExtentEvent) {
        let Some(owner) = self.get_owner(worker) else {
            return;
        };
        match event {
            ExtentEvent::Truncated {
                tier,
                head,
                block_count,
            } => {
                self.truncate_extent(owner, tier, head, block_count as usize, None);
            }
            ExtentEvent::Stored {
                tier,
                head,
                root,
                first_index,
                offset,
                fingerprints,
                is_home,
                has_lifetime,
            } => {
                let class = CopyClass::new(tier, is_home);
                let state = CopyState {
                    class,
                    has_lifetime,
                };
                if fingerprints.is_empty() {
                    self.truncate_extent(owner, tier, head, usize::MAX, Some(state));
                    return;
                }
                let head_mask = 1 << (first_index % self.head_period.0);
                if offset == 0
                    && fingerprints.len() <= MAX_RUN_BLOCKS
                    && self.table.find_run(head).is_none()
                {
                    let run = self.table.create_run(head, root, head_mask);
                    return self.fill_new_run(run, owner, state, fingerprints);
                }
                let mut end = self.truncate_extent(owner, tier, head, offset as usize, Some(state));
                if offset == 0 {
                    let run = self
                        .table
                        .find_run(head)
                        .unwrap_or_else(|| self.table.create_run(head, root, head_mask));
                    end = Some(ExtentEnd { run, offset: 0 });
                }
                if let Some(end) = end {
                    self.extend_extent(owner, state, end, &fingerprints);
                }
            }
        }
    }

    /// Most events of a snapshot end here. The run keeps the event's allocation, whose page faults
    /// a socket thread has taken.
    fn fill_new_run(
        &mut self,
        id: RunId,
        owner: OwnerId,
        state: CopyState,
        fingerprints: Vec<u32>,
    ) {
        self.count_added_blocks(owner, state.class, &fingerprints);
        self.owners[owner as usize].holder_count += 1;
        let run = &mut self.table.runs[id];
        run.set_holder(Holder::new(state, owner, fingerprints.len(), NO_RUN));
        run.set_fingerprints(fingerprints);
    }

    /// Keeps the first `block_count` blocks, in `new_state` if given. Returns the extent's end if
    /// exactly `block_count` blocks remain, and at least one.
    fn truncate_extent(
        &mut self,
        owner: OwnerId,
        tier: Tier,
        head: u64,
        block_count: usize,
        new_state: Option<CopyState>,
    ) -> Option<ExtentEnd> {
        let mut id = self.table.find_run(head)?;
        let mut remaining_count = block_count;
        let mut end = None;
        while id != NO_RUN {
            let run = &mut self.table.runs[id];
            let position = run.find_holder(tier, owner)?;
            let holder = run.holders[position];
            let kept_count = holder.get_block_count().min(remaining_count);
            remaining_count -= kept_count;

            let dropped = &run.fingerprints[kept_count..holder.get_block_count()];
            let is_shortened = !dropped.is_empty();
            let digest = self.owners[owner as usize].get_digest_mut(tier);
            self.block_count -= dropped.len() as u64;
            digest.block_count -= dropped.len() as u64;
            digest.fingerprint_sum -= sum_fingerprints(dropped);

            let state = new_state.unwrap_or(holder.get_state());
            if kept_count == 0 || state.class != holder.get_class() {
                run.holders.remove(position);
            }
            if kept_count == 0 {
                self.owners[owner as usize].holder_count -= 1;
            } else if remaining_count > 0 {
                run.set_holder(Holder::new(state, owner, kept_count, holder.next_run));
            } else {
                run.set_holder(Holder::new(state, owner, kept_count, NO_RUN));
                end = Some(ExtentEnd {
                    run: id,
                    offset: kept_count,
                });
            }
            if is_shortened {
                self.table.trim_run(id);
            }
            id = holder.next_run;
        }
        end
    }

    /// Appends `fingerprints` at `end`. It follows the runs that already have them, then extends
    /// the last run or starts a branch.
    fn extend_extent(
        &mut self,
        owner: OwnerId,
        state: CopyState,
        mut end: ExtentEnd,
        fingerprints: &[u32],
    ) {
        let (mut remaining, class) = (fingerprints, state.class);
        // Only a collision of 64-bit keys finds a run that starts with another block.
        if !self.can_enter_run(end, owner, class, remaining[0]) {
            return;
        }
        loop {
            let run = &self.table.runs[end.run];
            let existing = &run.fingerprints[end.offset..];
            let shared_count = std::iter::zip(existing, remaining)
                .take_while(|(left, right)| left == right)
                .count();
            end.offset += shared_count;
            remaining = &remaining[shared_count..];

            let mut next_run = NO_RUN;
            if let Some(&fingerprint) = remaining.first() {
                let branch_key = run.get_branch_key(end.offset, fingerprint);
                let branch = (run.may_have_branch())
                    .then(|| self.table.find_run(branch_key))
                    .flatten();
                if branch.is_none() && shared_count == existing.len() && end.offset < MAX_RUN_BLOCKS
                {
                    let count = remaining.len().min(MAX_RUN_BLOCKS - end.offset);
                    self.table.runs[end.run].append_fingerprints(&remaining[..count]);
                    end.offset += count;
                    remaining = &remaining[count..];
                    continue;
                }
                // The sweep can leave a branch that no holder of this run points to.
                let root = run.root;
                next_run = branch
                    .or_else(|| self.table.find_run(branch_key))
                    .unwrap_or_else(|| self.table.create_run(branch_key, root, 0));
                let start = ExtentEnd {
                    run: next_run,
                    offset: 0,
                };
                if !self.can_enter_run(start, owner, class, fingerprint) {
                    next_run = NO_RUN;
                }
            }

            let holder = Holder::new(state, owner, end.offset, next_run);
            // A resync would otherwise give each run a second holder until the sweep reaches it.
            let needs_trim = self.has_garbage()
                && self.table.runs[end.run].holders.len() <= MAX_SCANNED_HOLDERS
                && self.remove_retired_holders(end.run);
            let is_new = self.table.runs[end.run].set_holder(holder);
            self.owners[owner as usize].holder_count += u64::from(is_new);
            if needs_trim {
                self.table.trim_run(end.run);
            }
            if next_run == NO_RUN {
                break;
            }
            end = ExtentEnd {
                run: next_run,
                offset: 0,
            };
        }
        let added = &fingerprints[..fingerprints.len() - remaining.len()];
        self.count_added_blocks(owner, class, added);
    }

    fn count_added_blocks(&mut self, owner: OwnerId, class: CopyClass, added: &[u32]) {
        let digest = self.owners[owner as usize].get_digest_mut(class.get_tier());
        self.block_count += added.len() as u64;
        digest.block_count += added.len() as u64;
        digest.fingerprint_sum += sum_fingerprints(added);
    }

    fn can_enter_run(&self, at: ExtentEnd, owner: OwnerId, class: CopyClass, first: u32) -> bool {
        let run = &self.table.runs[at.run];
        at.offset > 0
            || (run.fingerprints.first()).is_none_or(|&existing| existing == first)
                && run.find_holder(class.get_tier(), owner).is_none()
    }
}
