//! Merges many short pieces of text in rounds. Within one piece each lookup depends on the previous
//! one, and the end is unpredictable. Across pieces the lookups overlap and no branch depends on them.

use std::array::from_fn;
use std::hint::select_unpredictable;

use tokenizers::Token;

use super::tables::{NO_ID, NO_RANK, PairLookup, Tables, TextKey};

const SLOT_BITS: u32 = 4;
const SLOT_COUNT: usize = 1 << SLOT_BITS;
/// The last slot always holds `NO_ID`, and serves as the missing neighbor at both ends.
pub(super) const MAX_PIECE_BYTES: usize = SLOT_COUNT - 1;
/// Candidates from this value on do not merge.
const NO_CANDIDATE: u32 = NO_RANK << SLOT_BITS;

/// A word, or a part of one that merges independently of the rest.
#[derive(Clone, Copy, Default)]
struct Piece {
    ids: [u32; SLOT_COUNT],
    /// For each slot, the rank of its pair with the next token, above the slot's index. The minimum
    /// is the next merge: the leftmost pair of the lowest rank.
    candidates: [u32; SLOT_COUNT],
    /// One bit for each slot that holds a token.
    occupied: u32,
}

impl Piece {
    // This and `collect_tokens` write in place: copying a value that was just written element by
    // element stalls the processor.
    #[inline(always)]
    fn load_bytes(&mut self, tables: &Tables, key: TextKey) {
        let bytes = key.to_bytes();
        let length = u32::from(bytes[MAX_PIECE_BYTES]);
        for slot in 0..MAX_PIECE_BYTES {
            let [byte, next_byte] = [bytes[slot], bytes[slot + 1]].map(usize::from);
            let rank = tables.byte_pair_ranks[byte][next_byte];
            let rank = select_unpredictable(slot as u32 + 1 < length, rank, NO_RANK);
            self.ids[slot] = tables.byte_ids[byte];
            self.candidates[slot] = pack_candidate(rank, slot);
        }
        self.ids[MAX_PIECE_BYTES] = NO_ID;
        self.candidates[MAX_PIECE_BYTES] = NO_CANDIDATE;
        self.occupied = (1 << length) - 1;
    }

    /// Returns the two slots whose candidates are now out of date.
    #[inline(always)]
    fn apply_merge(&mut self, tables: &Tables, candidate: u32) -> [(u8, PairLookup); 2] {
        let slot = candidate as usize % SLOT_COUNT;
        let later = (self.occupied | 1 << MAX_PIECE_BYTES) & !1 << slot;
        let partner = later.trailing_zeros() as usize % SLOT_COUNT;
        let right = (later & (later - 1)).trailing_zeros() as usize % SLOT_COUNT;
        // 32 leading zeros wrap around to the last slot.
        let earlier = self.occupied & ((1 << slot) - 1);
        let left = (63 - earlier.leading_zeros()) as usize % SLOT_COUNT;
        let id = tables.merged_ids[(candidate >> SLOT_BITS) as usize];
        self.ids[slot] = id;
        self.occupied &= !(1 << partner);
        self.candidates[partner] = NO_CANDIDATE;
        [
            (left as u8, tables.locate_pair(self.ids[left], id)),
            (slot as u8, tables.locate_pair(id, self.ids[right])),
        ]
    }

    #[inline(always)]
    fn collect_tokens(&self, PieceTokens(ids): &mut PieceTokens) {
        let mut count = 0;
        for (slot, &id) in self.ids[..MAX_PIECE_BYTES].iter().enumerate() {
            ids[count % SLOT_COUNT] = id;
            count += (self.occupied >> slot & 1) as usize;
        }
        ids[MAX_PIECE_BYTES] = count as u32;
    }
}

/// Up to `MAX_PIECE_BYTES` ids, and their number in the last slot.
#[derive(Clone, Copy, Default)]
pub(super) struct PieceTokens([u32; SLOT_COUNT]);

impl PieceTokens {
    pub fn new(tokens: &[Token]) -> Self {
        let mut ids = from_fn(|slot| tokens.get(slot).map_or(NO_ID, |token| token.id()));
        ids[MAX_PIECE_BYTES] = tokens.len() as u32;
        Self(ids)
    }

    #[inline(always)]
    pub fn append_to(&self, output: &mut Vec<u32>) {
        // A copy of fixed length needs no branch.
        let length = output.len() + self.0[MAX_PIECE_BYTES] as usize;
        output.extend_from_slice(&self.0);
        output.truncate(length);
    }
}

#[inline(always)]
fn pack_candidate(rank: u32, slot: usize) -> u32 {
    rank << SLOT_BITS | slot as u32
}

/// Buffers that only grow.
#[derive(Default)]
pub(super) struct Merger {
    pieces: Vec<Piece>,
    /// The index of each piece that is not finished, and its next merge.
    active: Vec<(u32, u32)>,
    lookups: Vec<[(u8, PairLookup); 2]>,
}

impl Merger {
    /// Each job is an index in `results`, and the piece whose tokens go there.
    #[inline(always)]
    pub fn merge_pieces(
        &mut self,
        tables: &Tables,
        jobs: &[(usize, TextKey)],
        results: &mut [(usize, PieceTokens)],
    ) {
        let Self {
            pieces,
            active,
            lookups,
        } = self;
        if pieces.len() < jobs.len() {
            pieces.resize(jobs.len(), Piece::default());
            lookups.resize(jobs.len(), Default::default());
        }
        for (piece, &(_, key)) in pieces.iter_mut().zip(jobs) {
            piece.load_bytes(tables, key);
        }
        active.extend((0..jobs.len() as u32).map(|index| (index, 0)));
        while !active.is_empty() {
            let mut active_count = 0;
            for position in 0..active.len() {
                let (index, _) = active[position];
                let candidates = pieces[index as usize].candidates;
                let candidate = candidates.into_iter().fold(u32::MAX, u32::min);
                active[active_count] = (index, candidate);
                active_count += usize::from(candidate < NO_CANDIDATE);
            }
            active.truncate(active_count);
            for (&(index, candidate), lookups) in active.iter().zip(&mut *lookups) {
                *lookups = pieces[index as usize].apply_merge(tables, candidate);
            }
            for (&(index, _), lookups) in active.iter().zip(&*lookups) {
                let candidates = &mut pieces[index as usize].candidates;
                for &(slot, lookup) in lookups {
                    let slot = usize::from(slot) % SLOT_COUNT;
                    candidates[slot] = pack_candidate(tables.get_rank(lookup), slot);
                }
            }
        }
        for (piece, &(result_index, _)) in pieces.iter().zip(jobs) {
            piece.collect_tokens(&mut results[result_index].1);
        }
    }
}
