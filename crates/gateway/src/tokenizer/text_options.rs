//! A request's options for decoding its answer.

use serde::{Deserialize, Serialize};

/// How the tokens of an answer become text, and where the client wants it to end.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct TextOptions {
    /// None is empty.
    pub stop_strings: Vec<String>,
    /// Sorted.
    pub stop_token_ids: Vec<u32>,
    /// Only the tokens after this many can stop the answer.
    pub min_tokens: u32,
    pub includes_stop_text: bool,
    pub skips_special_tokens: bool,
    /// As in vLLM, text that ends in U+FFFD or inside a character waits for a complete character.
    pub waits_for_complete_text: bool,
    /// The end of the prompt, whose last character the answer may complete.
    pub last_prompt_ids: Vec<u32>,
}

impl TextOptions {
    pub fn has_stop_condition(&self) -> bool {
        !self.stop_strings.is_empty() || !self.stop_token_ids.is_empty()
    }
}
