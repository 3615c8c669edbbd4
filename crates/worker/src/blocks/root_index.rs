//! Finds the unfinished work that shares blocks with a chain.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Bound;

use kvfleet_protocol::{BlockKey, BlockRange, Chain};
use kvfleet_store::count_common_keys;
use slotmap::{Key, SecondaryMap};
use smallvec::SmallVec;

use crate::range_set::RangeSet;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Position {
    root_fingerprint: u64,
    /// The first block that the entry lacks.
    block_index: u32,
    block_fingerprint: u64,
    sequence_number: u64,
}

/// Acquisitions or outbound streams, by the first key of their chains and the first block that they lack.
///
/// A chain that has a later block of an entry has that one too. So a lookup visits no entry that shares only
/// blocks that have arrived, such as a common system prompt, and no entry is needed for each block.
#[derive(Default)]
pub(super) struct RootIndex<Id: Key> {
    ids: BTreeMap<Position, Id>,
    /// Chains with a common prefix are adjacent. This serves lookups beyond a prefix that many entries lack.
    ids_by_chain: BTreeMap<Chain, SmallVec<[Id; 1]>>,
    positions: SecondaryMap<Id, (Position, Chain)>,
    insertion_count: u64,
}

impl<Id: Key> RootIndex<Id> {
    /// Must follow each change of the `blocks` that `id` lacks. Without any, it has no entry.
    pub fn update(&mut self, id: Id, chain: &Chain, blocks: &RangeSet) {
        let Some(block_index) = blocks.get_start() else {
            return self.remove(id);
        };
        match self.positions.get_mut(id) {
            Some((position, _)) if position.block_index == block_index => {}
            Some((position, _)) => {
                self.ids.remove(position);
                *position = create_position(chain, block_index, position.sequence_number);
                self.ids.insert(*position, id);
            }
            None => {
                self.insertion_count += 1;
                let position = create_position(chain, block_index, self.insertion_count);
                self.ids.insert(position, id);
                self.ids_by_chain.entry(chain.clone()).or_default().push(id);
                self.positions.insert(id, (position, chain.clone()));
            }
        }
    }

    pub fn remove(&mut self, id: Id) {
        if let Some((position, chain)) = self.positions.remove(id)
            && let Entry::Occupied(mut ids) = self.ids_by_chain.entry(chain)
        {
            self.ids.remove(&position);
            ids.get_mut().retain(|other| *other != id);
            if ids.get().is_empty() {
                ids.remove();
            }
        }
    }

    /// An older entry has a lower number.
    pub fn get_sequence_number(&self, id: Id) -> u64 {
        self.positions[id].0.sequence_number
    }

    pub fn iter(&self) -> impl Iterator<Item = Id> {
        self.ids.values().copied()
    }

    /// Yields the entries that may lack any of the `blocks` of `chain`. Of those that lack the first, the
    /// oldest comes first, unless one lacks an earlier block.
    pub fn find_related<'a>(
        &'a self,
        chain: &'a [BlockKey],
        blocks: &RangeSet,
    ) -> impl Iterator<Item = Id> + use<'a, Id> {
        let start = (blocks.get_start()).filter(|&start| (start as usize) < chain.len());
        let find_block_index = move |block_index| {
            let start = Position {
                root_fingerprint: chain.first()?.to_head_fingerprint(),
                block_index,
                block_fingerprint: 0,
                sequence_number: 0,
            };
            let (next, _) = self.ids.range(start..).next()?;
            (next.root_fingerprint == start.root_fingerprint
                && (next.block_index as usize) < chain.len())
            .then_some(next.block_index)
        };
        let first_index = start.and_then(|_| find_block_index(0));
        let branch_index = start.filter(|&start| first_index.is_some_and(|index| index < start));
        let in_branch = branch_index.into_iter().flat_map(move |index| {
            let prefix = &chain[..=index as usize];
            (self.ids_by_chain)
                .range::<[BlockKey], _>((Bound::Included(prefix), Bound::Unbounded))
                .take_while(move |(other, _)| other.get(index as usize) == prefix.last())
                .flat_map(|(_, ids)| ids.iter().copied())
        });
        let first_index = first_index.filter(|_| branch_index.is_none());
        std::iter::successors(first_index, move |index| find_block_index(index + 1))
            .flat_map(move |index| {
                let [first, last] =
                    [0, u64::MAX].map(|number| create_position(chain, index, number));
                self.ids.range(first..=last).map(|(_, &id)| id)
            })
            .chain(in_branch)
    }

    /// Lets `remove_blocks` take from `blocks` for each entry that may lack one of those that remain.
    pub fn subtract_related(
        &self,
        chain: &[BlockKey],
        blocks: &mut RangeSet,
        mut remove_blocks: impl FnMut(Id, &mut RangeSet),
    ) {
        loop {
            let start = blocks.get_start();
            // A later start allows a narrower lookup.
            let has_new_start = self.find_related(chain, blocks).any(|id| {
                remove_blocks(id, blocks);
                blocks.get_start() != start
            });
            if !has_new_start {
                return;
            }
        }
    }
}

fn create_position(chain: &[BlockKey], block_index: u32, sequence_number: u64) -> Position {
    Position {
        root_fingerprint: chain[0].to_head_fingerprint(),
        block_index,
        block_fingerprint: chain[block_index as usize].to_head_fingerprint(),
        sequence_number,
    }
}

/// Returns the block indices at which the two chains have equal keys.
pub(super) fn find_shared_blocks(left: &[BlockKey], right: &[BlockKey]) -> BlockRange {
    if std::ptr::eq(left, right) {
        return 0..left.len() as u32;
    }
    0..count_common_keys(left, right)
}

pub(crate) fn is_within_chain(blocks: &BlockRange, chain: &[BlockKey]) -> bool {
    blocks.start <= blocks.end && blocks.end as usize <= chain.len()
}
