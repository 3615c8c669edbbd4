//! Builds a chat's messages from the elements of a conversation. Every rule about which elements share
//! a message is here, so that the Responses and Messages APIs cannot disagree.

use serde_json::{Value, json};

use crate::parsing::fields::Fields;
use crate::tokenizer::Message;

#[derive(Clone, Copy, PartialEq, serde::Deserialize, strum::IntoStaticStr)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub(super) enum Role {
    System,
    Developer,
    User,
    Assistant,
    #[serde(skip)]
    Tool,
}

/// A chat's message under construction.
struct Turn {
    role: Role,
    /// Each is a result of [`build_text_part`].
    parts: Vec<Value>,
    reasoning: Option<String>,
    tool_calls: Vec<Value>,
    tool_call_id: Option<String>,
    name: Option<String>,
    /// An assistant's next text continues its last part.
    is_unfinished: bool,
}

impl Turn {
    fn new(role: Role, parts: Vec<Value>) -> Self {
        Self {
            role,
            parts,
            reasoning: None,
            tool_calls: Vec::new(),
            tool_call_id: None,
            name: None,
            is_unfinished: false,
        }
    }

    /// Returns whether an answer could continue its text.
    fn is_continuable(&self) -> bool {
        !self.parts.is_empty() && self.tool_calls.is_empty()
    }

    fn into_message(self) -> Message {
        let entries: [(_, Value); _] = [
            ("role", <&str>::from(self.role).into()),
            ("content", self.parts.into()),
            ("reasoning", self.reasoning.into()),
            ("tool_calls", self.tool_calls.into()),
            ("tool_call_id", self.tool_call_id.into()),
            ("name", self.name.into()),
        ];
        Message::from_iter(entries.map(|(key, value)| (key.to_owned(), value)))
    }
}

pub(super) fn build_text_part(text: String) -> Value {
    // `json!` would copy the text.
    Value::from_iter([("type", "text".to_owned()), ("text", text)])
}

#[derive(Default)]
pub(super) struct TurnList(Vec<Turn>);

impl TurnList {
    pub fn push_message(&mut self, role: Role, parts: Vec<Value>) {
        self.0.push(Turn::new(role, parts));
    }

    pub fn push_tool_result(&mut self, call_id: String, name: Option<String>, parts: Vec<Value>) {
        self.0.push(Turn {
            tool_call_id: Some(call_id),
            name,
            ..Turn::new(Role::Tool, parts)
        });
    }

    /// Returns the last turn if it is the assistant's and `can_join` accepts it, and else a new one.
    fn select_assistant_turn(&mut self, can_join: fn(&Turn) -> bool) -> &mut Turn {
        if !(self.0.last()).is_some_and(|turn| turn.role == Role::Assistant && can_join(turn)) {
            self.push_message(Role::Assistant, Vec::new());
        }
        self.0.last_mut().expect("the list has a turn")
    }

    /// A template prints a turn's reasoning before its text, so reasoning after text starts another
    /// turn. Only their results may follow tool calls, so it stays in a turn that has any.
    pub fn append_reasoning(&mut self, text: &str) {
        let turn = self.select_assistant_turn(|turn| !turn.is_continuable());
        turn.reasoning.get_or_insert_default().push_str(text);
    }

    pub fn append_answer(&mut self, mut parts: Vec<Value>, is_unfinished: bool) {
        let turn = self.select_assistant_turn(|turn| turn.is_unfinished || !turn.is_continuable());
        // A template may separate parts, so a continuation joins the text that it continues. That
        // text loses its cache breakpoint, which would otherwise cover the continuation.
        if turn.is_continuable()
            && let Some(Value::String(continuation)) =
                parts.first_mut().map(|part| &mut part["text"])
            && let Some(Value::String(start)) = turn.parts.pop().map(|mut part| part["text"].take())
        {
            *continuation = start + continuation;
        }
        turn.parts.extend(parts);
        turn.is_unfinished = is_unfinished;
    }

    pub fn append_tool_call(&mut self, id: String, name: String, arguments: Value) {
        let function = Value::from_iter([("name", name.into()), ("arguments", arguments)]);
        let mut call = json!({"id": id, "type": "function"});
        call["function"] = function;
        self.select_assistant_turn(|_| true).tool_calls.push(call);
    }

    /// Sets `fields.messages`. The answer continues an unfinished last turn, unless the request says
    /// otherwise.
    pub fn move_into_fields(mut self, fields: &mut Fields) {
        let last_turn = (self.0).pop_if(|turn| turn.is_unfinished && turn.tool_calls.is_empty());
        if let Some(mut turn) = last_turn {
            let is_empty =
                turn.reasoning.is_none() && turn.parts.iter().all(|part| part["text"] == "");
            // Continuing an empty turn is answering, for which a template has its generation prompt.
            if !is_empty || fields.continue_final_message.is_some() {
                if *fields.continue_final_message.get_or_insert(true) && turn.parts.is_empty() {
                    turn.parts.push(build_text_part(String::new()));
                }
                self.0.push(turn);
            }
        }
        fields.messages = Some(self.0.into_iter().map(Turn::into_message).collect());
    }
}
