//! Text to token ids and back.

mod chat_template;
mod decoder;
mod encoder;
mod files;
#[cfg(test)]
mod tests;
mod text_prompt;

use anyhow::{Context, anyhow};
use kvfleet_config::Config;

pub(crate) use self::chat_template::ChatTemplate;
pub(crate) use self::decoder::{Decoder, DecoderState};
use self::encoder::Encoder;
use self::files::TokenizerFiles;
pub(crate) use self::text_prompt::TextPrompt;
use self::text_prompt::TextPromptBuilder;

pub(crate) struct Tokenizer {
    pub chat_template: ChatTemplate,
    pub prompt_builder: TextPromptBuilder,
    pub decoder: Decoder,
}

impl Tokenizer {
    /// Blocks while it reads or downloads the files.
    pub fn load(config: &Config) -> anyhow::Result<Self> {
        let source = config.gateway.tokenizer.as_deref();
        TokenizerFiles::load(source)
            .and_then(|files| Self::from_files(&files, config))
            .with_context(|| {
                format!(
                    "cannot load gateway.tokenizer {:?}",
                    source.unwrap_or("built-in")
                )
            })
    }

    fn from_files(files: &TokenizerFiles, config: &Config) -> anyhow::Result<Self> {
        let tokenizer = tokenizers::from_str(&files.tokenizer)
            .map_err(|error| anyhow!("tokenizer.json is not valid: {error}"))?;
        Ok(Self {
            chat_template: ChatTemplate::new(files)?,
            prompt_builder: TextPromptBuilder::new(
                Encoder::new(tokenizer.clone()),
                config.model.block_tokens,
                config.gateway.tokenizer_cache_size.as_u64(),
            ),
            decoder: Decoder::new(tokenizer, config.model.vocab_size)?,
        })
    }
}
