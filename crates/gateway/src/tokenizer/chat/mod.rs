//! Renders a conversation as one text, the way vLLM does with `transformers`.
//! `tests/python/test_chat_templates.py` compares the two.

mod content_format;
mod environment;
mod python_json;
mod python_operators;
mod values;

use anyhow::Context;
use kvfleet_config::{ApiConfig, ContentFormat};
use minijinja::Environment;
use serde_json::{Map, Value, json};

pub(super) use self::environment::remove_comments;
use self::python_operators::CompiledTemplate;
use super::control_tokens::ControlTokens;
use super::files::TokenizerFiles;
use crate::error::ApiError;
use crate::parsing::{Conversation, Message};

/// Appended to a message that is to be continued, to find its end in the rendered text. A template
/// that trims messages removes the space.
const CONTINUATION_TAG: &str = "CONTINUE_FINAL_MESSAGE_TAG ";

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
}

pub(crate) struct ChatTemplate {
    environment: Environment<'static>,
    default_template: NamedTemplate,
    /// Takes the place of the default in a request with `tools`.
    tool_template: Option<NamedTemplate>,
    default_variables: Map<String, Value>,
}

impl ChatTemplate {
    pub(super) fn new(files: &TokenizerFiles, config: &ApiConfig) -> anyhow::Result<Self> {
        let mut environment = environment::build_environment()?;
        for (name, token) in &files.named_tokens {
            environment.add_global(name.clone(), token.clone());
        }
        let add_template = |name, source: &str| {
            anyhow::Ok(NamedTemplate {
                compiled: CompiledTemplate::new(
                    &environment,
                    name,
                    environment::adapt_source(source),
                )
                .with_context(|| format!("the chat template {name:?} is not valid"))?,
                reads_content_parts: match config.content_format {
                    ContentFormat::Auto => content_format::reads_content_parts(source),
                    format => format == ContentFormat::Openai,
                },
                has_developer_role: source.contains("\"developer\"")
                    || source.contains("'developer'"),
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
        Ok(Self {
            environment,
            default_template,
            tool_template,
            default_variables: serde_json::from_str(&config.template_variables)
                .context("api.template_variables is not a JSON object")?,
        })
    }

    /// In the result, the control tokens of the client's strings are marked as text.
    pub(super) fn render(
        &self,
        conversation: Conversation,
        control_tokens: &ControlTokens,
    ) -> Result<String, ApiError> {
        let Conversation {
            mut messages,
            mut variables,
            continues_final_message,
        } = conversation;
        let template = match &self.tool_template {
            Some(template) if !variables["tools"].is_null() => template,
            _ => &self.default_template,
        };
        for message in &mut messages {
            if !template.reads_content_parts || message["role"] == "tool" {
                message["content"] = join_parts(message["content"].take()).into();
            }
        }
        if !template.has_developer_role
            && messages
                .iter()
                .any(|message| message["role"] == "developer")
        {
            messages = convert_developer_messages(messages);
        }
        messages
            .iter_mut()
            .for_each(|message| control_tokens.mark_message(message));
        variables
            .values_mut()
            .for_each(|value| control_tokens.mark_value(value));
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
        let context = values::convert_json(variables.into());
        let text = (template.compiled.render(&self.environment, context)).map_err(|error| {
            ApiError::reject_value(format!("the chat template rejects `messages`: {error}"))
        })?;
        match continued_text {
            Some(continued_text) => cut_at_tag(text, &continued_text),
            None => Ok(text),
        }
    }
}

/// Returns the texts that are not empty, one on each line. `content` may be a string already.
fn join_parts(content: Value) -> String {
    let mut parts = match content {
        Value::String(text) => return text,
        Value::Array(parts) => parts,
        _ => Vec::new(),
    };
    let texts = parts
        .iter_mut()
        .filter_map(|part| match part["text"].take() {
            Value::String(text) if !text.is_empty() => Some(text),
            _ => None,
        });
    texts
        .reduce(|joined, text| joined + "\n" + &text)
        .unwrap_or_default()
}

/// Turns developer messages into system messages. Many templates allow only one, at the start, so
/// any others are merged into that.
fn convert_developer_messages(mut messages: Vec<Message>) -> Vec<Message> {
    for message in &mut messages {
        if message["role"] == "developer" {
            message["role"] = "system".into();
            message.shift_remove("tools");
        }
    }
    let is_system = |message: &Message| message["role"] == "system";
    if !messages[1..].iter().any(is_system) {
        return messages;
    }
    let texts: Vec<_> = (messages.extract_if(.., |message| is_system(message)))
        .map(|mut message| join_parts(message["content"].take()))
        .filter(|text| !text.is_empty())
        .collect();
    let fields = [
        ("role", json!("system")),
        ("content", json!(texts.join("\n\n"))),
    ];
    messages.insert(
        0,
        fields
            .into_iter()
            .map(|(key, value)| (key.into(), value))
            .collect(),
    );
    messages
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
        .filter(|_| text.contains(continued_text.trim()))
        .ok_or_else(|| {
            ApiError::reject_value(
                "`continue_final_message` is true, but the chat template omits text of the final message",
            )
        })?;
    let length = match text[tag_index..].starts_with(CONTINUATION_TAG) {
        true => tag_index,
        false => text[..tag_index].trim_end().len(),
    };
    text.truncate(length);
    Ok(text)
}
