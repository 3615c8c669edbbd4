//! Finds the roles of which a template prints only the first part, as many do with
//! `messages[0]['content'][0]['text']`.

use serde_json::{Map, Value, json};

use super::ChatTemplate;
use crate::clock::LocalTime;
use crate::tokenizer::control_tokens::ControlTokens;
use crate::tokenizer::{Conversation, MergePolicy, Message};

/// Templates treat the first user's message differently from later ones.
const PROBE_ROLES: [&str; 4] = ["system", "user", "assistant", "user"];

/// Renders one conversation with two parts in each message. A template that rejects it is rendered
/// again without the system message.
pub(super) fn find_truncated_roles(
    template: &ChatTemplate,
    has_tools: bool,
    control_tokens: &ControlTokens,
) -> Vec<&'static str> {
    let format_text = |index: usize, part_index: usize| format!("Message{index}Part{part_index}");
    let function = json!({
        "name": "find",
        "description": "Finds a text.",
        "parameters": {"type": "object", "properties": {}},
    });
    let tools = has_tools.then(|| json!([{"type": "function", "function": function}]));
    let render = |first_index: usize| {
        let messages = PROBE_ROLES.iter().enumerate().skip(first_index);
        let messages = messages.map(|(index, &role)| {
            let parts =
                [0, 1].map(|part| json!({"type": "text", "text": format_text(index, part)}));
            Message::from_iter([
                ("role".into(), role.into()),
                ("content".into(), parts.into()),
            ])
        });
        let conversation = Conversation {
            messages: messages.collect(),
            variables: Map::from_iter([
                ("tools".into(), tools.clone().into()),
                ("documents".into(), Value::Null),
            ]),
            continues_final_message: false,
            merge_policy: MergePolicy::Never,
            cache_breakpoint: None,
        };
        let time = LocalTime::from_unix_milliseconds(0);
        let mut context = (template.build_context(conversation, time, control_tokens)).ok()?;
        template.render(&mut context, control_tokens).ok()?
    };
    let Some(chat) = render(0).or_else(|| render(1)) else {
        return Vec::new();
    };
    let is_printed = |index, part_index| chat.text.contains(&format_text(index, part_index));
    (PROBE_ROLES.into_iter().enumerate())
        .filter(|&(index, _)| is_printed(index, 0) && !is_printed(index, 1))
        .map(|(_, role)| role)
        .collect()
}
