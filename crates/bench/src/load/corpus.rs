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

enum TokenRun<'a> {
    Id(&'a [u32]),
    Corpus(Range<usize>),
}

fn visit_runs(content: &PromptContent, mut visit: impl FnMut(TokenRun<'_>)) {
    for segment in &content.segments {
        let id_tokens: [u32; ID_TOKENS] =
            std::array::from_fn(|index| u32::from((segment.content_id >> (16 * index)) as u16));
        let id_count = ID_TOKENS.min(segment.token_count as usize);
        visit(TokenRun::Id(&id_tokens[..id_count]));
        let mut start = mix(segment.content_id) as usize % CORPUS_TOKENS;
        let mut remaining_count = segment.token_count as usize - id_count;
        while remaining_count > 0 {
            let count = remaining_count.min(CORPUS_TOKENS - start);
            visit(TokenRun::Corpus(start..start + count));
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
        self.visit_tokens(content, 0, |run| tokens.extend_from_slice(run));
        tokens
    }

    /// Passes the tokens of `content` from index `start` to `visit`, in runs.
    pub(super) fn visit_tokens(
        &self,
        content: &PromptContent,
        mut start: usize,
        mut visit: impl FnMut(&[u32]),
    ) {
        visit_runs(content, |run| {
            let run = match run {
                TokenRun::Id(id_tokens) => id_tokens,
                TokenRun::Corpus(range) => &self.tokens[range],
            };
            visit(run.get(start..).unwrap_or_default());
            start = start.saturating_sub(run.len());
        });
    }

    pub fn encode_prompt(&self, content: &PromptContent) -> Vec<EncodedTokens> {
        let mut runs = Vec::new();
        visit_runs(content, |run| {
            runs.push(match run {
                TokenRun::Id(id_tokens) => EncodedTokens::new(id_tokens),
                TokenRun::Corpus(range) => self.table.get_range(range),
            });
        });
        runs
    }
}
