//! Changes the roles and the order of messages for a template that cannot render them as they are.

use serde_json::{Value, json};

use crate::tokenizer::{Conversation, Message};

/// Returns the texts of `content`, one on each line. `content` may be a string already.
pub(super) fn join_parts(content: Value, keeps_empty_texts: bool) -> String {
    let mut parts = match content {
        Value::String(text) => return text,
        Value::Array(parts) => parts,
        _ => Vec::new(),
    };
    let texts = parts
        .iter_mut()
        .filter_map(|part| match part["text"].take() {
            Value::String(text) if keeps_empty_texts || !text.is_empty() => Some(text),
            _ => None,
        });
    texts
        .reduce(|joined, text| joined + "\n" + &text)
        .unwrap_or_default()
}

fn build_content(text: String, has_parts: bool) -> Value {
    match has_parts {
        true => json!([{"type": "text", "text": text}]),
        false => text.into(),
    }
}

/// Leaves one part in each message that has one of `roles` and several parts.
pub(super) fn merge_parts(messages: &mut [Message], roles: &[&str]) {
    for message in messages {
        let has_several_parts =
            (message["content"].as_array()).is_some_and(|parts| parts.len() > 1);
        if has_several_parts && roles.iter().any(|&role| message["role"] == role) {
            message["content"] = build_content(join_parts(message["content"].take(), false), true);
        }
    }
}

/// Turns developer messages into system messages. Like vLLM, it then merges all system messages, even
/// for a template that allows several.
pub(super) fn convert_developer_messages(messages: &mut Vec<Message>) {
    if messages
        .iter()
        .any(|message| message["role"] == "developer")
    {
        rename_developer_messages(messages);
        merge_system_messages(messages, false);
    }
}

/// Like [`convert_developer_messages`], but merges only the messages before the first turn. A later one
/// keeps its position, so that the turns before it stay cached.
pub(super) fn convert_developer_messages_in_place(messages: &mut Vec<Message>) {
    let leading_count = messages
        .iter()
        .take_while(|message| is_instruction(message))
        .count();
    let mut later_messages = messages.split_off(leading_count);
    convert_developer_messages(messages);
    rename_developer_messages(&mut later_messages);
    messages.append(&mut later_messages);
}

fn rename_developer_messages(messages: &mut [Message]) {
    for message in messages {
        if message["role"] == "developer" {
            message["role"] = "system".into();
            message.shift_remove("tools");
        }
    }
}

/// Merges the system and developer messages at the start, unless the answer continues one of them.
pub(super) fn merge_instructions(
    messages: &mut Vec<Message>,
    has_parts: bool,
    continues_final_message: bool,
) {
    if messages[1..].iter().any(is_instruction)
        && !(continues_final_message && messages.last().is_some_and(is_instruction))
    {
        rename_developer_messages(messages);
        merge_system_messages(messages, has_parts);
    }
}

/// Moves the leading system messages to the start of the last user's message, where Mistral's templates print
/// them if that message is the final one. Without a user's message, they become one.
pub(super) fn move_system_text_to_user(
    messages: &mut Vec<Message>,
    has_parts: bool,
    continues_final_message: bool,
) {
    let leading_count = messages
        .iter()
        .take_while(|message| is_system(message))
        .count();
    if leading_count == 0 || (continues_final_message && leading_count == messages.len()) {
        return;
    }
    let texts: Vec<_> = (messages.drain(..leading_count))
        .map(|mut message| join_parts(message["content"].take(), true))
        .collect();
    let text = texts.join("\n\n");
    match (messages.iter_mut().rfind(|message| is_user(message))).map(|user| &mut user["content"]) {
        Some(Value::Array(parts)) => {
            parts.insert(0, json!({"type": "text", "text": text + "\n\n"}))
        }
        Some(content) => *content = (text + "\n\n" + &join_parts(content.take(), true)).into(),
        None => {
            let fields = [
                ("role".into(), "user".into()),
                ("content".into(), build_content(text, has_parts)),
            ];
            messages.insert(0, Message::from_iter(fields));
        }
    }
}

