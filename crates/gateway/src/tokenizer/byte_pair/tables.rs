//! The vocabulary and merges of a byte-level BPE model, in tables whose lookups do not branch.

use std::hint::select_unpredictable;

use ptr_hash::hash::NoHash;
use ptr_hash::{FastPtrHash, PtrHashParams};
use rustc_hash::FxHashMap;
use tokenizers::models::bpe::BPE;
use tokenizers::pipeline::Tokenize;

/// The width of ids and ranks. Models with more tokens or merges are not supported.
const ID_BITS: u32 = 21;
/// An id that no token has.
pub(super) const NO_ID: u32 = (1 << ID_BITS) - 1;
/// The rank of a pair that does not merge.
pub(super) const NO_RANK: u32 = NO_ID;
/// The longest word that [`Tables::get_word_id`] finds. With its length and id it fills 16 bytes.
pub(super) const MAX_WORD_BYTES: usize = 12;

/// The position of the id in an entry of `Tables::words`: between the text and its length.
const WORD_ID_SHIFT: usize = 8 * MAX_WORD_BYTES;

/// Up to 15 bytes of text, padded with zeros, and their number in the last byte.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct TextKey(u128);

impl TextKey {
    /// The text is the first `length` bytes of `window`. All longer texts than 15 bytes have one key.
    #[inline(always)]
    pub fn new(window: &[u8; 16], length: usize) -> Self {
        const MASKS: [u128; 17] = {
            let (mut masks, mut length) = ([0; _], 0);
            while length < 16 {
                masks[length] = (1 << (8 * length)) - 1;
                length += 1;
            }
            masks
        };
        let length = length.min(16);
        Self(u128::from_le_bytes(*window) & MASKS[length] | (length as u128) << 120)
    }

    #[inline(always)]
    pub fn compute_hash(self) -> u64 {
        multiply_folded(
            self.0 as u64 ^ HASH_CONSTANTS[0],
            (self.0 >> 64) as u64 ^ HASH_CONSTANTS[1],
        )
    }

    /// Returns the text and, in the last byte, its length.
    #[inline(always)]
    pub fn to_bytes(self) -> [u8; 16] {
        self.0.to_le_bytes()
    }
}

const HASH_CONSTANTS: [u64; 2] = [0xC2B2_AE3D_27D4_EB4F, 0x9E37_79B9_7F4A_7C15];

#[inline(always)]
fn multiply_folded(left: u64, right: u64) -> u64 {
    let product = u128::from(left) * u128::from(right);
    product as u64 ^ (product >> 64) as u64
}

#[inline(always)]
fn hash_pair(pair: u64) -> u64 {
    multiply_folded(pair, HASH_CONSTANTS[1])
}

fn pack_pair(left_id: u32, right_id: u32) -> u64 {
    u64::from(left_id) << ID_BITS | u64::from(right_id)
}

/// A perfect hash table. An unknown hash yields an arbitrary entry, so entries contain their keys.
struct PerfectTable<T> {
    hash: FastPtrHash<NoHash, u64>,
    entries: Vec<T>,
}

impl<T: Copy> PerfectTable<T> {
    /// Returns `None` if two hashes are equal.
    fn build(items: &[(u64, T)], empty: T) -> Option<Self> {
        let mut hashes: Vec<_> = items.iter().map(|&(hash, _)| hash).collect();
        hashes.sort_unstable();
        if hashes.is_empty() || hashes.windows(2).any(|pair| pair[0] == pair[1]) {
            return None;
        }
        let hash = FastPtrHash::try_new(&hashes, PtrHashParams::default_fast())?;
        let mut entries = vec![empty; hash.max_index()];
        for (item_hash, entry) in items {
            entries[hash.index(item_hash)] = *entry;
        }
        Some(Self { hash, entries })
    }
}

/// The first half of a lookup. Short loops over the second half let many cache misses overlap.
#[derive(Clone, Copy, Default)]
pub(super) struct PairLookup {
    pair: u64,
    position: usize,
}

pub(super) struct Tables {
    /// The words that are one token: a `TextKey` with the id.
    words: PerfectTable<u128>,
    /// A pair of ids above its rank.
    pairs: PerfectTable<u64>,
    /// The result of each merge, by rank.
    pub merged_ids: Vec<u32>,
    /// `NO_ID` for a byte that has no token.
    pub byte_ids: [u32; 256],
    pub has_all_bytes: bool,
    /// The rank of each pair of single bytes.
    pub byte_pair_ranks: Box<[[u32; 256]; 256]>,
    /// Whether any merge joins a token that ends with one byte to a token that starts with another.
    pub can_join: Box<[[bool; 256]; 256]>,
    /// The model takes any word in its vocabulary as one token, whatever the merges yield.
    pub ignores_merges: bool,
}

