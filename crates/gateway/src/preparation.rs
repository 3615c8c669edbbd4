//! The CPU work between a request's last byte and its submission: parsing, tokenizing and hashing.

use std::borrow::Cow;
use std::sync::Arc;

use kvfleet_model::{ModelConfig, build_prompt, derive_namespace};
use kvfleet_protocol::Prompt;

use crate::error::ApiError;
use crate::parsing::{
    Api, ParsedRequest, PromptInput, RequestOptions, parse_request, reject_empty,
};
use crate::tokenizer::Tokenizer;

/// The estimate before any text is tokenized.
const TYPICAL_BYTES_PER_TOKEN: usize = 4;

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

/// `report_estimate` is called once the body is parsed and again as tokenizing advances. An error
/// from it ends the work.
pub(crate) fn prepare_request(
    mut body: Vec<u8>,
    api: Api,
    tenant: &str,
    model: &ModelConfig,
    tokenizer: &Tokenizer,
    report_estimate: impl Fn(Estimate) -> Result<(), ApiError>,
) -> Result<PreparedRequest, ApiError> {
    let ParsedRequest {
        options,
        cache_salt,
        input,
    } = parse_request(&mut body, api, model)?;
    let namespace = derive_namespace(model, tenant, cache_salt.as_deref());
    let max_tokens = options.limits.max_tokens;
    let max_prompt_tokens = (model.context_limit - max_tokens) as usize;
    let check_length = |token_count: usize, qualifier: &str| match token_count > max_prompt_tokens {
        true => Err(ApiError::reject_length(format!(
            "`{}` has {qualifier}{token_count} tokens and `max_tokens` is {max_tokens}, but their \
             sum must be at most the context limit of {}",
            api.get_prompt_field(),
            model.context_limit
        ))),
        false => Ok(()),
    };
    let report_length = |token_count: usize| {
        let prompt_tokens = token_count.clamp(1, max_prompt_tokens) as u32;
        report_estimate(Estimate {
            options,
            prompt_tokens,
        })
    };
    let tokenize = |text: Cow<str>| {
        report_length(text.len() / TYPICAL_BYTES_PER_TOKEN)?;
        // A chat template writes the special tokens itself.
        tokenizer.encoder.encode(
            &text,
            api == Api::Completions,
            namespace,
            |byte_count, id_count| {
                check_length(
                    id_count,
                    if byte_count < text.len() {
                        "at least "
                    } else {
                        ""
                    },
                )?;
                report_length(id_count * text.len() / byte_count)
            },
        )
    };
    let returns_prompt = options.returns_token_ids && !matches!(input, PromptInput::TokenIds(_));
    let ids = match input {
        PromptInput::TokenIds(ids) => ids,
        PromptInput::Text(text) => tokenize(text)?,
        PromptInput::Chat(conversation) => {
            tokenize(tokenizer.chat_template.render(conversation)?.into())?
        }
    };
    if ids.is_empty() {
        return Err(reject_empty(api.get_prompt_field()));
    }
    check_length(ids.len(), "")?;
    report_length(ids.len())?;
    Ok(PreparedRequest {
        options,
        prompt: Arc::new(build_prompt(namespace, &ids, model.block_tokens)),
        prompt_token_ids: returns_prompt.then(|| {
            let mut json = Vec::with_capacity(ids.len() * 6);
            crate::http::write_token_ids(&ids, &mut json);
            json
        }),
    })
}
