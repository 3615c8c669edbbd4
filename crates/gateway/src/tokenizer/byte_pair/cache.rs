//! The tokens of recent pieces. Code and JSON repeat their identifiers and indentation.

use super::merge::PieceTokens;
use super::tables::TextKey;

/// 160 KiB in all. Four times as many were no faster.
const ENTRY_COUNT: usize = 2048;

/// Direct-mapped: a new piece replaces the one at its index.
pub(super) struct PieceCache {
    keys: Vec<TextKey>,
    tokens: Vec<PieceTokens>,
}

impl Default for PieceCache {
    fn default() -> Self {
        Self {
            // No piece is empty, so this key matches none.
            keys: vec![TextKey::new(&[0; 16], 0); ENTRY_COUNT],
            tokens: vec![PieceTokens::default(); ENTRY_COUNT],
        }
    }
}

impl PieceCache {
    #[inline(always)]
    pub fn get(&self, key: TextKey) -> Option<&PieceTokens> {
        let index = key.compute_hash() as usize % ENTRY_COUNT;
        (self.keys[index] == key).then(|| &self.tokens[index])
    }

    #[inline(always)]
    pub fn insert(&mut self, key: TextKey, tokens: PieceTokens) {
        let index = key.compute_hash() as usize % ENTRY_COUNT;
        (self.keys[index], self.tokens[index]) = (key, tokens);
    }
}
