//! Text to token ids and back.

mod chat;
mod control_tokens;
mod conversation;
mod decoder;
#[cfg(test)]
mod decoder_tests;
mod deletion_history;
mod encoder;
mod files;
mod length_bound;
mod normal_form;
mod pipeline;
#[cfg(test)]
pub(crate) mod tests;
mod text_estimate;
mod text_options;
mod text_prompt;
mod word_caches;

use std::sync::Arc;

use anyhow::{Context, anyhow};
use kvfleet_config::Config;
use serde_json::Value;

pub(crate) use self::chat::ChatContext;
use self::chat::{ChatTemplate, RenderedChat};
use self::control_tokens::ControlTokens;
pub(crate) use self::conversation::{Conversation, MergePolicy, Message, PartIndex};
pub(crate) use self::decoder::{Decoder, DecoderState, PROMPT_CONTEXT_TOKENS};
pub(crate) use self::deletion_history::DeletionHistory;
use self::encoder::Encoder;
pub(crate) use self::encoder::TextKind;
pub(crate) use self::files::TokenizerFiles;
use self::length_bound::LengthBound;
pub(crate) use self::text_estimate::TYPICAL_BYTES_PER_TOKEN;
pub(crate) use self::text_options::TextOptions;
use self::text_prompt::TextPromptBuilder;
pub(crate) use self::text_prompt::{TextInput, TextPrompt};
use crate::clock::LocalTime;
use crate::error::ApiError;

pub(crate) struct Tokenizer {
    chat_template: ChatTemplate,
    control_tokens: ControlTokens,
    /// `None` if the tokenizer changes or drops text.
    length_bound: Option<LengthBound>,
    pub prompt_builder: TextPromptBuilder,
    pub decoder: Decoder,
}

impl Tokenizer {
    /// Blocks while it reads or downloads the files.
    pub fn load(config: &Config) -> anyhow::Result<Self> {
        Self::from_files(
            &TokenizerFiles::from_config(config)?,
            config,
            Arc::default(),
        )
    }

    pub fn from_files(
        files: &TokenizerFiles,
        config: &Config,
        deletions: Arc<DeletionHistory>,
    ) -> anyhow::Result<Self> {
        Self::build(files, config, deletions).with_context(|| describe_load_failure(config))
    }

    fn build(
        files: &TokenizerFiles,
        config: &Config,
        deletions: Arc<DeletionHistory>,
    ) -> anyhow::Result<Self> {
        let tokenizer = parse_tokenizer(&files.tokenizer)?;
        let templates: String = (files.default_template.iter().chain(&files.tool_template))
            .map(|source| chat::remove_comments(source))
            .collect();
        let (mut special_tokens, mut template_tokens) = (Vec::new(), Vec::new());
        for (_, token) in tokenizer.get_added_vocabulary().get_added_tokens_decoder() {
            if token.special {
                special_tokens.push(token.content.clone());
            } else if !token.content.trim().is_empty() && templates.contains(&token.content) {
                template_tokens.push(token.content.clone());
            }
        }
        let control_tokens = ControlTokens::new(&special_tokens, &template_tokens)?;
        let encoding_tokenizer = match template_tokens.is_empty() {
            true => tokenizer.clone(),
            false => {
                let mut definition: Value = serde_json::from_str(&files.tokenizer)?;
                declare_special_tokens(&mut definition, &template_tokens);
                parse_tokenizer(&definition.to_string())?
            }
        };
        let encoder = Encoder::new(encoding_tokenizer, control_tokens.clone());
        let decoder = Decoder::new(tokenizer)?;
        Ok(Self {
            chat_template: ChatTemplate::new(files, &config.api, &control_tokens)?,
            control_tokens,
            length_bound: (encoder.preserves_ascii_text())
                .then(|| LengthBound::new(decoder.list_token_texts().iter().map(String::as_str))),
            prompt_builder: TextPromptBuilder::new(
                encoder,
                config.model.block_tokens,
                config.gateway.tokenizer_cache_size.as_u64(),
                deletions,
            ),
            decoder,
        })
    }

    pub fn build_chat_context(
        &self,
        conversation: Conversation,
        time: LocalTime,
    ) -> Result<ChatContext, ApiError> {
        (self.chat_template).build_context(conversation, time, &self.control_tokens)
    }

    /// Returns `None` if `context` needs another call.
    pub fn render_chat(&self, context: &mut ChatContext) -> Result<Option<RenderedChat>, ApiError> {
        self.chat_template.render(context, &self.control_tokens)
    }

    /// Returns a lower bound on the tokens of `text`. The count stops above `limit`.
    pub fn count_min_tokens(&self, text: &str, limit: usize) -> usize {
        (self.length_bound.as_ref()).map_or(0, |bound| bound.count_min_tokens(text, limit))
    }
}

fn describe_load_failure(config: &Config) -> String {
    let source = config.gateway.tokenizer.as_deref().unwrap_or("built-in");
    format!("cannot load gateway.tokenizer {source:?}")
}

fn parse_tokenizer(json: &str) -> anyhow::Result<tokenizers::Tokenizer> {
    tokenizers::from_str(json).map_err(|error| anyhow!("tokenizer.json is not valid: {error}"))
}

/// The library can encode only special tokens as text. Being special changes no other encoding.
fn declare_special_tokens(tokenizer: &mut Value, tokens: &[String]) {
    for token in tokenizer["added_tokens"]
        .as_array_mut()
        .into_iter()
        .flatten()
    {
        if tokens.iter().any(|text| token["content"] == *text) {
            token["special"] = true.into();
        }
    }
}
