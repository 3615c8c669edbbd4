//! Finds the texts that a template omits without an error. Many print only
//! `messages[0]['content'][0]['text']`, or only one system message.

use serde_json::{Map, Value, json};

use super::ChatTemplate;
use super::roles::is_user;
use crate::clock::LocalTime;
use crate::tokenizer::control_tokens::ControlTokens;
use crate::tokenizer::{Conversation, MergePolicy, Message};

/// The roles of each probe's messages. A template may reject any role, so some probes have few.
const PROBES: [&[&str]; 10] = [
    &["user"],
    &["system"],
    &["system", "user"],
    &["system", "user", "assistant"],
    &["user", "assistant", "user"],
    &["system", "user", "assistant", "user"],
    &["system", "system", "user"],
    &["system", "developer", "user"],
    &["system", "user", "system", "user"],
    &["system", "user", "assistant", "system", "user"],
];

#[derive(Default)]
pub(super) struct Omissions {
    /// The roles of which only the first part is printed.
    pub truncated_roles: Vec<&'static str>,
    /// One of several system messages can be missing.
    omits_system_messages: bool,
    /// A text can be missing if there is a developer message.
    omits_developer_messages: bool,
    /// The system message is missing if there is no user's message.
    needs_user_message: bool,
    /// The system message is missing unless the last message is a user's.
    needs_final_user_message: bool,
    /// The system message is missing even before a single user's message.
    ignores_system_message: bool,
}

impl Omissions {
    /// Returns whether a system or developer message of `messages` could be missing.
    pub fn affects_instructions(&self, messages: &[Message]) -> bool {
        let has_developer = || {
            messages
                .iter()
                .any(|message| message["role"] == "developer")
        };
        self.omits_system_messages || (self.omits_developer_messages && has_developer())
    }

    /// Returns whether the template never prints the system message, or only within a user's message that
    /// `messages` lacks.
    pub fn affects_leading_system_message(&self, messages: &[Message]) -> bool {
        self.ignores_system_message
            || (self.needs_user_message && !messages.iter().any(is_user))
            || (self.needs_final_user_message && !messages.last().is_some_and(is_user))
    }
}

fn format_text(message_index: usize, part_index: usize) -> String {
    format!("Message{message_index}Part{part_index}")
}

/// Gives each message two parts.
fn build_probe(roles: &[&str], has_tools: bool) -> Conversation {
    let function = json!({
        "name": "find",
        "description": "Finds a text.",
        "parameters": {"type": "object", "properties": {}},
    });
    let tools = has_tools.then(|| json!([{"type": "function", "function": function}]));
    let messages = roles.iter().enumerate().map(|(index, &role)| {
        let parts = [0, 1].map(|part| json!({"type": "text", "text": format_text(index, part)}));
        Message::from_iter([
            ("role".into(), role.into()),
            ("content".into(), parts.into()),
        ])
    });
    Conversation {
        messages: messages.collect(),
        variables: Map::from_iter([
            ("tools".into(), tools.into()),
            ("documents".into(), Value::Null),
        ]),
        continues_final_message: false,
        merge_policy: MergePolicy::Never,
        cache_breakpoint: None,
    }
}

pub(super) fn find_omissions(
    template: &ChatTemplate,
    has_tools: bool,
    control_tokens: &ControlTokens,
) -> Omissions {
    let mut omissions = Omissions::default();
    for roles in PROBES {
        let time = LocalTime::from_unix_milliseconds(0);
        let chat = (template.build_context(build_probe(roles, has_tools), time, control_tokens))
            .and_then(|mut context| template.render(&mut context, control_tokens));
        let Ok(Some(chat)) = chat else {
            continue;
        };
        for (index, &role) in roles.iter().enumerate() {
            match [0, 1].map(|part| chat.text.contains(&format_text(index, part))) {
                [true, false] if !omissions.truncated_roles.contains(&role) => {
                    omissions.truncated_roles.push(role)
                }
                [false, _] if role != "user" && roles.contains(&"developer") => {
                    omissions.omits_developer_messages = true
                }
                [false, _] if role == "system" => match roles {
                    [_] => omissions.needs_user_message = true,
                    [_, "user"] => {
                        omissions.omits_system_messages = true;
                        omissions.ignores_system_message = true;
                    }
                    [.., "user"] => omissions.omits_system_messages = true,
                    _ => omissions.needs_final_user_message = true,
                },
                _ => {}
            }
        }
    }
    omissions
}
