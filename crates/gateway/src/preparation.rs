//! The CPU work between a request's last byte and its submission: parsing, tokenizing and hashing.

use std::sync::Arc;

use kvfleet_model::{ModelConfig, build_prompt, derive_namespace};
use kvfleet_protocol::Prompt;

use crate::error::ApiError;
use crate::parsing::{
    Api, ParsedRequest, PromptInput, RequestOptions, parse_request, reject_empty,
};
use crate::tokenizer::Tokenizer;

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

/// `report_estimate` is called once the options are parsed and again as tokenizing advances. An error
/// from it ends the work.
pub(crate) fn prepare_request(
    body: Vec<u8>,
    api: Api,
    tenant: &str,
    model: &ModelConfig,
    tokenizer: &Tokenizer,
    report_estimate: impl Fn(Estimate) -> Result<(), ApiError>,
) -> Result<PreparedRequest, ApiError> {
    let get_max_prompt_tokens =
        |options: RequestOptions| (model.context_limit - options.limits.max_tokens) as usize;
    let report_length = |options, token_count: usize| {
        let prompt_tokens = token_count.clamp(1, get_max_prompt_tokens(options)) as u32;
        report_estimate(Estimate {
            options,
            prompt_tokens,
        })
    };
    let ParsedRequest {
        options,
        cache_salt,
        input,
    } = parse_request(&body, api, model, report_length)?;
    drop(body);
    let namespace = derive_namespace(model, tenant, cache_salt.as_deref());
    let max_tokens = options.limits.max_tokens;
    let max_prompt_tokens = get_max_prompt_tokens(options);
    let check_length = |token_count: usize, qualifier: &str| match token_count > max_prompt_tokens {
        true => Err(ApiError::reject_length(format!(
            "`{}` has {qualifier}{token_count} tokens and `max_tokens` is {max_tokens}, but their \
             sum must be at most the context limit of {}",
            api.get_prompt_field(),
            model.context_limit
        ))),
        false => Ok(()),
    };
    let text = match input {
        PromptInput::TokenIds(ids) => {
            check_length(ids.len(), "")?;
            let prompt = Arc::new(build_prompt(namespace, &ids, model.block_tokens));
            return Ok(PreparedRequest {
                options,
                prompt,
                prompt_token_ids: None,
            });
        }
        PromptInput::Text(text) => text,
        PromptInput::Chat(conversation) => tokenizer.chat_template.render(conversation)?,
    };
    let check_progress = |byte_count, id_count| {
        check_length(
            id_count,
            if byte_count < text.len() {
                "at least "
            } else {
                ""
            },
        )?;
        report_length(options, id_count * text.len() / byte_count)
    };
    // A chat template writes the special tokens itself.
    let adds_special_tokens = api == Api::Completions;
    let text_prompt = tokenizer.prompt_builder.build_prompt(
        &text,
        adds_special_tokens,
        namespace,
        check_progress,
    )?;
    let prompt = Arc::new(text_prompt.to_prompt());
    let token_count = prompt.get_token_count(model.block_tokens) as usize;
    if token_count == 0 {
        return Err(reject_empty(api.get_prompt_field()));
    }
    check_length(token_count, "")?;
    let prompt_token_ids = options.returns_token_ids.then(|| {
        let mut json = Vec::with_capacity(token_count * 6);
        crate::http::write_token_ids(text_prompt.get_token_ids(), &mut json);
        json
    });
    Ok(PreparedRequest {
        options,
        prompt,
        prompt_token_ids,
    })
}
