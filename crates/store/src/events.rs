//! Extent events and snapshots.
//!
//! Schedulers see runs: maximal ranges of one extent with one tier and retention, and all with or
//! without a lifetime. Events are the difference between an extent's runs and those last reported, so
//! changes in between coalesce.

use std::collections::BinaryHeap;

use kvfleet_protocol::{BlockClass, BlockRange, ExtentEvent, Tier, Timestamp};
use smallvec::SmallVec;

use crate::extent::{DramState, Extent, count_blocks};
use crate::table::{ExtentId, ExtentTable};

pub(crate) struct ReportedRun {
    head: u64,
    blocks: BlockRange,
    tier: Tier,
    is_home: bool,
    has_lifetime: bool,
}

impl ReportedRun {
    fn to_truncated_event(&self, end: u32) -> ExtentEvent {
        ExtentEvent::Truncated {
            tier: self.tier,
            head: self.head,
            block_count: end - self.blocks.start,
        }
    }
}

/// How far a snapshot has advanced. The default is its start.
#[derive(Clone, Debug, Default)]
pub struct SnapshotCursor {
    /// The unsent extents of the snapshot's start, by their last use then. Events report later ones.
    /// Recent extents get most hits, so a scheduler can serve well long before it has the others.
    remaining: Option<BinaryHeap<(Option<Timestamp>, ExtentId)>>,
}

#[derive(Default)]
pub(crate) struct ChangeLog {
    /// May hold duplicates and ids of removed extents.
    changed_ids: Vec<ExtentId>,
    truncations: Vec<ExtentEvent>,
}

impl ChangeLog {
    pub fn record_change<P>(&mut self, id: ExtentId, extent: &mut Extent<P>) {
        if !std::mem::replace(&mut extent.has_unreported_changes, true) {
            self.changed_ids.push(id);
        }
    }

    pub fn record_removal<P>(&mut self, extent: &Extent<P>) {
        let runs = extent.reported_runs.iter();
        self.truncations
            .extend(runs.map(|run| run.to_truncated_event(run.blocks.start)));
    }

    pub fn take_events<P>(&mut self, table: &mut ExtentTable<P>) -> Vec<ExtentEvent> {
        let mut events = std::mem::take(&mut self.truncations);
        let mut stores = Vec::new();
        for id in self.changed_ids.drain(..) {
            if let Some(extent) = table.extents.get_mut(id as usize)
                && extent.has_unreported_changes
            {
                extent.report_changes(&mut events, &mut stores);
            }
        }
        if events.is_empty() {
            return stores;
        }
        events.append(&mut stores);
        events
    }

    pub fn read_snapshot<P>(
        &self,
        table: &ExtentTable<P>,
        cursor: &mut SnapshotCursor,
        max_blocks: u32,
        events: &mut Vec<ExtentEvent>,
    ) -> bool {
        let remaining = cursor.remaining.get_or_insert_with(|| {
            let extents = table.extents.iter().map(|(id, extent)| {
                let last_use = extent.spans.iter().map(|span| span.last_use).max();
                (last_use, id as ExtentId)
            });
            extents.collect()
        });
        let mut block_count = 0;
        while self.changed_ids.is_empty()
            && block_count < max_blocks
            && let Some((_, id)) = remaining.pop()
        {
            if let Some(extent) = table.extents.get(id as usize) {
                for run in &extent.reported_runs {
                    events.push(extent.build_stored_event(run, run.blocks.start));
                    block_count += count_blocks(&run.blocks);
                }
            }
        }
        remaining.is_empty()
    }
}

impl<P> Extent<P> {
    fn compute_runs(&self) -> SmallVec<[ReportedRun; 1]> {
        let mut runs = SmallVec::<[ReportedRun; 1]>::new();
        if self.is_covered {
            return runs;
        }
        for tier in [Tier::Dram, Tier::Ssd] {
            for (blocks, span) in self.iter_spans() {
                let is_home = match tier {
                    _ if span.is_unverified || span.class == BlockClass::Transient => continue,
                    Tier::Dram if span.is_in_dram() => span.dram == DramState::Home,
                    Tier::Ssd if span.is_on_ssd() => true,
                    _ => continue,
                };
                let has_lifetime = is_home && span.has_lifetime();
                match runs.last_mut() {
                    Some(run)
                        if (run.tier, run.is_home, run.has_lifetime, run.blocks.end)
                            == (tier, is_home, has_lifetime, blocks.start) =>
                    {
                        run.blocks.end = blocks.end;
                    }
                    _ => runs.push(ReportedRun {
                        head: self.get_keys(&blocks)[0].to_head_fingerprint(),
                        blocks,
                        tier,
                        is_home,
                        has_lifetime,
                    }),
                }
            }
        }
        runs
    }

    fn build_stored_event(&self, run: &ReportedRun, kept_end: u32) -> ExtentEvent {
        let keys = self.get_keys(&(kept_end..run.blocks.end));
        ExtentEvent::Stored {
            tier: run.tier,
            head: run.head,
            root: self.root,
            first_index: run.blocks.start,
            offset: kept_end - run.blocks.start,
            fingerprints: keys.iter().map(|key| key.to_fingerprint()).collect(),
            is_home: run.is_home,
            has_lifetime: run.has_lifetime,
        }
    }

    fn report_changes(
        &mut self,
        truncations: &mut Vec<ExtentEvent>,
        stores: &mut Vec<ExtentEvent>,
    ) {
        let runs = self.compute_runs();
        let find_kept_end = |old: &ReportedRun, new: &ReportedRun| {
            let end = (old.blocks.end.min(new.blocks.end)).min(self.reported_keys_end);
            let is_same_run = (old.tier, old.blocks.start) == (new.tier, new.blocks.start);
            (is_same_run && end > old.blocks.start).then_some(end)
        };
        for old in &self.reported_runs {
            let kept_end = runs.iter().find_map(|new| find_kept_end(old, new));
            if kept_end != Some(old.blocks.end) {
                truncations.push(old.to_truncated_event(kept_end.unwrap_or(old.blocks.start)));
            }
        }
        for new in &runs {
            let mut old_runs = self.reported_runs.iter();
            match old_runs
                .find_map(|old| Some((find_kept_end(old, new)?, old.is_home, old.has_lifetime)))
            {
                Some(kept) if kept == (new.blocks.end, new.is_home, new.has_lifetime) => {}
                Some((kept_end, ..)) => stores.push(self.build_stored_event(new, kept_end)),
                None => stores.push(self.build_stored_event(new, new.blocks.start)),
            }
        }
        self.reported_runs = runs;
        self.reported_keys_end = self.get_end();
        self.has_unreported_changes = false;
    }
}
