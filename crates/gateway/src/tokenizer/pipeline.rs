//! Runs the stages of a `tokenizer.json` on a text.
//!
//! The library's own `encode` keeps a word cache for the life of the tokenizer, which all tenants would
//! share and no deletion could clear, and no setting turns it off. Its normal forms also differ from
//! Python's. So this module calls the library's stages itself.

use std::borrow::Cow;
use std::sync::LazyLock;

use tokenizers::models::bpe::{BPE, BpeConfig};
use tokenizers::piece_normalizers::{Metaspace, PrependScheme, WhitespaceMatch};
use tokenizers::pipeline::{
    Model, ModelScratch, PieceNormalizer, PreTokenize, PreTokenizerScratch, Segment, Span,
    SpecialSegmentIterator, Tokenize, normalize_all,
};
use tokenizers::{Result, Token, Tokenizer};

use super::normal_form::PythonNormalizer;

/// The capacities of a small and a large BPE word cache. The large one takes 1 MB, and longer to
/// allocate than a short prompt takes to tokenize.
const BPE_CACHE_WORDS: [usize; 2] = [2048, 32_768];

/// Holds the words that it has encoded, so it must serve only one tenant and salt.
pub(super) struct WordCache(Box<ModelScratch>);

impl WordCache {
    pub fn new(tokenizer: &Tokenizer, is_large: bool) -> Self {
        /// Only a model can create a scratch, which depends on nothing but its cache's capacity.
        static SCRATCH_MODELS: LazyLock<[BPE; 2]> = LazyLock::new(|| {
            BPE_CACHE_WORDS.map(|word_count| {
                let mut config = BpeConfig::default();
                config.vocab.insert("a".into(), 0);
                config.cache_capacity = word_count;
                BPE::from_config(config).expect("the model is valid")
            })
        });
        let scratch_model = &SCRATCH_MODELS[usize::from(is_large)];
        Self(Box::new(match tokenizer.get_model() {
            Model::BPE(_) => ModelScratch::BPE(scratch_model.init_scratch()),
            model => model.init_scratch(),
        }))
    }
}

pub(super) struct Pipeline<'a> {
    tokenizer: &'a Tokenizer,
    normalizers: Vec<PythonNormalizer<'a>>,
    pub word_cache: WordCache,
    split_scratch: PreTokenizerScratch,
    words: Vec<Span>,
}

impl<'a> Pipeline<'a> {
    /// `word_cache` must be one of `tokenizer`.
    pub fn new(tokenizer: &'a Tokenizer, word_cache: WordCache) -> Self {
        let normalizers = tokenizer.get_normalizers().iter();
        Self {
            tokenizer,
            normalizers: normalizers.map(PythonNormalizer).collect(),
            word_cache,
            split_scratch: PreTokenizerScratch::default(),
            words: Vec::new(),
        }
    }

    /// Adds no start or end token. With `is_plain`, special tokens are encoded like any other text.
    pub fn encode_text(&mut self, text: &str, is_plain: bool) -> Result<Vec<Token>> {
        let added_tokens = self.tokenizer.get_added_vocabulary();
        let mut tokens = Vec::with_capacity(text.len() / 3);
        let mut is_first = true;
        // Some added tokens are found before normalization, and the others after it.
        for segment in SpecialSegmentIterator::new(text, added_tokens, false, is_plain) {
            match segment {
                Segment::SpecialToken(id) => tokens.push(id.into()),
                Segment::Text { text, .. } => {
                    let text = normalize_all(&self.normalizers, text)?;
                    for piece in SpecialSegmentIterator::new(&text, added_tokens, true, is_plain) {
                        match piece {
                            Segment::SpecialToken(id) => tokens.push(id.into()),
                            Segment::Text { text, .. } => {
                                self.encode_piece(text, is_first, &mut tokens)?
                            }
                        }
                        is_first = false;
                    }
                }
            }
            is_first = false;
        }
        Ok(tokens)
    }

    /// `piece` is normalized and has no added token. With `is_first`, it starts the text.
    fn encode_piece(&mut self, piece: &str, is_first: bool, tokens: &mut Vec<Token>) -> Result<()> {
        let piece: Cow<str> = match self.tokenizer.get_piece_normalizer() {
            None => piece.into(),
            Some(PieceNormalizer::PrefixSpace(_)) if piece.starts_with(' ') => piece.into(),
            Some(PieceNormalizer::PrefixSpace(_)) => format!(" {piece}").into(),
            Some(PieceNormalizer::Metaspace(rule)) => replace_spaces(piece, rule, is_first).into(),
            Some(other) => return Err(format!("{other:?} is not supported").into()),
        };
        self.words.clear();
        let pre_tokenizer = self.tokenizer.get_pre_tokenizer();
        pre_tokenizer.pre_tokenize(&piece, &mut self.split_scratch, &mut self.words)?;
        let model = self.tokenizer.get_model();
        (self.words.iter()).try_for_each(|word| {
            model.tokenize(&piece[word.range()], &mut self.word_cache.0, tokens)
        })
    }
}

/// Marks the start of each word with SentencePiece's delimiter.
fn replace_spaces(piece: &str, rule: &Metaspace, is_first: bool) -> String {
    let delimiter = rule.delimiter().to_string();
    let marks_first_word = rule.prepend() == PrependScheme::Always
        || (rule.prepend() == PrependScheme::First && is_first);
    let mark_word = |word: &str, is_marked: bool| {
        let needs_delimiter = is_marked && !word.starts_with(&delimiter);
        [if needs_delimiter { &delimiter } else { "" }, word].concat()
    };
    if rule.whitespace_match() == WhitespaceMatch::OnlySpace {
        return mark_word(&piece.replace(' ', &delimiter), marks_first_word);
    }
    (piece.split_whitespace().enumerate())
        .map(|(index, word)| mark_word(word, index > 0 || marks_first_word))
        .collect()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// The library's cache finds a word by its text alone. So if two pipelines shared a scratch, the
    /// second model would return the first one's ids.
    #[test]
    fn a_word_cache_ends_with_its_pipeline() {
        let build_tokenizer = |merge: [&str; 2]| {
            let vocabulary = json!({"a": 0, "b": 1, "c": 2, merge.concat(): 3});
            let model = json!({"type": "BPE", "vocab": vocabulary, "merges": [merge]});
            let definition = json!({"version": "1.0", "added_tokens": [], "model": model});
            tokenizers::from_str(&definition.to_string()).unwrap()
        };
        let (first, second) = (build_tokenizer(["a", "b"]), build_tokenizer(["b", "c"]));
        let mut pipeline = Pipeline::new(&first, WordCache::new(&first, false));
        assert_eq!(pipeline.encode_text("abc", false).unwrap(), [3, 2]);
        pipeline.tokenizer = &second;
        assert_eq!(pipeline.encode_text("abc", false).unwrap(), [3, 2]);
        let mut pipeline = Pipeline::new(&first, WordCache::new(&first, false));
        pipeline.tokenizer = &second;
        assert_eq!(pipeline.encode_text("abc", false).unwrap(), [0, 3]);
    }
}
