//! Finds the extents that hold a chain's keys.

use kvfleet_protocol::{BlockKey, BlockRange};
use rustc_hash::FxHashMap;
use slab::Slab;
use smallvec::SmallVec;

use crate::extent::Extent;

pub(crate) type ExtentId = u32;

/// The blocks of one chain in one extent.
#[derive(Clone, Debug)]
pub(crate) struct ExtentRange {
    pub id: ExtentId,
    pub blocks: BlockRange,
}

pub(crate) type ExtentRanges = SmallVec<[ExtentRange; 4]>;

struct StartCount {
    start: u32,
    extent_count: u32,
}

/// Invariant: a key is in at most one extent.
pub(crate) struct ExtentTable<P> {
    /// Boxed, because a slab keeps its largest size.
    pub extents: Slab<Box<Extent<P>>>,
    /// By the head fingerprint of an extent's first key.
    heads: FxHashMap<u64, ExtentId>,
    /// For each root, the sorted block indices at which its extents start. A lookup probes `heads`
    /// only there, however many chains branch at one index.
    starts: FxHashMap<u32, SmallVec<[StartCount; 2]>>,
}

impl<P> ExtentTable<P> {
    pub fn new() -> Self {
        Self {
            extents: Slab::new(),
            heads: FxHashMap::default(),
            starts: FxHashMap::default(),
        }
    }

    pub fn get(&self, id: ExtentId) -> &Extent<P> {
        &self.extents[id as usize]
    }

    pub fn get_mut(&mut self, id: ExtentId) -> &mut Extent<P> {
        &mut self.extents[id as usize]
    }

    pub fn has_start_before(&self, root: u32, block_index: u32) -> bool {
        (self.starts.get(&root)).is_some_and(|starts| starts[0].start < block_index)
    }

    pub fn get_whole_range(&self, id: ExtentId) -> ExtentRange {
        let blocks = self.get(id).start..self.get(id).get_end();
        ExtentRange { id, blocks }
    }

    /// Returns the extent ranges of `chain[..end]`, in order. Each starts where its extent starts.
    pub fn find_extent_ranges(&self, chain: &[BlockKey], end: u32) -> ExtentRanges {
        let chain = &chain[..chain.len().min(end as usize)];
        let mut extent_ranges = ExtentRanges::new();
        let root = chain.first().map(|key| key.to_fingerprint());
        let Some((&root, starts)) = root.and_then(|root| self.starts.get_key_value(&root)) else {
            return extent_ranges;
        };
        let mut matched_end = 0;
        for &StartCount { start, .. } in starts {
            if start < matched_end {
                continue;
            }
            let Some(keys @ [head, ..]) = chain.get(start as usize..) else {
                break;
            };
            let Some(&id) = self.heads.get(&head.to_head_fingerprint()) else {
                continue;
            };
            let extent = self.get(id);
            let matched_count = if extent.is_recovered {
                let pairs = extent.keys.iter().zip(keys);
                pairs.take_while(|(left, right)| left == right).count() as u32
            } else {
                count_common_keys(&extent.keys, keys)
            };
            if (extent.root, extent.start) == (root, start) && matched_count > 0 {
                matched_end = start + matched_count;
                let blocks = start..matched_end;
                extent_ranges.push(ExtentRange { id, blocks });
            }
        }
        extent_ranges
    }

    /// Creates an extent of vacant blocks, which the caller must fill.
    pub fn create_extent(&mut self, root: u32, start: u32, keys: &[BlockKey]) -> ExtentId {
        let mut extent = Extent::new(root, start);
        extent.append_keys(keys);
        let id = self.extents.insert(Box::new(extent)) as ExtentId;
        self.register_head(id);
        id
    }

    pub fn remove_extent(&mut self, id: ExtentId) -> Extent<P> {
        self.unregister_head(id);
        if self.heads.len() < self.heads.capacity() / 8 {
            self.heads.shrink_to(2 * self.heads.len());
            self.starts.shrink_to(2 * self.starts.len());
        }
        *self.extents.remove(id as usize)
    }

    pub fn trim_extent(&mut self, id: ExtentId, blocks: BlockRange) {
        let has_new_head = blocks.start != self.get(id).start;
        if has_new_head {
            self.unregister_head(id);
        }
        self.get_mut(id).trim_to(blocks);
        if has_new_head {
            self.register_head(id);
        }
    }

    /// After a fingerprint collision the older extent is unreachable until it is evicted.
    fn register_head(&mut self, id: ExtentId) {
        let extent = &self.extents[id as usize];
        self.heads.insert(extent.keys[0].to_head_fingerprint(), id);
        let starts = self.starts.entry(extent.root).or_default();
        match starts.binary_search_by_key(&extent.start, |entry| entry.start) {
            Ok(entry_index) => starts[entry_index].extent_count += 1,
            Err(entry_index) => starts.insert(
                entry_index,
                StartCount {
                    start: extent.start,
                    extent_count: 1,
                },
            ),
        }
    }

    fn unregister_head(&mut self, id: ExtentId) {
        let extent = &self.extents[id as usize];
        let head = extent.keys[0].to_head_fingerprint();
        if self.heads.get(&head) == Some(&id) {
            self.heads.remove(&head);
        }
        let starts = self.starts.entry(extent.root).or_default();
        let entry_index = starts.partition_point(|entry| entry.start < extent.start);
        starts[entry_index].extent_count -= 1;
        if starts[entry_index].extent_count == 0 {
            starts.remove(entry_index);
        }
        if starts.is_empty() {
            self.starts.remove(&extent.root);
        }
    }
}

/// Returns the length of the common prefix of two chains. Equal keys imply equal earlier keys, so
/// one comparison confirms a full match and a binary search finds a branch.
#[inline]
pub fn count_common_keys(left: &[BlockKey], right: &[BlockKey]) -> u32 {
    let (mut low, mut high) = (0, left.len().min(right.len()));
    let mut probe = high.saturating_sub(1);
    while low < high {
        if left[probe] == right[probe] {
            low = probe + 1;
        } else {
            high = probe;
        }
        probe = low.midpoint(high);
    }
    low as u32
}
