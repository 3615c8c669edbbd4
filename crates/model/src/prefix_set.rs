//! The prompts of one decode worker, for counting the full blocks that several of them share.

use kvfleet_protocol::{BlockClass, BlockKey, Chain, count_common_blocks};

/// With 40 members, one search in seven passes the filter by chance.
const FILTER_WORD_COUNT: usize = 4;

/// Returns the index of a word of [`PrefixSet::filter`], and the mask within it.
fn get_filter_bit(fingerprint: u64) -> (usize, u64) {
    (
        (fingerprint >> 6) as usize % FILTER_WORD_COUNT,
        1 << (fingerprint % 64),
    )
}

#[derive(Clone, Debug)]
struct Entry<Id> {
    /// The common prefix with the previous entry.
    common_tokens: u32,
    id: Id,
    chain: Chain,
}

/// The longest prefix that a prompt has in common with the members of a [`PrefixSet`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SharedPrefix<Id> {
    pub token_count: u32,
    /// The number of members that start with it.
    pub reader_count: u32,
    /// One of them.
    pub reader: Id,
}

/// Chains in lexicographic order, in which the longest common prefix of a chain is with a neighbor.
#[derive(Clone, Debug)]
pub struct PrefixSet<Id> {
    /// `None` for an engine that shares no block.
    block_tokens: Option<u32>,
    entries: Vec<Entry<Id>>,
    /// Of each entry's first key.
    fingerprints: Vec<u64>,
    /// Has the bit of each of `fingerprints`. Most searches end here, without loading either array.
    filter: [u64; FILTER_WORD_COUNT],
    shared_tokens: u64,
}

impl<Id: Copy + Eq> PrefixSet<Id> {
    /// Without `is_enabled`, the set stays empty.
    pub fn new(block_tokens: u32, is_enabled: bool) -> Self {
        Self {
            block_tokens: is_enabled.then_some(block_tokens),
            entries: Vec::new(),
            fingerprints: Vec::new(),
            filter: Default::default(),
            shared_tokens: 0,
        }
    }

    /// Returns the tokens that the members would hold in addition, if each had its own copy of every block.
    pub fn get_shared_tokens(&self) -> u64 {
        self.shared_tokens
    }

    /// Returns, for prefetching, the memory that a change moves.
    pub fn get_arrays(&self) -> (&[u64], &[impl Sized]) {
        (&self.fingerprints, &self.entries)
    }

    /// Returns `None` unless `chain` can share blocks. vLLM gives a prompt with transient blocks a cache
    /// salt of its own.
    fn find_index(&self, chain: &[BlockKey]) -> Option<usize> {
        if self.block_tokens.is_none() || chain.last()?.get_class() == BlockClass::Transient {
            return None;
        }
        let fingerprint = chain[0].to_head_fingerprint();
        let start = (self.fingerprints).partition_point(|&other| other < fingerprint);
        let count = self.fingerprints[start..].partition_point(|&other| other == fingerprint);
        let offset = self.entries[start..start + count].partition_point(|entry| {
            let index = count_common_blocks(&entry.chain, chain);
            entry.chain.get(index) < chain.get(index)
        });
        Some(start + offset)
    }

    /// Returns the common prefixes of `chain` with the entries before and at `index`.
    fn count_common_tokens(&self, chain: &[BlockKey], index: usize) -> [u32; 2] {
        [index.wrapping_sub(1), index].map(|index| {
            let entry = (self.entries.get(index))
                .filter(|_| self.fingerprints[index] == chain[0].to_head_fingerprint());
            let block_count = entry.map_or(0, |entry| count_common_blocks(&entry.chain, chain));
            block_count as u32 * self.block_tokens.unwrap_or(0)
        })
    }

    /// Returns the tokens of `chain` that members hold.
    pub fn count_shared_tokens(&self, chain: &[BlockKey]) -> u32 {
        self.find_index(chain).map_or(0, |index| {
            let [previous_tokens, next_tokens] = self.count_common_tokens(chain, index);
            previous_tokens.max(next_tokens)
        })
    }

    /// Returns `None` if no member has a block of `chain`.
    pub fn find_shared_prefix(&self, chain: &[BlockKey]) -> Option<SharedPrefix<Id>> {
        let (word, mask) = get_filter_bit(chain.first()?.to_head_fingerprint());
        if self.filter[word] & mask == 0 {
            return None;
        }
        let index = self.find_index(chain)?;
        let [previous_tokens, next_tokens] = self.count_common_tokens(chain, index);
        let token_count = Some(previous_tokens.max(next_tokens)).filter(|&count| count > 0)?;
        let has_prefix = |entry: &&Entry<Id>| entry.common_tokens >= token_count;
        let (mut start, mut end) = (index, index);
        if previous_tokens == token_count {
            start -= 1 + self.entries[..index]
                .iter()
                .rev()
                .take_while(has_prefix)
                .count();
        }
        if next_tokens == token_count {
            end += 1 + self.entries[index + 1..]
                .iter()
                .take_while(has_prefix)
                .count();
        }
        Some(SharedPrefix {
            token_count,
            reader_count: (end - start) as u32,
            reader: self.entries[start].id,
        })
    }

