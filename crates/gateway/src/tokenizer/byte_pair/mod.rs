//! Byte-level BPE on batches of words, twice as fast as the library on words that it has not seen,
//! with the same ids. The library still normalizes, finds added tokens and splits words, and it
//! merges the words that do not fit pieces of 15 bytes. See `journal/tokenizer.md`.

mod cache;
mod merge;
mod tables;
#[cfg(test)]
mod tests;

use parking_lot::Mutex;
use tokenizers::models::bpe::{BPE, BpeScratch};
use tokenizers::pipeline::{
    Model, PreTokenize, PreTokenizerScratch, Segment, Span, SpecialSegmentIterator, Tokenize,
    normalize_all,
};
use tokenizers::{Token, Tokenizer};

use self::cache::PieceCache;
use self::merge::{MAX_PIECE_BYTES, Merger, PieceTokens};
use self::tables::{MAX_WORD_BYTES, NO_ID, Tables, TextKey};

/// The pieces of this many words fit the L1 cache.
const BATCH_WORD_COUNT: usize = 256;
/// Buffers that a longer text has grown are not kept.
const MAX_POOLED_TEXT_BYTES: usize = 256 << 10;

#[derive(Default)]
struct Scratch {
    splitter: PreTokenizerScratch,
    words: Vec<Span>,
    ids: Vec<u32>,
    batch: Batch,
}

#[derive(Default)]
struct Batch {
    /// The tokens of the words that have several, in order, each with the index of its word.
    results: Vec<(usize, PieceTokens)>,
    /// The pieces that are not in `cache`, each with its index in `results`.
    jobs: Vec<(usize, TextKey)>,
    cache: PieceCache,
    merger: Merger,
    /// Created for the first word that the library merges, since it contains a large cache.
    library_scratch: Option<BpeScratch>,
    library_tokens: Vec<Token>,
}

pub(super) struct BytePairEncoder {
    tokenizer: Tokenizer,
    tables: Tables,
    /// At most one for each thread.
    scratch_pool: Mutex<Vec<Scratch>>,
}

impl BytePairEncoder {
    /// Returns `None` for a tokenizer of another kind.
    pub fn new(tokenizer: &Tokenizer) -> Option<Self> {
        let model = get_model(tokenizer).filter(|_| tokenizer.get_piece_normalizer().is_none())?;
        Some(Self {
            tables: Tables::build(model)?,
            tokenizer: tokenizer.clone(),
            scratch_pool: Mutex::default(),
        })
    }

    /// `text` must be shorter than 4 GiB after normalization.
    pub fn encode_text(&self, text: &str) -> tokenizers::Result<Vec<u32>> {
        let mut scratch = self.scratch_pool.lock().pop().unwrap_or_default();
        let Scratch {
            splitter,
            words,
            ids,
            batch,
        } = &mut scratch;
        ids.clear();
        self.split_added_tokens(text, false, ids, |text, ids| {
            let text = normalize_all(self.tokenizer.get_normalizers(), text)?;
            self.split_added_tokens(&text, true, ids, |text, ids| {
                words.clear();
                (self.tokenizer.get_pre_tokenizer()).pre_tokenize(text, splitter, words)?;
                (words.chunks(BATCH_WORD_COUNT))
                    .try_for_each(|words| encode_words(self, text, words, batch, ids))
            })
        })?;
        // Without spare capacity, since the ids are cached.
        let ids = ids.clone();
        if text.len() <= MAX_POOLED_TEXT_BYTES {
            self.scratch_pool.lock().push(scratch);
        }
        Ok(ids)
    }

    /// Appends the added tokens in `text`, and calls `encode_rest` for the text between them.
    fn split_added_tokens(
        &self,
        text: &str,
        is_normalized: bool,
        ids: &mut Vec<u32>,
        mut encode_rest: impl FnMut(&str, &mut Vec<u32>) -> tokenizers::Result<()>,
    ) -> tokenizers::Result<()> {
        let added_tokens = self.tokenizer.get_added_vocabulary();
        for segment in SpecialSegmentIterator::new(text, added_tokens, is_normalized, false) {
            match segment {
                Segment::SpecialToken(id) => ids.push(id),
                Segment::Text { text, .. } => encode_rest(text, ids)?,
            }
        }
        Ok(())
    }

