//! Renders a conversation as one text, the way vLLM does with `transformers`.
//! `tests/python/test_chat_templates.py` compares the two.

mod breakpoint;
mod content_format;
mod environment;
mod omissions;
mod python_json;
mod python_operators;
mod python_repr;
mod python_strings;
mod roles;
mod token_boundaries;
mod values;

use std::sync::Arc;

use anyhow::Context;
use kvfleet_config::{ApiConfig, ContentFormat};
use minijinja::{Environment, ErrorKind};
use serde_json::{Map, Value};

pub(super) use self::environment::remove_comments;
use self::omissions::Omissions;
use self::python_operators::CompiledTemplate;
use self::python_strings::is_whitespace;
use self::token_boundaries::TokenBoundaries;
use super::control_tokens::{ControlTokens, MAX_MARKED_COUNT};
use super::files::TokenizerFiles;
use super::{Conversation, MergePolicy, Message};
use crate::clock::LocalTime;
use crate::error::{ApiError, CONTEXT_LENGTH_CODE};
use crate::json::parse_with_literals;

/// Appended to a message that is to be continued, to find its end in the rendered text. A template
/// that trims messages removes the space.
const CONTINUATION_TAG: &str = "CONTINUE_FINAL_MESSAGE_TAG ";

/// The fuel of each attempt to render a chat. A unit is one instruction, or 64 bytes of text. A
/// template's time can grow with the square of the messages, and MiniJinja cannot pause, so a chat
/// that needs more starts again in a later step.
const FUEL_LIMITS: [u64; 4] = [1 << 16, 1 << 20, 1 << 24, 1 << 27];

/// ChatML, for a tokenizer that has no template.
const DEFAULT_TEMPLATE: &str = "\
{% if tools %}<|im_start|>tools\n{{ tools | tojson }}<|im_end|>\n{% endif %}\
{% for message in messages %}\
<|im_start|>{{ message.role }}\n{{ message.content }}\
{% if message.tool_calls %}{{ message.tool_calls | tojson }}{% endif %}<|im_end|>\n\
{% endfor %}\
{% if add_generation_prompt %}<|im_start|>assistant\n{% endif %}";

struct NamedTemplate {
    compiled: CompiledTemplate,
    /// It expects each `content` as an array of parts, not as a string.
    reads_content_parts: bool,
    has_developer_role: bool,
    can_reject_messages: bool,
}

/// A conversation as the variables of a template.
pub(crate) struct ChatContext {
    variables: minijinja::Value,
    /// The same with the tags that locate the cache breakpoint, if there is one.
    tagged_variables: Option<minijinja::Value>,
    has_tools: bool,
    continued_text: Option<String>,
    /// The next attempt's index in `FUEL_LIMITS`.
    attempt_index: usize,
    /// What to render instead if the template rejects `variables`.
    fallback: Option<Box<Conversation>>,
    time: LocalTime,
}

pub(crate) struct RenderedChat {
    /// Of [`super::TextKind::Chat`].
    pub text: String,
    /// The length of `text` up to [`Conversation::cache_breakpoint`], or 0 without one.
    pub breakpoint_bytes: usize,
}

impl ChatContext {
    /// Returns whether the next attempt can take more than tens of milliseconds.
    pub fn is_long(&self) -> bool {
        self.attempt_index >= 2
    }
}

pub(crate) struct ChatTemplate {
    /// One for each of `FUEL_LIMITS`.
    environments: [Environment<'static>; FUEL_LIMITS.len()],
    boundaries: Arc<TokenBoundaries>,
    default_template: NamedTemplate,
    /// Takes the place of the default in a request with `tools`.
    tool_template: Option<NamedTemplate>,
    default_variables: Map<String, Value>,
    /// In a request without and with `tools`.
    omissions: [Omissions; 2],
}

impl ChatTemplate {
    pub(super) fn new(
        files: &TokenizerFiles,
        config: &ApiConfig,
        control_tokens: &ControlTokens,
    ) -> anyhow::Result<Self> {
        let mut environment = environment::build_environment()?;
        for (name, token) in &files.named_tokens {
            environment.add_global(name.clone(), token.clone());
        }
        let mut boundaries = TokenBoundaries::new(control_tokens.clone());
        let mut add_template = |name, source: &str| {
            anyhow::Ok(NamedTemplate {
                compiled: CompiledTemplate::new(
                    &environment,
                    name,
                    environment::adapt_source(source),
                    &mut boundaries,
                )
                .with_context(|| format!("the chat template {name:?} is not valid"))?,
                reads_content_parts: match config.content_format {
                    ContentFormat::Auto => content_format::reads_content_parts(source),
                    format => format == ContentFormat::Openai,
                },
                has_developer_role: source.contains("\"developer\"")
                    || source.contains("'developer'"),
                can_reject_messages: source.contains("raise_exception"),
            })
        };
        let default_source = files
            .default_template
            .as_deref()
            .unwrap_or(DEFAULT_TEMPLATE);
        let default_template = add_template("default", default_source)?;
        let tool_template = (files.tool_template.as_deref())
            .map(|source| add_template("tool_use", source))
            .transpose()?;
        let boundaries = Arc::new(boundaries);
        python_operators::add_filters(&mut environment, &boundaries);
        python_strings::add_filters(&mut environment, &boundaries);
        let mut template = Self {
            environments: FUEL_LIMITS.map(|fuel| {
                environment.set_fuel(Some(fuel));
                environment.clone()
            }),
            boundaries,
            default_template,
            tool_template,
            default_variables: parse_with_literals(config.template_variables.as_bytes())
                .context("api.template_variables is not a JSON object")?,
            omissions: Default::default(),
        };
        template.omissions = [false, true]
            .map(|has_tools| omissions::find_omissions(&template, has_tools, control_tokens));
        Ok(template)
    }