    /// `id` must not be a member. Returns whether it has become one.
    pub fn insert(&mut self, id: Id, chain: &Chain) -> bool {
        let Some(index) = self.find_index(chain) else {
            return false;
        };
        let [previous_tokens, next_tokens] = self.count_common_tokens(chain, index);
        self.shared_tokens += u64::from(previous_tokens.max(next_tokens));
        if let Some(next) = self.entries.get_mut(index) {
            next.common_tokens = next_tokens;
        }
        let entry = Entry {
            common_tokens: previous_tokens,
            id,
            chain: chain.clone(),
        };
        self.entries.insert(index, entry);
        (self.fingerprints).insert(index, chain[0].to_head_fingerprint());
        let (word, mask) = get_filter_bit(self.fingerprints[index]);
        self.filter[word] |= mask;
        true
    }

    /// Returns the chain of `id`, if that was a member.
    pub fn remove(&mut self, id: Id) -> Option<Chain> {
        let index = self.entries.iter().position(|entry| entry.id == id)?;
        let entry = self.entries.remove(index);
        let bit @ (word, mask) = get_filter_bit(self.fingerprints.remove(index));
        if (self.fingerprints.iter()).all(|&other| get_filter_bit(other) != bit) {
            self.filter[word] &= !mask;
        }
        let mut shared_tokens = entry.common_tokens;
        if let Some(next) = self.entries.get_mut(index) {
            shared_tokens = shared_tokens.max(next.common_tokens);
            next.common_tokens = next.common_tokens.min(entry.common_tokens);
        }
        self.shared_tokens -= u64::from(shared_tokens);
        Some(entry.chain)
    }

    /// Returns each member in order, with its common prefixes with the previous and with the next one.
    pub fn iter_members(&self) -> impl Iterator<Item = (Id, [u32; 2])> {
        self.entries.iter().enumerate().map(|(index, entry)| {
            let next_tokens = (self.entries.get(index + 1)).map_or(0, |next| next.common_tokens);
            (entry.id, [entry.common_tokens, next_tokens])
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use kvfleet_protocol::{CachePolicy, Namespace};

    use super::*;
    use crate::{build_prompt, mix};

    #[test]
    fn shared_tokens_equal_those_of_a_set_of_all_keys() {
        let (mut set, mut members) = (PrefixSet::new(2, true), BTreeMap::<u64, Chain>::new());
        for step in 0..3000 {
            let (id, bits) = (mix(step) % 24, mix(!step));
            if let Some(chain) = members.remove(&id) {
                assert_eq!(
                    set.remove(id),
                    Some(chain).filter(|chain| !chain.is_empty())
                );
            } else {
                let tokens =
                    Vec::from_iter((0..bits % 9).map(|bit| (bits >> (32 + bit) & 1) as u32));
                let chain = build_prompt(Namespace::default(), &tokens, 2).chain;
                let count_tokens = |other: &Chain| 2 * count_common_blocks(other, &chain) as u32;
                let token_count = members.values().map(count_tokens).max().unwrap_or(0);
                assert_eq!(set.count_shared_tokens(&chain), token_count);
                let prefix = set.find_shared_prefix(&chain);
                assert_eq!(prefix.map_or(0, |prefix| prefix.token_count), token_count);
                if let Some(prefix) = prefix {
                    let readers = members
                        .values()
                        .filter(|other| count_tokens(other) == token_count);
                    assert_eq!(prefix.reader_count as usize, readers.count());
                    assert_eq!(count_tokens(&members[&prefix.reader]), token_count);
                }
                set.insert(id, &chain);
                members.insert(id, chain);
            }
            let keys = Vec::from_iter(members.values().flat_map(|chain| chain.iter()));
            let duplicate_count = keys.len() - BTreeSet::from_iter(&keys).len();
            assert_eq!(set.get_shared_tokens(), 2 * duplicate_count as u64);
        }
    }

    #[test]
    fn nothing_is_shared_with_a_transient_block_or_in_a_disabled_set() {
        for (is_enabled, max_cached_tokens, expected) in
            [(true, None, 8), (false, None, 0), (true, Some(4), 0)]
        {
            let mut set = PrefixSet::new(2, is_enabled);
            for id in 1..=2 {
                let mut prompt = build_prompt(Namespace::default(), &[7; 8], 2);
                prompt.cache_policy = CachePolicy {
                    max_cached_tokens,
                    ..CachePolicy::default()
                };
                prompt.bind_cache_policy(id, 2);
                set.insert(id, &prompt.chain);
            }
            assert_eq!(set.get_shared_tokens(), expected);
        }
    }
}
