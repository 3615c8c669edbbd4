//! The conversation of a request to Anthropic's Messages API.

use serde::Deserialize;
use serde_json::{Map, Value};

use super::turns::{Role, TurnList, build_text_part};
use super::{
    UNSUPPORTED_ELEMENT_FIELDS, deserialize_list, deserialize_value, reject_element_fields,
};
use crate::error::ApiError;
use crate::parsing::fields::{FieldTable, Fields};
use crate::parsing::messages::strip_billing_header;

/// The first part of a failed tool's result. A chat's message has no flag for a failure.
const TOOL_ERROR_LABEL: &str = "Error:";
/// A document has a configuration there, and a text has a list.
const UNSUPPORTED_BLOCK_FIELDS: FieldTable = &[(
    "citations",
    &["[]", "{}", "{\"enabled\":false}", "{\"enabled\":null}"],
)];

#[derive(Deserialize)]
#[serde(expecting = "an object")]
struct SourceMessage {
    role: Role,
    content: Value,
    clear_at: Option<ClearAt>,
}

#[derive(Deserialize, PartialEq)]
#[serde(rename_all = "snake_case")]
enum ClearAt {
    Never,
    NextUserMessage,
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", expecting = "an object")]
enum Block {
    Text {
        text: String,
    },
    Document {
        source: DocumentSource,
        title: Option<String>,
        context: Option<String>,
    },
    Thinking {
        thinking: String,
    },
    /// Only Anthropic can read it.
    RedactedThinking,
    ToolUse {
        id: String,
        name: String,
        input: Map<String, Value>,
    },
    ToolResult {
        tool_use_id: String,
        #[serde(default)]
        content: Value,
        is_error: Option<bool>,
        status: Option<ToolStatus>,
    },
}

/// A chat has no call that stays open after a result, so `running` is an error.
#[derive(Deserialize, PartialEq)]
#[serde(rename_all = "snake_case")]
enum ToolStatus {
    Completed,
    Failed,
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", expecting = "an object")]
enum DocumentSource {
    Text { data: String },
}

/// The blocks of consecutive messages with one role, which the API defines as one turn.
#[derive(Default)]
struct MessageContent {
    /// The text of each message.
    part_lists: Vec<Vec<Value>>,
    reasoning: Option<String>,
    /// The id, name and arguments of each.
    tool_calls: Vec<(String, String, Value)>,
    /// The call id and parts of each.
    tool_results: Vec<(String, Vec<Value>)>,
}

impl MessageContent {
    fn read_message(&mut self, role: Role, path: &str, content: Value) -> Result<(), ApiError> {
        reject_element_fields(path, &content, UNSUPPORTED_ELEMENT_FIELDS)?;
        reject_element_fields(path, &content, UNSUPPORTED_BLOCK_FIELDS)?;
        let blocks = deserialize_list(path, content, |text| Block::Text { text })?;
        let mut parts = Vec::new();
        for (index, block) in blocks.into_iter().enumerate() {
            match (block, role) {
                (Block::Text { text }, _) => parts.push(build_text_part(text)),
                (
                    Block::Document {
                        source: DocumentSource::Text { data },
                        title,
                        context,
                    },
                    _,
                ) => {
                    let texts = [title, context, Some(data)].into_iter().flatten();
                    parts.extend(texts.map(build_text_part));
                }
                (Block::Thinking { thinking }, Role::Assistant) => {
                    self.reasoning.get_or_insert_default().push_str(&thinking)
                }
                (Block::RedactedThinking, Role::Assistant) => {}
                (Block::ToolUse { id, name, input }, Role::Assistant) => {
                    self.tool_calls.push((id, name, input.into()))
                }
                (
                    Block::ToolResult {
                        tool_use_id,
                        content,
                        is_error,
                        status,
                    },
                    Role::User,
                ) => {
                    let path = format!("{path}[{index}].content");
                    let mut parts = read_parts(Role::Tool, &path, content)?;
                    if is_error == Some(true) || status == Some(ToolStatus::Failed) {
                        parts.insert(0, build_text_part(TOOL_ERROR_LABEL.into()));
                    }
                    self.tool_results.push((tool_use_id, parts));
                }
                _ => {
                    return Err(ApiError::reject_unsupported(format!(
                        "`{path}[{index}]` has a `type` that the role \"{}\" does not allow",
                        <&str>::from(role)
                    )));
                }
            }
        }
        self.part_lists.push(parts);
        Ok(())
    }

