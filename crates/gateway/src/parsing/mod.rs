//! Turns a request body into validated options and a prompt.

mod answer_format;
mod bulk;
mod cache_options;
mod delimiters;
mod fields;
mod format_validation;
mod masks;
mod messages;
mod numbers;
mod options;
mod scanner;
#[cfg(test)]
pub(crate) mod tests;
mod token_ids;
mod tool_arguments;

use std::sync::Arc;

use kvfleet_config::{ApiConfig, Config};
use kvfleet_model::ModelConfig;
use serde_json::Value;

use self::fields::Fields;
use self::messages::{ChatFields, build_conversation};
pub(crate) use self::messages::{Conversation, Message, PartIndex};
pub(crate) use self::numbers::{get_number_literal, wrap_number_literals};
pub(crate) use self::options::{RequestOptions, TextOptions, check_token_ids};
pub(crate) use self::scanner::{BodyScanner, ScannedBody};
use self::token_ids::{TokenIds, is_json_whitespace};
use crate::error::ApiError;

const MAX_CACHE_SALT_CHARACTERS: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Api {
    Completions,
    Chat,
}

impl Api {
    pub fn get_prompt_field(self) -> &'static str {
        match self {
            Self::Completions => "prompt",
            Self::Chat => "messages",
        }
    }

    fn get_default_max_tokens(self, config: &ApiConfig) -> u32 {
        match self {
            Self::Completions => 16,
            Self::Chat => config.default_max_tokens.map_or(2048, u32::from),
        }
    }
}

#[derive(Debug, PartialEq)]
pub(crate) enum PromptInput {
    TokenIds(TokenIds),
    Text(String),
    Chat(Conversation),
}

/// A request whose options are valid, before the work that grows with the length of its prompt.
pub(crate) struct ParsedRequest {
    pub options: Arc<RequestOptions>,
    pub body: ScannedBody,
    fields: Fields,
}

pub(crate) fn parse_request(
    mut body: ScannedBody,
    api: Api,
    config: &Config,
    context_limit: u32,
) -> Result<ParsedRequest, ApiError> {
    let model = &config.model;
    let structure = body.take_structure();
    let mut fields = parse_fields(&structure)?;
    if let Some(name) = fields.model.as_ref().filter(|&name| *name != model.name) {
        return Err(ApiError::reject_model(name, &model.name));
    }
    fields.check_support()?;
    if let Some(structure) = wrap_number_literals(&structure) {
        (fields.replace_untyped_values(&structure)).map_err(ApiError::reject_value)?;
    }
    let token_ids = body.token_ids.as_ref().filter(|_| api == Api::Completions);
    let options = Arc::new(RequestOptions::new(
        &mut fields,
        api,
        config,
        context_limit,
        token_ids.map_or(&[], |token_ids| &token_ids.last_ids),
    )?);
    if let Some(length) = fields.cache_salt.as_ref().map(|salt| salt.chars().count())
        && !(1..=MAX_CACHE_SALT_CHARACTERS).contains(&length)
    {
        return Err(ApiError::reject_value(format!(
            "`cache_salt` has {length} characters, but must have 1 to {MAX_CACHE_SALT_CHARACTERS}"
        )));
    }
    Ok(ParsedRequest {
        options,
        body,
        fields,
    })
}

impl ParsedRequest {
    pub fn get_cache_salt(&self) -> Option<&str> {
        self.fields.cache_salt.as_deref()
    }

    /// A chat template writes the special tokens itself.
    pub fn adds_special_tokens(&self) -> bool {
        (self.fields.add_special_tokens).unwrap_or(self.options.api == Api::Completions)
    }

