//! Turns a request body into validated options and a prompt.

mod adapters;
mod answer_format;
mod bulk;
mod cache_options;
mod delimiters;
mod engine_fields;
mod fields;
mod format_validation;
mod masks;
mod messages;
mod options;
mod scanner;
mod stored_turn;
#[cfg(test)]
pub(crate) mod tests;
mod token_ids;
mod tool_arguments;

use std::sync::Arc;

use kvfleet_config::Config;
use kvfleet_model::ModelConfig;
use kvfleet_protocol::CachePolicy;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use self::adapters::{AdaptedRequest, SourceConversation};
use self::fields::Fields;
use self::messages::{ChatFields, build_conversation};
pub(crate) use self::options::{RequestOptions, SavedOptions, check_token_ids};
pub(crate) use self::scanner::{BodyScanner, ScannedBody};
pub(crate) use self::stored_turn::reject_previous_response;
use self::token_ids::{TokenIds, is_json_whitespace};
use crate::api::{Api, Operation};
use crate::error::ApiError;
use crate::json::{serialize_with_literals, wrap_number_literals};
use crate::storage::{History, ResponseId};
use crate::tokenizer::{Conversation, MergePolicy, Message, TYPICAL_BYTES_PER_TOKEN};

const MAX_CACHE_SALT_CHARACTERS: usize = 1024;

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
    request: AdaptedRequest,
}

pub(crate) fn parse_request(
    mut body: ScannedBody,
    mut api: Api,
    operation: Operation,
    config: &Config,
    context_limit: u32,
) -> Result<ParsedRequest, ApiError> {
    let structure = body.take_structure();
    check_object(&structure)?;
    let mut request = match api {
        Api::Responses => adapters::responses::adapt_request(&structure, &config.gateway)?,
        Api::Messages => adapters::messages::adapt_request(&structure, &config.api)?,
        Api::Completions | Api::Chat => {
            let mut fields: Fields = parse_fields(&structure)?;
            if let Some(structure) = wrap_number_literals(&structure) {
                (fields.replace_untyped_values(&structure)).map_err(ApiError::reject_value)?;
            }
            fields.into()
        }
    };
    let fields = &mut request.fields;
    if operation == Operation::Tokenize && fields.messages.is_some() {
        api = Api::Chat;
    }
    // vLLM has no prompt for an empty list, and a template may take it for a request with tools.
    fields.tools.take_if(|tools| tools.is_empty());
    fields.check_support(api)?;
    let token_ids = body.token_ids.as_ref().filter(|_| api == Api::Completions);
    let mut options = RequestOptions::new(
        fields,
        api,
        operation,
        config,
        context_limit,
        token_ids.map_or(&[], |token_ids| &token_ids.last_ids),
    )?;
    options.previous_id = request.storage.previous_id;
    if let Some(length) = fields.cache_salt.as_ref().map(|salt| salt.chars().count())
        && !(1..=MAX_CACHE_SALT_CHARACTERS).contains(&length)
    {
        return Err(ApiError::reject_value(format!(
            "`cache_salt` has {length} characters, but must have 1 to {MAX_CACHE_SALT_CHARACTERS}"
        )));
    }
    Ok(ParsedRequest {
        options: Arc::new(options),
        body,
        request,
    })
}

impl ParsedRequest {
    pub fn get_cache_salt(&self) -> Option<&str> {
        self.request.fields.cache_salt.as_deref()
    }

    /// Returns the response whose history must be set before [`Self::into_input`].
    pub fn get_unloaded_response(&self) -> Option<ResponseId> {
        let storage = &self.request.storage;
        storage.previous_id.filter(|_| storage.history.is_none())
    }

    pub fn set_history(&mut self, history: History) {
        self.request.storage.history = Some(history);
    }

    /// Includes the earlier turns of a stored conversation.
    pub fn get_total_bytes(&self) -> usize {
        let previous_id = self.request.storage.previous_id;
        self.body.get_total_bytes() + previous_id.map_or(0, |id| id.byte_count as usize)
    }

    pub fn estimate_token_count(&self) -> usize {
        let previous_id = self.request.storage.previous_id;
        self.body.get_total_bytes() / TYPICAL_BYTES_PER_TOKEN
            + previous_id.map_or(0, |id| id.prompt_tokens as usize)
    }

    /// A chat template writes the special tokens itself.
    pub fn adds_special_tokens(&self) -> bool {
        (self.request.fields.add_special_tokens).unwrap_or(self.options.api == Api::Completions)
    }