    fn select_template(&self, has_tools: bool) -> &NamedTemplate {
        (self.tool_template.as_ref().filter(|_| has_tools)).unwrap_or(&self.default_template)
    }

    /// In the result, the control tokens of the client's strings are marked as text.
    pub(super) fn build_context(
        &self,
        conversation: Conversation,
        time: LocalTime,
        control_tokens: &ControlTokens,
    ) -> Result<ChatContext, ApiError> {
        let has_tools = !conversation.variables["tools"].is_null();
        let template = self.select_template(has_tools);
        let needs_fallback = conversation.merge_policy == MergePolicy::OnRejection
            && template.can_reject_messages
            && roles::has_mergeable_messages(&conversation);
        let fallback = needs_fallback.then(|| {
            Box::new(Conversation {
                merge_policy: MergePolicy::Always,
                ..conversation.clone()
            })
        });
        let tagged_variables = conversation.cache_breakpoint.map(|index| {
            let tagged = Conversation {
                messages: breakpoint::tag_messages(conversation.messages.clone(), index),
                variables: conversation.variables.clone(),
                ..conversation
            };
            self.build_variables(tagged, time, template, control_tokens)
        });
        let (variables, continued_text) =
            self.build_variables(conversation, time, template, control_tokens)?;
        Ok(ChatContext {
            variables,
            tagged_variables: tagged_variables
                .transpose()?
                .map(|(variables, _)| variables),
            has_tools,
            continued_text,
            attempt_index: 0,
            fallback,
            time,
        })
    }

    /// Also returns the text of the final message, if the answer continues it.
    fn build_variables(
        &self,
        conversation: Conversation,
        time: LocalTime,
        template: &NamedTemplate,
        control_tokens: &ControlTokens,
    ) -> Result<(minijinja::Value, Option<String>), ApiError> {
        let Conversation {
            mut messages,
            mut variables,
            continues_final_message,
            merge_policy,
            ..
        } = conversation;
        let has_parts = template.reads_content_parts;
        for message in &mut messages {
            if !has_parts || message["role"] == "tool" {
                // vLLM drops empty parts only for a template that reads strings.
                message["content"] = roles::join_parts(message["content"].take(), has_parts).into();
            }
        }
        // A chat keeps vLLM's prompt, even where that lacks some of its texts.
        let omissions = (merge_policy != MergePolicy::Never)
            .then(|| &self.omissions[usize::from(!variables["tools"].is_null())]);
        if omissions.is_some_and(|omissions| omissions.affects_instructions(&messages)) {
            roles::merge_instructions(&mut messages, has_parts, continues_final_message);
        }
        if !template.has_developer_role {
            match merge_policy {
                MergePolicy::Never => roles::convert_developer_messages(&mut messages),
                _ => roles::convert_developer_messages_in_place(&mut messages),
            }
        }
        if merge_policy == MergePolicy::Always {
            roles::merge_messages(&mut messages, has_parts, continues_final_message);
        }
        if let Some(omissions) = omissions {
            if omissions.affects_leading_system_message(&messages) {
                roles::move_system_text_to_user(&mut messages, has_parts, continues_final_message);
            }
            roles::merge_parts(&mut messages, &omissions.truncated_roles);
        }
        let mut marked_count = 0;
        messages
            .iter_mut()
            .for_each(|message| control_tokens.mark_message(message, &mut marked_count));
        variables
            .values_mut()
            .for_each(|value| control_tokens.mark_value(value, &mut marked_count));
        if marked_count > MAX_MARKED_COUNT {
            return Err(ApiError::reject_length(format!(
                "the chat's text has more than the limit of {MAX_MARKED_COUNT} control tokens"
            )));
        }
        for (name, default) in &self.default_variables {
            if variables.get(name).is_none_or(Value::is_null) {
                variables.insert(name.clone(), default.clone());
            }
        }
        let continued_text = match continues_final_message {
            true => Some(tag_final_message(&mut messages)?),
            false => None,
        };
        variables.insert("messages".into(), messages.into());
        let pairs =
            (variables.into_iter()).map(|(name, value)| (name, values::convert_json(value)));
        let pairs = std::iter::once(environment::create_time_function(time)).chain(pairs);
        Ok((minijinja::Value::from_pairs(pairs), continued_text))
    }