impl Tables {
    /// Returns `None` for a model that is not plain byte-level BPE.
    pub fn build(model: &BPE) -> Option<Self> {
        let config = (model.to_config().ok()).filter(|config| {
            config.byte_level
                && config.continuing_subword_prefix.is_none()
                && config.end_of_word_suffix.is_none()
                && config.merges.len() < NO_RANK as usize
                && config.vocab.values().all(|&id| id < NO_ID)
        })?;
        let alphabet = build_alphabet();
        let mut byte_ids = [NO_ID; 256];
        let mut words = Vec::new();
        let (mut scratch, mut tokens) = (model.init_scratch(), Vec::new());
        for (token, &id) in &config.vocab {
            let bytes = token.chars().map(|symbol| alphabet.get(&symbol).copied());
            // Special tokens can have other characters. No merge yields them.
            let Some(bytes) = bytes.collect::<Option<Vec<u8>>>() else {
                continue;
            };
            if let [byte] = bytes[..] {
                byte_ids[usize::from(byte)] = id;
            }
            if let (..=MAX_WORD_BYTES, Ok(word)) = (bytes.len(), str::from_utf8(&bytes)) {
                tokens.clear();
                model.tokenize(word, &mut scratch, &mut tokens).ok()?;
                if let [token] = tokens[..] {
                    let mut window = [0; 16];
                    window[..bytes.len()].copy_from_slice(&bytes);
                    let key = TextKey::new(&window, bytes.len());
                    let entry = key.0 | u128::from(token.id()) << WORD_ID_SHIFT;
                    words.push((key.compute_hash(), entry));
                }
            }
        }
        let (mut pairs, mut merged_ids) = (Vec::new(), Vec::new());
        let mut byte_pair_ranks = vec![[NO_RANK; 256]; 256];
        let mut can_join = vec![[false; 256]; 256];
        for ((left, right), rank) in config.merges.iter().zip(0..) {
            let pair = pack_pair(*config.vocab.get(left)?, *config.vocab.get(right)?);
            pairs.push((hash_pair(pair), pair << ID_BITS | u64::from(rank)));
            merged_ids.push(*config.vocab.get(&format!("{left}{right}"))?);
            let last_byte = usize::from(*alphabet.get(&left.chars().next_back()?)?);
            let first_byte = usize::from(*alphabet.get(&right.chars().next()?)?);
            can_join[last_byte][first_byte] = true;
            if left.chars().chain(right.chars()).count() == 2 {
                byte_pair_ranks[last_byte][first_byte] = rank;
            }
        }
        Some(Self {
            words: PerfectTable::build(&words, u128::MAX)?,
            pairs: PerfectTable::build(&pairs, u64::MAX)?,
            merged_ids,
            byte_ids,
            byte_pair_ranks: byte_pair_ranks.try_into().ok()?,
            can_join: can_join.try_into().ok()?,
            has_all_bytes: !byte_ids.contains(&NO_ID),
            ignores_merges: config.ignore_merges,
        })
    }

    /// Returns the position of `key` for [`Self::get_word_id`].
    #[inline(always)]
    pub fn locate_word(&self, key: TextKey) -> usize {
        self.words.hash.index(&key.compute_hash())
    }

    /// Returns the id of a word that is one token, or `NO_ID`.
    #[inline(always)]
    pub fn get_word_id(&self, key: TextKey, position: usize) -> u32 {
        let entry = self.words.entries[position];
        // The key of a longer word than `MAX_WORD_BYTES` differs in its length.
        let is_match = entry & !(u128::from(NO_ID) << WORD_ID_SHIFT) == key.0;
        select_unpredictable(is_match, (entry >> WORD_ID_SHIFT) as u32 & NO_ID, NO_ID)
    }

    #[inline(always)]
    pub fn locate_pair(&self, left_id: u32, right_id: u32) -> PairLookup {
        let pair = pack_pair(left_id, right_id);
        let position = self.pairs.hash.index(&hash_pair(pair));
        PairLookup { pair, position }
    }

    #[inline(always)]
    pub fn get_rank(&self, PairLookup { pair, position }: PairLookup) -> u32 {
        let entry = self.pairs.entries[position];
        select_unpredictable(entry >> ID_BITS == pair, entry as u32 & NO_RANK, NO_RANK)
    }
}

/// Returns the byte that each character of a byte-level vocabulary stands for. Printable Latin-1
/// characters stand for themselves, and those from U+0100 on for the other bytes, in order.
fn build_alphabet() -> FxHashMap<char, u8> {
    let (printable, others): (Vec<u8>, Vec<u8>) =
        (0..=255).partition(|byte| matches!(byte, 0x21..=0x7E | 0xA1..=0xAC | 0xAE..));
    (printable.into_iter().map(|byte| (char::from(byte), byte)))
        .chain(('\u{100}'..).zip(others))
        .collect()
}
