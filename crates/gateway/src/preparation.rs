//! The CPU work between a request's last byte and its submission: parsing, tokenizing and hashing.
//! It advances in stages, so that the short ones can run on the thread that read the body.

use std::ops::ControlFlow;
use std::sync::Arc;

use kvfleet_model::{ModelConfig, derive_namespace};
use kvfleet_protocol::Prompt;

use crate::error::ApiError;
use crate::parsing::{
    Api, ParsedRequest, PromptInput, RequestOptions, ScannedBody, TYPICAL_TEXT_BYTES_PER_TOKEN,
    parse_request, reject_empty,
};
use crate::tokenizer::{TextPrompt, Tokenizer};

/// A stage within these limits typically takes under 0.2 ms, which is less than two thread
/// wake-ups and reading its data from another core's cache.
const SHORT_STRUCTURE_BYTES: usize = 16 << 10;
const SHORT_TEXT_BYTES: usize = 1 << 20;
const SHORT_UNCACHED_TEXT_BYTES: usize = 40 << 10;
/// The last limit on a busy gateway, whose HTTP threads must stay free to refuse in time.
const BUSY_UNCACHED_TEXT_BYTES: usize = 1 << 10;

/// What is known of a request whose prompt is not hashed yet.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Estimate {
    pub options: RequestOptions,
    /// At least 1, and within the context limit.
    pub prompt_tokens: u32,
}

pub(crate) struct PreparedRequest {
    pub options: RequestOptions,
    pub prompt: Arc<Prompt>,
    /// The JSON array of a text prompt's ids, if the client asked for them.
    pub prompt_token_ids: Option<Vec<u8>>,
}

/// The next piece of work on a request.
pub(crate) enum Stage {
    /// Parse the options, render a chat and look up the text in the tokenizer's cache.
    Parse(ScannedBody),
    Tokenize(RequestOptions, TextPrompt),
}

impl Stage {
    /// Returns whether to run this stage on the HTTP thread.
    pub fn is_short(&self, is_busy: bool) -> bool {
        let max_uncached_bytes = match is_busy {
            true => BUSY_UNCACHED_TEXT_BYTES,
            false => SHORT_UNCACHED_TEXT_BYTES,
        };
        match self {
            Self::Parse(body) => {
                body.get_structure_bytes() <= SHORT_STRUCTURE_BYTES
                    && body.get_text_bytes() <= SHORT_TEXT_BYTES
            }
            // Writing the ids as JSON takes about as long as tokenizing.
            Self::Tokenize(options, text) if options.returns_token_ids => {
                text.get_total_bytes() <= max_uncached_bytes
            }
            Self::Tokenize(_, text) => text.get_remaining_bytes() <= max_uncached_bytes,
        }
    }
}

pub(crate) struct Preparer<'a> {
    pub api: Api,
    pub tenant: &'a str,
    pub model: &'a ModelConfig,
    pub tokenizer: &'a Tokenizer,
    /// Called once the options are parsed and again as tokenizing advances. An error from it ends
    /// the work.
    pub report_estimate: &'a dyn Fn(Estimate) -> Result<(), ApiError>,
}