    /// Also returns the options with their `answer_format`.
    pub fn into_input(
        self,
        config: &Config,
    ) -> Result<(Arc<RequestOptions>, PromptInput), ApiError> {
        let Self {
            mut options,
            mut body,
            mut fields,
        } = self;
        let maps = (fields.messages.iter_mut().flatten())
            .chain(&mut fields.chat_template_kwargs)
            .chain(
                options
                    .is_engine_formatted
                    .then_some(&mut fields.other_fields),
            );
        let values = (maps.flat_map(Message::values_mut))
            .chain(&mut fields.prompt)
            .chain(
                fields
                    .tools
                    .iter_mut()
                    .chain(&mut fields.documents)
                    .flatten(),
            );
        for value in values {
            body.strings.restore_strings(value)?;
        }
        body.strings.check_unused_strings()?;
        if options.is_engine_formatted {
            format_validation::validate_format(&fields, options.api, &config.api)?;
            let format = answer_format::build_answer_format(&fields, &options)?;
            Arc::make_mut(&mut options).answer_format = Some(format);
        }
        if options.api == Api::Completions {
            return Ok((
                options,
                validate_prompt(fields.prompt, body.token_ids, &config.model)?,
            ));
        }
        let tool_choice = fields.other_fields.get("tool_choice");
        if config.api.exclude_unused_tools && tool_choice.is_some_and(|choice| choice == "none") {
            fields.tools = None;
        }
        let map_effort = |effort| {
            config
                .api
                .reasoning_effort_map
                .get(&effort)
                .cloned()
                .unwrap_or(effort)
        };
        let mut messages = fields.messages.unwrap_or_default();
        tool_arguments::parse_tool_arguments(&mut messages, &config.model)?;
        let chat_fields = ChatFields {
            messages,
            tools: fields.tools,
            documents: fields.documents,
            template_variables: fields.chat_template_kwargs.unwrap_or_default(),
            reasoning_effort: fields.reasoning_effort.map(map_effort),
            has_explicit_caching: options.cache_policy.max_cached_tokens.is_some(),
            adds_generation_prompt: fields.add_generation_prompt,
            continues_final_message: fields.continue_final_message == Some(true),
        };
        let conversation = build_conversation(chat_fields)?;
        if conversation.variables["add_generation_prompt"] == false {
            let role = (conversation.messages.last()).and_then(|message| message["role"].as_str());
            Arc::make_mut(&mut options).continued_role = role.map(String::from);
        }
        Ok((options, PromptInput::Chat(conversation)))
    }
}

fn parse_fields(body: &[u8]) -> Result<Fields, ApiError> {
    // A derived struct would also accept an array of its fields.
    if body.iter().find(|&&byte| !is_json_whitespace(byte)) != Some(&b'{') {
        return Err(ApiError::reject_json("the body must be a JSON object"));
    }
    serde_json::from_slice(body).map_err(|error| {
        if !error.is_data() {
            return ApiError::reject_json(describe_syntax_error(&error));
        }
        // Tracking the path allocates for each key, so only a failed parse repeats with it.
        let mut deserializer = serde_json::Deserializer::from_slice(body);
        match serde_path_to_error::deserialize::<_, Fields>(&mut deserializer) {
            Err(located) if located.path().iter().len() > 0 => {
                ApiError::reject_value(format!("`{}`: {error}", located.path()))
            }
            _ => ApiError::reject_value(error),
        }
    })
}

/// serde_json reports an unpaired surrogate in terms of its own parser, and has no code for it.
fn describe_syntax_error(error: &serde_json::Error) -> String {
    match error.to_string().split_once("hex escape") {
        Some((_, position)) => format!(
            "the body has an unpaired UTF-16 surrogate (\\ud800 to \\udfff), as in a text that was \
             cut inside an emoji,{position}"
        ),
        None => format!("the body is not valid JSON: {error}"),
    }
}

/// `extracted_ids` is the content of the first array in `prompt`, if it was extracted.
fn validate_prompt(
    prompt: Option<Value>,
    extracted_ids: Option<TokenIds>,
    model: &ModelConfig,
) -> Result<PromptInput, ApiError> {
    let prompt = match prompt {
        Some(Value::Array(mut batch)) if batch.first().is_some_and(|first| !first.is_number()) => {
            if batch.len() > 1 {
                return Err(ApiError::reject_unsupported(format!(
                    "`prompt` is a batch of {} prompts, but the limit is 1",
                    batch.len()
                )));
            }
            batch.pop()
        }
        prompt => prompt,
    };
    let input = match prompt {
        Some(Value::String(text)) => Some(PromptInput::Text(text)),
        Some(array @ Value::Array(_)) => extracted_ids
            .or_else(|| {
                let mut token_ids = TokenIds::new(model);
                token_ids.append_ids(&serde_json::from_value::<Vec<u32>>(array).ok()?, None);
                Some(token_ids)
            })
            .map(PromptInput::TokenIds),
        _ => None,
    };
    match input {
        Some(PromptInput::Text(text)) if text.is_empty() => Err(reject_empty("prompt")),
        Some(PromptInput::TokenIds(token_ids)) if token_ids.hasher.get_token_count() == 0 => {
            Err(reject_empty("prompt"))
        }
        Some(input) => Ok(input),
        None => Err(ApiError::reject_value(
            "`prompt` must be a string or an array of token ids",
        )),
    }
}

pub(crate) fn reject_empty(field: &str) -> ApiError {
    ApiError::reject_value(format!(
        "`{field}` is missing or empty, but must have at least 1 token"
    ))
}
