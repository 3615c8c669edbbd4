//! Turns a request body into validated options and a prompt.

mod bulk;
mod fields;
mod masks;
mod scanner;
#[cfg(test)]
mod tests;
mod token_ids;

use kvfleet_model::{ModelConfig, PrefixHasher};
use kvfleet_protocol::OutputLimits;
use serde_json::Value;

use self::fields::Fields;
pub(crate) use self::fields::Message;
pub(crate) use self::scanner::{BodyScanner, ScannedBody};
use self::token_ids::is_json_whitespace;
use crate::error::ApiError;

const MAX_CACHE_SALT_CHARACTERS: usize = 1024;
pub(crate) const TYPICAL_TEXT_BYTES_PER_TOKEN: usize = 4;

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

    fn get_default_max_tokens(self) -> u32 {
        match self {
            Self::Completions => 16,
            Self::Chat => 2048,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RequestOptions {
    pub limits: OutputLimits,
    pub priority: i64,
    pub is_streaming: bool,
    /// A stream ends with a usage chunk.
    pub includes_usage: bool,
    /// Every chunk of a stream carries the usage so far.
    pub has_continuous_usage: bool,
    pub returns_token_ids: bool,
}

#[derive(Debug, PartialEq)]
pub(crate) struct Conversation {
    /// Each has a string `role` and a string `content`.
    pub messages: Vec<Message>,
    pub tools: Option<Value>,
    pub add_generation_prompt: bool,
}

#[derive(Debug, PartialEq)]
pub(crate) enum PromptInput {
    TokenIds(PrefixHasher),
    Text(String),
    Chat(Conversation),
}

#[derive(Debug, PartialEq)]
pub(crate) struct ParsedRequest {
    pub options: RequestOptions,
    pub cache_salt: Option<String>,
    pub input: PromptInput,
}

/// Once the options are valid, and before the slow work on the prompt, `report_estimate` receives
/// them and an estimate of the prompt's length. An error from it ends the work.
pub(crate) fn parse_request(
    body: ScannedBody,
    api: Api,
    model: &ModelConfig,
    report_estimate: impl FnOnce(RequestOptions, usize) -> Result<(), ApiError>,
) -> Result<ParsedRequest, ApiError> {
    let mut fields = parse_fields(&body.structure)?;
    if let Some(name) = fields.model.as_ref().filter(|&name| *name != model.name) {
        return Err(ApiError::reject_model(name, &model.name));
    }
    fields.check_support()?;
    let options = validate_options(&fields, api, model.context_limit)?;
    if let Some(length) = fields.cache_salt.as_ref().map(|salt| salt.chars().count())
        && !(1..=MAX_CACHE_SALT_CHARACTERS).contains(&length)
    {
        return Err(ApiError::reject_value(format!(
            "`cache_salt` has {length} characters, but must have 1 to {MAX_CACHE_SALT_CHARACTERS}"
        )));
    }
    let estimated_tokens = match &body.token_ids {
        Some(hasher) => hasher.get_token_count(),
        None => (body.get_structure_bytes() + body.get_text_bytes()) / TYPICAL_TEXT_BYTES_PER_TOKEN,
    };
    report_estimate(options, estimated_tokens)?;
    let message_values = fields
        .messages
        .iter_mut()
        .flatten()
        .flat_map(Message::values_mut);
    for value in message_values
        .chain(&mut fields.prompt)
        .chain(&mut fields.tools)
    {
        body.strings.restore_strings(value)?;
    }
    let input = match api {
        Api::Completions => validate_prompt(fields.prompt, body.token_ids, model.block_tokens)?,
        Api::Chat => PromptInput::Chat(Conversation {
            messages: validate_messages(fields.messages.unwrap_or_default())?,
            tools: fields.tools,
            add_generation_prompt: fields.add_generation_prompt.unwrap_or(true),
        }),
    };
    Ok(ParsedRequest {
        options,
        cache_salt: fields.cache_salt,
        input,
    })
}

fn parse_fields(body: &[u8]) -> Result<Fields, ApiError> {
    // A derived struct would also accept an array of its fields.
    if body.iter().find(|&&byte| !is_json_whitespace(byte)) != Some(&b'{') {
        return Err(ApiError::reject_json("the body must be a JSON object"));
    }
    serde_json::from_slice(body).map_err(|error| {
        if !error.is_data() {
            return ApiError::reject_json(format!("the body is not valid JSON: {error}"));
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

fn validate_options(
    fields: &Fields,
    api: Api,
    context_limit: u32,
) -> Result<RequestOptions, ApiError> {
    let (field, max_tokens) = match fields.max_completion_tokens {
        Some(max_tokens) => ("max_completion_tokens", max_tokens),
        None => (
            "max_tokens",
            fields.max_tokens.unwrap_or(api.get_default_max_tokens()),
        ),
    };
    if !(1..context_limit).contains(&max_tokens) {
        return Err(ApiError::reject_value(format!(
            "`{field}` is {max_tokens}, but must be at least 1 and below the context limit of \
             {context_limit}"
        )));
    }
    let min_tokens = fields.min_tokens.unwrap_or(0);
    if min_tokens > max_tokens {
        return Err(ApiError::reject_value(format!(
            "`min_tokens` is {min_tokens}, but must be at most `{field}`, which is {max_tokens}"
        )));
    }
    let stream_options = fields.stream_options.as_ref();
    let includes_usage = stream_options.is_some_and(|options| options.include_usage == Some(true));
    Ok(RequestOptions {
        limits: OutputLimits {
            max_tokens,
            min_tokens,
            ignore_eos: fields.ignore_eos == Some(true),
        },
        priority: fields.priority.unwrap_or(0),
        is_streaming: fields.stream == Some(true),
        includes_usage,
        has_continuous_usage: includes_usage
            && stream_options.is_some_and(|options| options.continuous_usage_stats == Some(true)),
        returns_token_ids: fields.return_token_ids == Some(true),
    })
}

/// `extracted_ids` is the content of the first array in `prompt`, if it was extracted.
fn validate_prompt(
    prompt: Option<Value>,
    extracted_ids: Option<PrefixHasher>,
    block_tokens: u32,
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
                let mut hasher = PrefixHasher::new(block_tokens);
                hasher.append_tokens(&serde_json::from_value::<Vec<u32>>(array).ok()?);
                Some(hasher)
            })
            .map(PromptInput::TokenIds),
        _ => None,
    };
    match input {
        Some(PromptInput::Text(text)) if text.is_empty() => Err(reject_empty("prompt")),
        Some(PromptInput::TokenIds(hasher)) if hasher.get_token_count() == 0 => {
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

fn validate_messages(mut messages: Vec<Message>) -> Result<Vec<Message>, ApiError> {
    if messages.is_empty() {
        return Err(reject_empty("messages"));
    }
    for (index, message) in messages.iter_mut().enumerate() {
        if !message.get("role").is_some_and(Value::is_string) {
            let message = format!("`messages[{index}].role` must be a string");
            return Err(ApiError::reject_value(message));
        }
        let content = message.entry("content").or_insert(Value::Null);
        let text = join_text_parts(content.take()).ok_or_else(|| {
            ApiError::reject_value(format!(
                "`messages[{index}].content` must be a string or an array of parts of type \"text\""
            ))
        })?;
        *content = text.into();
    }
    Ok(messages)
}

fn join_text_parts(content: Value) -> Option<String> {
    match content {
        Value::Null => Some(String::new()),
        Value::String(text) => Some(text),
        Value::Array(parts) => {
            let texts = parts
                .iter()
                .map(|part| part["text"].as_str().filter(|_| part["type"] == "text"));
            Some(texts.collect::<Option<Vec<_>>>()?.join("\n"))
        }
        _ => None,
    }
}