    /// Divides `word` into pieces where no merge can cross. Returns `false` if that is impossible.
    #[inline(always)]
    fn split_word(&self, text: &[u8], word: Span, word_index: usize, batch: &mut Batch) -> bool {
        let (tables, range) = (&self.tables, word.range());
        let lacks_token = |&byte: &u8| tables.byte_ids[usize::from(byte)] == NO_ID;
        if (tables.ignores_merges && range.len() > MAX_WORD_BYTES)
            || (!tables.has_all_bytes && text[range.clone()].iter().any(lacks_token))
        {
            return false;
        }
        let (result_count, job_count) = (batch.results.len(), batch.jobs.len());
        let mut start = range.start;
        loop {
            let window = load_window(text, start);
            let is_boundary = |&length: &usize| {
                !tables.can_join[usize::from(window[length - 1])][usize::from(window[length])]
            };
            let length = match range.end - start {
                length @ ..=MAX_PIECE_BYTES => Some(length),
                _ => (1..MAX_PIECE_BYTES + 1).rfind(is_boundary),
            };
            let Some(length) = length else {
                batch.results.truncate(result_count);
                batch.jobs.truncate(job_count);
                return false;
            };
            let key = TextKey::new(&window, length);
            match batch.cache.get(key) {
                Some(&tokens) => batch.results.push((word_index, tokens)),
                None => {
                    batch.jobs.push((batch.results.len(), key));
                    batch.results.push((word_index, PieceTokens::default()));
                }
            }
            start += length;
            if start == range.end {
                return true;
            }
        }
    }

    fn merge_with_library(
        &self,
        word: &str,
        word_index: usize,
        batch: &mut Batch,
    ) -> tokenizers::Result<()> {
        let model = get_model(&self.tokenizer).expect("`new` checked the model");
        let scratch = (batch.library_scratch).get_or_insert_with(|| model.init_scratch());
        batch.library_tokens.clear();
        model.tokenize(word, scratch, &mut batch.library_tokens)?;
        // An empty result first, since a word may have no tokens.
        let chunks = [&[][..]]
            .into_iter()
            .chain(batch.library_tokens.chunks(MAX_PIECE_BYTES));
        (batch.results).extend(chunks.map(|tokens| (word_index, PieceTokens::new(tokens))));
        Ok(())
    }
}

fn get_model(tokenizer: &Tokenizer) -> Option<&BPE> {
    match tokenizer.get_model() {
        Model::BPE(model) => Some(model),
        _ => None,
    }
}

/// Returns 16 bytes of `text` from `start`, padded with zeros.
#[inline(always)]
fn load_window(text: &[u8], start: usize) -> [u8; 16] {
    let rest = &text[start..];
    rest.first_chunk().copied().unwrap_or_else(|| {
        let mut window = [0; 16];
        window[..rest.len()].copy_from_slice(rest);
        window
    })
}

/// Appends the ids of up to `BATCH_WORD_COUNT` words of `text`.
#[multiversion::multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
fn encode_words(
    encoder: &BytePairEncoder,
    text: &str,
    words: &[Span],
    batch: &mut Batch,
    output: &mut Vec<u32>,
) -> tokenizers::Result<()> {
    // Short loops without branches let many cache misses overlap.
    let mut lookups = [(TextKey::new(&[0; 16], 0), 0); BATCH_WORD_COUNT];
    for (word, lookup) in words.iter().zip(&mut lookups) {
        let window = load_window(text.as_bytes(), word.start as usize);
        let key = TextKey::new(&window, (word.end - word.start) as usize);
        *lookup = (key, encoder.tables.locate_word(key));
    }
    let mut word_ids = [NO_ID; BATCH_WORD_COUNT];
    for (&(key, position), id) in lookups[..words.len()].iter().zip(&mut word_ids) {
        *id = encoder.tables.get_word_id(key, position);
    }
    let (mut unknown_indices, mut unknown_count) = ([0; BATCH_WORD_COUNT], 0);
    for (index, &id) in word_ids[..words.len()].iter().enumerate() {
        unknown_indices[unknown_count] = index;
        unknown_count += usize::from(id == NO_ID);
    }
    batch.results.clear();
    batch.jobs.clear();
    for &index in &unknown_indices[..unknown_count] {
        if !encoder.split_word(text.as_bytes(), words[index], index, batch) {
            encoder.merge_with_library(&text[words[index].range()], index, batch)?;
        }
    }
    (batch.merger).merge_pieces(&encoder.tables, &batch.jobs, &mut batch.results);
    for &(result_index, key) in &batch.jobs {
        batch.cache.insert(key, batch.results[result_index].1);
    }
    let mut next_index = 0;
    for &(word_index, ref tokens) in &batch.results {
        if word_index > next_index {
            output.extend_from_slice(&word_ids[next_index..word_index]);
        }
        next_index = word_index + 1;
        tokens.append_to(output);
    }
    output.extend_from_slice(&word_ids[next_index..words.len()]);
    Ok(())
}
