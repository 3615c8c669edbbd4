//! Divides a choice into reasoning, text and tool calls, which are the output items of the Responses
//! API and the content blocks of the Messages API.

use serde_json::Value;

use super::events::{AnswerEvent, Content};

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
    /// The last item is a tool call without arguments. Its id and name may be incomplete, and a stream
    /// has them only in the start event, so that event waits.
    is_start_pending: bool,
}

impl ItemList {
    /// Gives an answer without any item an empty text.
    pub fn fill_if_empty(&mut self, observe: &mut impl FnMut(&Item, ItemChange<'_>)) {
        if self.items.is_empty() {
            self.start_item(ItemKind::Text, observe);
            self.report_pending_start(observe);
        }
    }

    pub fn append_event(
        &mut self,
        event: &AnswerEvent<'_>,
        observe: &mut impl FnMut(&Item, ItemChange<'_>),
    ) {
        self.append_content(&event.content, observe);
        if event.end.is_some() {
            self.report_pending_start(observe);
        }
    }

    fn append_content(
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
            let kind = ItemKind::ToolCall {
                call_index,
                id: String::new(),
                name: String::new(),
            };
            self.start_item(kind, observe)
        });
        if let ItemKind::ToolCall { id, name, .. } = &mut self.items[index].kind {
            if id.is_empty() {
                id.push_str(get_text(&call["id"]));
            }
            // A delta has the next part of the name, or repeats all of it.
            let name_delta = get_text(&call["function"]["name"]);
            if name != name_delta {
                name.push_str(name_delta);
            }
        }
        self.extend_item(index, get_text(&call["function"]["arguments"]), observe);
    }

    /// Returns the new item's index.
    fn start_item(
        &mut self,
        kind: ItemKind,
        observe: &mut impl FnMut(&Item, ItemChange<'_>),
    ) -> usize {
        self.report_pending_start(observe);
        if let Some(last) = self.items.last() {
            observe(last, ItemChange::Ended);
        }
        let (index, text) = (self.items.len(), String::new());
        self.items.push(Item { index, kind, text });
        self.is_start_pending = true;
        index
    }

    fn report_pending_start(&mut self, observe: &mut impl FnMut(&Item, ItemChange<'_>)) {
        if std::mem::take(&mut self.is_start_pending)
            && let Some(last) = self.items.last()
        {
            observe(last, ItemChange::Started);
        }
    }

    fn extend_item(
        &mut self,
        index: usize,
        text: &str,
        observe: &mut impl FnMut(&Item, ItemChange<'_>),
    ) {
        if !text.is_empty() {
            if index + 1 == self.items.len() {
                self.report_pending_start(observe);
            }
            self.items[index].text.push_str(text);
            observe(&self.items[index], ItemChange::Appended(text));
        }
    }
}

fn get_text(value: &Value) -> &str {
    value.as_str().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_tool_call_starts_with_its_whole_name() {
        let calls = [
            json!({"index": 0, "id": "a"}),
            json!({"index": 0, "function": {"name": "get_"}}),
            json!({"index": 0, "function": {"name": "time"}}),
            json!({"index": 0, "function": {"name": "get_time", "arguments": "{}"}}),
            json!({"index": 1, "id": "b", "function": {"name": "stop"}}),
        ];
        let (mut items, mut started_calls) = (ItemList::default(), Vec::new());
        let mut observe = |item: &Item, change: ItemChange<'_>| {
            if let (ItemKind::ToolCall { id, name, .. }, ItemChange::Started) = (&item.kind, change)
            {
                started_calls.push(format!("{id} {name}"));
            }
        };
        for call in calls {
            let fields = [("delta".to_owned(), json!({"tool_calls": [call]}))];
            items.append_content(&Content::Fields(fields.into_iter().collect()), &mut observe);
        }
        items.report_pending_start(&mut observe);
        assert_eq!(started_calls, ["a get_time", "b stop"]);
    }
}
