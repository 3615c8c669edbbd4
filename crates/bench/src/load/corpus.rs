//! Real tokens for a [`PromptContent`].
//!
//! A segment is four tokens that spell its content id, then a range of one shared corpus. Prefix
//! hashes are chained, so the first four make every later block unique, while the rest of the
//! body is sent from text that was encoded once.

use std::ops::Range;

use kvfleet_client::{EncodedTokens, TokenTable};
use kvfleet_model::mix;

use crate::PromptContent;

const CORPUS_TOKENS: usize = 1 << 18;
const ID_TOKENS: usize = 4;

pub struct Corpus {
    tokens: Vec<u32>,
    table: TokenTable,
}

enum Piece<'a> {
    Id(&'a [u32]),
    Corpus(Range<usize>),
}

fn visit_pieces(content: &PromptContent, mut visit: impl FnMut(Piece<'_>)) {
    for segment in &content.segments {
        let id_tokens: [u32; ID_TOKENS] =
            std::array::from_fn(|index| u32::from((segment.content_id >> (16 * index)) as u16));
        let id_count = ID_TOKENS.min(segment.token_count as usize);
        visit(Piece::Id(&id_tokens[..id_count]));
        let mut start = mix(segment.content_id) as usize % CORPUS_TOKENS;
        let mut remaining_count = segment.token_count as usize - id_count;
        while remaining_count > 0 {
            let count = remaining_count.min(CORPUS_TOKENS - start);
            visit(Piece::Corpus(start..start + count));
            remaining_count -= count;
            start = 0;
        }
    }
}

impl Corpus {
    pub fn new(vocab_size: u32) -> Self {
        let tokens: Vec<u32> = (0..CORPUS_TOKENS as u64)
            .map(|index| mix(index) as u32 % vocab_size)
            .collect();
        Self {
            table: TokenTable::new(&tokens),
            tokens,
        }
    }

    pub fn create_tokens(&self, content: &PromptContent) -> Vec<u32> {
        let mut tokens = Vec::with_capacity(content.get_token_count() as usize);
        self.visit_tokens(content, 0, |piece| tokens.extend_from_slice(piece));
        tokens
    }

    /// Passes the tokens of `content` from index `start` to `visit`, in pieces.
    pub(super) fn visit_tokens(
        &self,
        content: &PromptContent,
        mut start: usize,
        mut visit: impl FnMut(&[u32]),
    ) {
        visit_pieces(content, |piece| {
            let piece = match piece {
                Piece::Id(id_tokens) => id_tokens,
                Piece::Corpus(range) => &self.tokens[range],
            };
            visit(piece.get(start..).unwrap_or_default());
            start = start.saturating_sub(piece.len());
        });
    }

    pub fn encode_prompt(&self, content: &PromptContent) -> Vec<EncodedTokens> {
        let mut pieces = Vec::new();
        visit_pieces(content, |piece| {
            pieces.push(match piece {
                Piece::Id(id_tokens) => EncodedTokens::new(id_tokens),
                Piece::Corpus(range) => self.table.get_range(range),
            });
        });
        pieces
    }
}
