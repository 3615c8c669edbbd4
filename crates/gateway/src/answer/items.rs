//! Divides a choice into reasoning, text and tool calls, which are the output items of the Responses
//! API and the content blocks of the Messages API.

use serde_json::Value;

use super::events::Content;

#[derive(Debug, PartialEq)]
pub(super) enum ItemKind {
    Reasoning,
    Text,
    /// `call_index` is the engine's number of the call.
    ToolCall {
        call_index: u64,
        id: String,
        name: String,
    },
}

#[derive(Debug)]
pub(super) struct Item {
    pub index: usize,
    pub kind: ItemKind,
    /// So far. That of a tool call is the JSON of its arguments.
    pub text: String,
}

pub(super) enum ItemChange<'a> {
    Started,
    Appended(&'a str),
    /// Another item follows. The last one ends with its choice.
    Ended,
}

#[derive(Default)]
pub(super) struct ItemList {
    pub items: Vec<Item>,
}

impl ItemList {
    pub fn append_content(
        &mut self,
        content: &Content<'_>,
        observe: &mut impl FnMut(&Item, ItemChange<'_>),
    ) {
        let fields = match content {
            Content::Text(text) => return self.append_text(ItemKind::Text, text, observe),
            Content::Fields(fields) => fields,
        };
        let Some(message) = fields.get("delta").or(fields.get("message")) else {
            return;
        };
        let calls = (0..).zip(message["tool_calls"].as_array().into_iter().flatten());
        // One delta can end a call, add text and start the next call.
        let (continued_calls, new_calls): (Vec<_>, Vec<_>) = calls
            .map(|(index, call)| (call["index"].as_u64().unwrap_or(index), call))
            .partition(|&(call_index, _)| self.find_call(call_index).is_some());
        for (call_index, call) in continued_calls {
            self.append_call(call_index, call, observe);
        }
        self.append_text(
            ItemKind::Reasoning,
            get_text(&message["reasoning"]),
            observe,
        );
        self.append_text(ItemKind::Text, get_text(&message["content"]), observe);
        for (call_index, call) in new_calls {
            self.append_call(call_index, call, observe);
        }
    }

    pub fn list_tool_calls(&self) -> impl Iterator<Item = &Item> {
        (self.items.iter()).filter(|item| matches!(item.kind, ItemKind::ToolCall { .. }))
    }

    fn find_call(&self, index: u64) -> Option<usize> {
        let is_match = |item: &Item| matches!(item.kind, ItemKind::ToolCall { call_index, .. } if call_index == index);
        self.items.iter().rposition(is_match)
    }

    fn append_text(
        &mut self,
        kind: ItemKind,
        text: &str,
        observe: &mut impl FnMut(&Item, ItemChange<'_>),
    ) {
        let index = match self.items.last() {
            _ if text.is_empty() => return,
            Some(last) if last.kind == kind => last.index,
            _ => self.start_item(kind, observe),
        };
        self.extend_item(index, text, observe);
    }

    fn append_call(
        &mut self,
        call_index: u64,
        call: &Value,
        observe: &mut impl FnMut(&Item, ItemChange<'_>),
    ) {
        let index = self.find_call(call_index).unwrap_or_else(|| {
            let [id, name] =
                [&call["id"], &call["function"]["name"]].map(|value| get_text(value).to_owned());
            self.start_item(
                ItemKind::ToolCall {
                    call_index,
                    id,
                    name,
                },
                observe,
            )
        });
        self.extend_item(index, get_text(&call["function"]["arguments"]), observe);
    }

    /// Returns the new item's index.
    fn start_item(
        &mut self,
        kind: ItemKind,
        observe: &mut impl FnMut(&Item, ItemChange<'_>),
    ) -> usize {
        if let Some(last) = self.items.last() {
            observe(last, ItemChange::Ended);
        }
        let (index, text) = (self.items.len(), String::new());
        self.items.push(Item { index, kind, text });
        observe(&self.items[index], ItemChange::Started);
        index
    }

    fn extend_item(
        &mut self,
        index: usize,
        text: &str,
        observe: &mut impl FnMut(&Item, ItemChange<'_>),
    ) {
        if !text.is_empty() {
            self.items[index].text.push_str(text);
            observe(&self.items[index], ItemChange::Appended(text));
        }
    }
}

fn get_text(value: &Value) -> &str {
    value.as_str().unwrap_or_default()
}