pub(super) fn is_user(message: &Message) -> bool {
    message["role"] == "user"
}

fn is_instruction(message: &Message) -> bool {
    is_system(message) || message["role"] == "developer"
}

fn is_system(message: &Message) -> bool {
    message["role"] == "system"
}

/// Leaves at most one system message, at the start.
fn merge_system_messages(messages: &mut Vec<Message>, has_parts: bool) {
    if !messages[1..].iter().any(is_system) {
        return;
    }
    let texts: Vec<_> = (messages.extract_if(.., |message| is_system(message)))
        .map(|mut message| join_parts(message["content"].take(), true))
        .filter(|text| !text.is_empty())
        .collect();
    let fields = [
        ("role".into(), "system".into()),
        (
            "content".into(),
            build_content(texts.join("\n\n"), has_parts),
        ),
    ];
    messages.insert(0, Message::from_iter(fields));
}

/// Merging must not move a text before a tool call.
fn can_merge(earlier: &Message, later: &Message) -> bool {
    earlier["role"] == later["role"]
        && earlier["role"] != "tool"
        && !earlier.contains_key("tool_calls")
}

/// Returns whether `later` is an assistant's reply to a user or a tool without text, reasoning or tool calls.
fn is_empty_answer(earlier: &Message, later: &Message) -> bool {
    (earlier["role"] == "user" || earlier["role"] == "tool")
        && later["role"] == "assistant"
        && !(["tool_calls", "reasoning", "reasoning_content"].iter())
            .any(|&key| later.contains_key(key))
        && match &later["content"] {
            Value::Array(parts) => parts.iter().all(|part| part["text"] == ""),
            content => content == "",
        }
}

/// Returns whether [`merge_messages`] would change the messages, and keep a continued one last.
pub(super) fn has_mergeable_messages(conversation: &Conversation) -> bool {
    let messages = &conversation.messages;
    !(conversation.continues_final_message && messages.last().is_some_and(is_instruction))
        && (messages.windows(2)).any(|pair| {
            is_instruction(&pair[1])
                || can_merge(&pair[0], &pair[1])
                || is_empty_answer(&pair[0], &pair[1])
        })
}

/// Gives `messages` the strictest order that templates require: one system message at the start, no empty
/// answer, and no role twice in a row. Every `content` must be an array of parts, or else every one a string.
pub(super) fn merge_messages(
    messages: &mut Vec<Message>,
    has_parts: bool,
    continues_final_message: bool,
) {
    merge_instructions(messages, has_parts, continues_final_message);
    let continued_message = messages.pop_if(|_| continues_final_message);
    messages.dedup_by(|later, earlier| is_empty_answer(earlier, later));
    messages.extend(continued_message);
    messages.dedup_by(|later, earlier| {
        if !can_merge(earlier, later) {
            return false;
        }
        match (&mut earlier["content"], later["content"].take()) {
            (Value::Array(parts), Value::Array(later_parts)) => parts.extend(later_parts),
            (Value::String(text), Value::String(later_text)) => {
                if !text.is_empty() && !later_text.is_empty() {
                    text.push('\n');
                }
                text.push_str(&later_text);
            }
            _ => unreachable!("messages with one role have one form of content"),
        }
        for key in ["reasoning", "reasoning_content"] {
            if let Some(Value::String(reasoning)) = later.shift_remove(key) {
                let start = earlier.get(key).and_then(Value::as_str).unwrap_or_default();
                earlier.insert(key.into(), (start.to_owned() + &reasoning).into());
            }
        }
        earlier.extend(later.shift_remove_entry("tool_calls"));
        true
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merging_omits_an_empty_answer_to_a_tool_result() {
        let turns = [("tool", "7"), ("assistant", ""), ("user", "Why?")];
        let mut messages = Vec::from_iter(turns.map(|(role, content)| {
            Message::from_iter([
                ("role".into(), role.into()),
                ("content".into(), content.into()),
            ])
        }));
        merge_messages(&mut messages, false, false);
        let roles = Vec::from_iter(messages.iter().map(|message| &message["role"]));
        assert_eq!(roles, ["tool", "user"]);
    }
}