    /// Returns `None` if `context` needs another attempt.
    pub(super) fn render(
        &self,
        context: &mut ChatContext,
        control_tokens: &ControlTokens,
    ) -> Result<Option<RenderedChat>, ApiError> {
        self.render_attempt(context).or_else(|error| {
            let fallback = (context.fallback.take()).filter(|_| error.code != CONTEXT_LENGTH_CODE);
            *context = self.build_context(*fallback.ok_or(error)?, context.time, control_tokens)?;
            Ok(None)
        })
    }

    fn render_attempt(&self, context: &mut ChatContext) -> Result<Option<RenderedChat>, ApiError> {
        context.attempt_index += 1;
        let Some(mut text) = self.render_variables(context, &context.variables)? else {
            return Ok(None);
        };
        let mut breakpoint_bytes = 0;
        if let Some(variables) = &context.tagged_variables {
            let Some(tagged_text) = self.render_variables(context, variables)? else {
                return Ok(None);
            };
            breakpoint_bytes = breakpoint::count_bytes_before_tag(&text, &tagged_text);
        }
        if let Some(continued_text) = &context.continued_text {
            text = cut_at_tag(text, continued_text)?;
        }
        Ok(Some(RenderedChat {
            breakpoint_bytes: breakpoint_bytes.min(text.len()),
            text,
        }))
    }

    /// Returns `None` if the current attempt of `context` has too little fuel.
    fn render_variables(
        &self,
        context: &ChatContext,
        variables: &minijinja::Value,
    ) -> Result<Option<String>, ApiError> {
        let environment = &self.environments[context.attempt_index - 1];
        let template = &self.select_template(context.has_tools).compiled;
        let text = match template.render(environment, variables.clone()) {
            Ok(text) => text,
            Err(error) if !is_out_of_fuel(&error) => {
                let message = format!("the chat template rejects `messages`: {error}");
                return Err(ApiError::reject_value(message));
            }
            Err(_) if context.attempt_index < FUEL_LIMITS.len() => return Ok(None),
            Err(_) => {
                return Err(ApiError::reject_length(format!(
                    "`messages` is too long for the chat template, which may run {} instructions",
                    environment.fuel().unwrap_or_default()
                )));
            }
        };
        let get_variable = |name: &str| variables.get_attr(name).ok();
        Ok(Some(self.boundaries.resolve_markers(text, &get_variable)))
    }
}

fn is_out_of_fuel(error: &minijinja::Error) -> bool {
    anyhow::Chain::new(error)
        .filter_map(|cause| cause.downcast_ref::<minijinja::Error>())
        .any(|cause| cause.kind() == ErrorKind::OutOfFuel)
}

/// Appends `CONTINUATION_TAG` to the last text of the last message, and returns that text.
fn tag_final_message(messages: &mut [Message]) -> Result<String, ApiError> {
    let text = match messages.last_mut().map(|message| &mut message["content"]) {
        Some(Value::Array(parts)) => parts.last_mut().map(|part| &mut part["text"]),
        content => content,
    };
    let Some(Value::String(text)) = text else {
        return Err(ApiError::reject_value(
            "`continue_final_message` is true, but the final message has no text",
        ));
    };
    let original_text = text.clone();
    text.push_str(CONTINUATION_TAG);
    Ok(original_text)
}

fn cut_at_tag(mut text: String, continued_text: &str) -> Result<String, ApiError> {
    let tag_index = (text.rfind(CONTINUATION_TAG.trim_end()))
        .filter(|_| text.contains(continued_text.trim_matches(is_whitespace)))
        .ok_or_else(|| {
            ApiError::reject_value(
                "`continue_final_message` is true, but the chat template omits text of the final message",
            )
        })?;
    let length = match text[tag_index..].starts_with(CONTINUATION_TAG) {
        true => tag_index,
        false => text[..tag_index].trim_end_matches(is_whitespace).len(),
    };
    text.truncate(length);
    Ok(text)
}