    /// Each tool result becomes a message of its own, before the user's text.
    fn move_into_turns(self, role: Role, turns: &mut TurnList) {
        if role == Role::Assistant {
            if let Some(reasoning) = &self.reasoning {
                turns.append_reasoning(reasoning);
            }
            // An answer continues an assistant's last message, so a later message may be that answer.
            for parts in self.part_lists {
                turns.append_answer(parts, true);
            }
            for (id, name, arguments) in self.tool_calls {
                turns.append_tool_call(id, name, arguments);
            }
            return;
        }
        let parts = Vec::from_iter(self.part_lists.into_iter().flatten());
        let has_message = !parts.is_empty() || self.tool_results.is_empty();
        for (call_id, parts) in self.tool_results {
            turns.push_tool_result(call_id, None, parts);
        }
        if has_message {
            turns.push_message(role, parts);
        }
    }
}

/// `role` must allow only text and documents.
fn read_parts(role: Role, path: &str, content: Value) -> Result<Vec<Value>, ApiError> {
    let mut message = MessageContent::default();
    message.read_message(role, path, content)?;
    Ok(message.part_lists.pop().unwrap_or_default())
}

/// Returns `None` for a system prompt without text.
fn read_system_prompt(path: &str, content: Value) -> Result<Option<MessageContent>, ApiError> {
    let mut parts = read_parts(Role::System, path, content)?;
    strip_billing_header(&mut parts);
    let has_text = parts.iter().any(|part| part["text"] != "");
    Ok(has_text.then(|| MessageContent {
        part_lists: vec![parts],
        ..MessageContent::default()
    }))
}

pub(in crate::parsing) fn convert_messages(
    system: Value,
    mut messages: Value,
    fields: &mut Fields,
) -> Result<(), ApiError> {
    reject_element_fields("messages", &messages, UNSUPPORTED_ELEMENT_FIELDS)?;
    let messages = messages.as_array_mut().map(std::mem::take);
    let messages = messages.unwrap_or_default();
    let last_user_index = (messages.iter()).rposition(|message| message["role"] == "user");
    let system = read_system_prompt("system", system)?;
    let mut contents = Vec::from_iter(system.map(|content| (Role::System, content)));
    for (index, message) in messages.into_iter().enumerate() {
        let message: SourceMessage = deserialize_value(format_args!("messages[{index}]"), message)?;
        let (role, path) = (message.role, format!("messages[{index}].content"));
        let is_temporary = message.clear_at == Some(ClearAt::NextUserMessage);
        if role == Role::System {
            let is_cleared = is_temporary && last_user_index > Some(index);
            let content = read_system_prompt(&path, message.content)?.filter(|_| !is_cleared);
            contents.extend(content.map(|content| (role, content)));
            continue;
        }
        if is_temporary {
            return Err(ApiError::reject_value(format!(
                "`messages[{index}].clear_at` needs the role \"system\""
            )));
        }
        let previous =
            contents.pop_if(|(last_role, _)| *last_role == role && role != Role::Developer);
        let (_, mut content) = previous.unwrap_or((role, MessageContent::default()));
        content.read_message(role, &path, message.content)?;
        contents.push((role, content));
    }
    let mut turns = TurnList::default();
    for (role, content) in contents {
        content.move_into_turns(role, &mut turns);
    }
    turns.move_into_fields(fields);
    Ok(())
}