impl Preparer<'_> {
    pub fn run_stage(&self, stage: Stage) -> Result<ControlFlow<PreparedRequest, Stage>, ApiError> {
        match stage {
            Stage::Parse(body) => self.parse_body(body),
            Stage::Tokenize(options, text) => {
                self.tokenize_text(options, text).map(ControlFlow::Break)
            }
        }
    }

    pub fn run_to_end(&self, mut stage: Stage) -> Result<PreparedRequest, ApiError> {
        loop {
            match self.run_stage(stage)? {
                ControlFlow::Break(prepared) => return Ok(prepared),
                ControlFlow::Continue(next_stage) => stage = next_stage,
            }
        }
    }

    fn parse_body(
        &self,
        body: ScannedBody,
    ) -> Result<ControlFlow<PreparedRequest, Stage>, ApiError> {
        let report_length = |options, token_count| self.report_length(options, token_count);
        let ParsedRequest {
            options,
            cache_salt,
            input,
        } = parse_request(body, self.api, self.model, report_length)?;
        let namespace = derive_namespace(self.model, self.tenant, cache_salt.as_deref());
        let text = match input {
            PromptInput::TokenIds(hasher) => {
                self.check_length(options, hasher.get_token_count(), "")?;
                return Ok(ControlFlow::Break(PreparedRequest {
                    options,
                    prompt: Arc::new(hasher.into_prompt(namespace)),
                    prompt_token_ids: None,
                }));
            }
            PromptInput::Text(text) => text,
            PromptInput::Chat(conversation) => self.tokenizer.chat_template.render(conversation)?,
        };
        // A chat template writes the special tokens itself.
        let adds_special_tokens = self.api == Api::Completions;
        let text =
            (self.tokenizer.prompt_builder).start_prompt(text, adds_special_tokens, namespace);
        Ok(ControlFlow::Continue(Stage::Tokenize(options, text)))
    }

    fn tokenize_text(
        &self,
        options: RequestOptions,
        mut text: TextPrompt,
    ) -> Result<PreparedRequest, ApiError> {
        let total_bytes = text.get_total_bytes();
        // The first segment can be the whole text.
        self.report_length(options, total_bytes / TYPICAL_TEXT_BYTES_PER_TOKEN)?;
        let check_progress = |byte_count, id_count| {
            let qualifier = if byte_count < total_bytes {
                "at least "
            } else {
                ""
            };
            self.check_length(options, id_count, qualifier)?;
            self.report_length(options, id_count * total_bytes / byte_count)
        };
        let prompt = (self.tokenizer.prompt_builder).finish_prompt(&mut text, check_progress)?;
        let token_count = prompt.get_token_count(self.model.block_tokens) as usize;
        if token_count == 0 {
            return Err(reject_empty(self.api.get_prompt_field()));
        }
        self.check_length(options, token_count, "")?;
        let prompt_token_ids = options.returns_token_ids.then(|| {
            let mut json = Vec::with_capacity(token_count * 6);
            crate::json::write_token_ids(text.get_token_ids(), &mut json);
            json
        });
        Ok(PreparedRequest {
            options,
            prompt: Arc::new(prompt),
            prompt_token_ids,
        })
    }

    fn get_max_prompt_tokens(&self, options: RequestOptions) -> usize {
        (self.model.context_limit - options.limits.max_tokens) as usize
    }

    fn report_length(&self, options: RequestOptions, token_count: usize) -> Result<(), ApiError> {
        let prompt_tokens = token_count.clamp(1, self.get_max_prompt_tokens(options)) as u32;
        (self.report_estimate)(Estimate {
            options,
            prompt_tokens,
        })
    }

    fn check_length(
        &self,
        options: RequestOptions,
        token_count: usize,
        qualifier: &str,
    ) -> Result<(), ApiError> {
        if token_count <= self.get_max_prompt_tokens(options) {
            return Ok(());
        }
        Err(ApiError::reject_length(format!(
            "`{}` has {qualifier}{token_count} tokens and `max_tokens` is {}, but their sum must be \
             at most the context limit of {}",
            self.api.get_prompt_field(),
            options.limits.max_tokens,
            self.model.context_limit
        )))
    }
}

#[cfg(test)]
mod tests {
    use kvfleet_config::Config;
    use serde_json::json;

    use super::*;
    use crate::parsing::BodyScanner;

    #[test]
    fn only_uncached_text_leaves_the_http_thread_and_it_starts_with_an_estimate() {
        let config = Config::default();
        let preparer = Preparer {
            api: Api::Completions,
            tenant: "tenant",
            model: &config.model,
            tokenizer: &Tokenizer::load(&config).unwrap(),
            report_estimate: &|_| Ok(()),
        };
        let parse_text = |text: &str| {
            let mut scanner = BodyScanner::new(&config.model, 0);
            let body = json!({"prompt": text}).to_string();
            scanner.scan_frame(body.as_bytes()).unwrap();
            let stage = Stage::Parse(scanner.finish());
            assert!(stage.is_short(true));
            preparer.run_stage(stage).unwrap().continue_value().unwrap()
        };
        let document = "some words ".repeat(20_000);
        assert!(!parse_text(&document).is_short(false));
        preparer.run_to_end(parse_text(&document)).unwrap();
        let follow_up = parse_text(&(document + &"more ".repeat(1000)));
        assert!(follow_up.is_short(false) && !follow_up.is_short(true));

        let stopping_preparer = Preparer {
            report_estimate: &|estimate| Err(ApiError::reject_value(estimate.prompt_tokens)),
            ..preparer
        };
        let result = stopping_preparer.run_to_end(parse_text(&"1a".repeat(50_000)));
        assert_eq!(result.err().unwrap().message, "25000");
    }
}