    /// Also returns the options with their `answer_format`.
    pub fn into_input(
        self,
        config: &Config,
    ) -> Result<(Arc<RequestOptions>, PromptInput), ApiError> {
        let Self {
            mut options,
            mut body,
            request:
                AdaptedRequest {
                    mut fields,
                    conversation,
                    echoed_fields,
                    mut storage,
                },
        } = self;
        let request_fields = storage.request_fields.take();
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
        match conversation {
            Some(SourceConversation::Responses {
                mut instructions,
                mut input,
            }) => {
                body.strings.restore_strings(&mut instructions)?;
                body.strings.restore_strings(&mut input)?;
                let salt = fields.cache_salt.as_deref();
                let earlier_items =
                    storage.parse_earlier_items(salt, body.get_total_bytes(), config)?;
                // A client that limits the cache would not expect its text on a disk.
                let is_stored = storage
                    .is_stored
                    .unwrap_or(options.cache_policy == CachePolicy::default());
                if is_stored && config.gateway.get_response_store().is_some() {
                    Arc::make_mut(&mut options).stored_input =
                        Some(storage.into_stored_input(&input, salt));
                }
                if options.is_background
                    && options.stored_input.is_none()
                    && options.operation == Operation::Generate
                {
                    return Err(ApiError::reject_unsupported(
                        "`background` needs `store: true` and gateway.response_store",
                    ));
                }
                adapters::responses::convert_input(
                    instructions,
                    earlier_items,
                    input,
                    &mut fields,
                )?;
            }
            Some(SourceConversation::Messages {
                mut system,
                mut messages,
            }) => {
                body.strings.restore_strings(&mut system)?;
                body.strings.restore_strings(&mut messages)?;
                adapters::blocks::convert_messages(system, messages, &mut fields)?;
            }
            None => {}
        }
        if let Some(mut echoed_fields) = echoed_fields {
            body.strings.restore_strings(&mut echoed_fields)?;
            Arc::make_mut(&mut options).echoed_fields =
                serialize_with_literals(&echoed_fields).into();
        }
        body.strings.check_unused_strings()?;
        if let Some(mut request_fields) = request_fields {
            body.strings.restore_strings(&mut request_fields)?;
            Arc::make_mut(&mut options).request_fields =
                Some(serialize_with_literals(&request_fields).into());
        }
        if options.is_engine_formatted {
            format_validation::validate_format(&fields, options.api, &config.api)?;
            let format = answer_format::build_answer_format(&fields, &options)?;
            Arc::make_mut(&mut options).answer_format = Some(format);
        }
        if options.api == Api::Completions {
            let input = match (options.operation, fields.prompt) {
                (Operation::Generate, prompt) => {
                    validate_prompt(prompt, body.token_ids, &config.model)?
                }
                (_, Some(Value::String(text))) => PromptInput::Text(text),
                _ => return Err(ApiError::reject_value("`prompt` must be a string")),
            };
            return Ok((options, input));
        }
        let tools = fields.tools.iter().flatten().filter_map(Value::as_object);
        let lifetime = cache_options::find_marked_lifetime(
            &mut tools.chain(fields.messages.iter().flatten()),
        )?;
        if lifetime > options.lifetime {
            Arc::make_mut(&mut options).lifetime = lifetime;
        }
        let conversation = convert_chat_fields(fields, &options, config)?;
        if conversation.variables["add_generation_prompt"] == false {
            let role = (conversation.messages.last()).and_then(|message| message["role"].as_str());
            Arc::make_mut(&mut options).continued_role = role.map(String::from);
        }
        Ok((options, PromptInput::Chat(conversation)))
    }
}

fn convert_chat_fields(
    mut fields: Fields,
    options: &RequestOptions,
    config: &Config,
) -> Result<Conversation, ApiError> {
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
        // A chat gets vLLM's prompt, or its 400. The other APIs allow any order of roles.
        merge_policy: match options.api {
            Api::Chat => MergePolicy::Never,
            _ => MergePolicy::OnRejection,
        },
    };
    build_conversation(chat_fields)
}

/// Returns the ids of a body that was scanned [`BodyScanner::for_detokenizing`].
pub(crate) fn parse_detokenize_request(
    body: ScannedBody,
    model: &ModelConfig,
) -> Result<Vec<u32>, ApiError> {
    #[derive(Deserialize)]
    struct Request {
        #[serde(rename = "model")]
        _model: Option<String>,
        tokens: Vec<u32>,
    }
    check_object(&body.structure)?;
    let request: Request = parse_fields(&body.structure)?;
    body.strings.check_unused_strings()?;
    let ids = body
        .token_ids
        .map_or(request.tokens, |token_ids| token_ids.ids);
    check_token_ids("tokens", &ids, model)?;
    Ok(ids)
}

/// A derived struct would also accept an array of its fields.
fn check_object(body: &[u8]) -> Result<(), ApiError> {
    if body.iter().find(|&&byte| !is_json_whitespace(byte)) != Some(&b'{') {
        return Err(ApiError::reject_json("the body must be a JSON object"));
    }
    Ok(())
}

fn parse_fields<T: DeserializeOwned>(body: &[u8]) -> Result<T, ApiError> {
    serde_json::from_slice(body).map_err(|error| {
        if !error.is_data() {
            return ApiError::reject_json(describe_syntax_error(&error));
        }
        // Tracking the path allocates for each key, so only a failed parse repeats with it.
        let mut deserializer = serde_json::Deserializer::from_slice(body);
        match serde_path_to_error::deserialize::<_, T>(&mut deserializer) {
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
