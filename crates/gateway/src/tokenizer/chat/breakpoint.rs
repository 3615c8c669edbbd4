//! Locates a cache breakpoint in a rendered chat. A template may trim, drop or move any text, so the
//! chat is rendered a second time with tags, and the two texts are compared.

use serde_json::Value;

use crate::tokenizer::{Message, PartIndex};

/// Unicode reserves both tags for a program's internal use, so no template writes them.
const BREAKPOINT_TAG: char = '\u{FDD3}';
const LATER_PART_TAG: char = '\u{FDD4}';

/// Tags the end of the part at `breakpoint`, and the start of each later part.
pub(super) fn tag_messages(mut messages: Vec<Message>, breakpoint: PartIndex) -> Vec<Message> {
    for (message_index, message) in messages.iter_mut().enumerate() {
        let parts = message["content"].as_array_mut().into_iter().flatten();
        for (part_index, part) in parts.enumerate() {
            match &mut part["text"] {
                Value::String(text) if (message_index, part_index) == breakpoint => {
                    text.push(BREAKPOINT_TAG)
                }
                Value::String(text) if (message_index, part_index) > breakpoint => {
                    text.insert(0, LATER_PART_TAG)
                }
                _ => {}
            }
        }
    }
    messages
}

/// Returns the length of `text` before the first tag, or 0 if the template has dropped the breakpoint.
pub(super) fn count_bytes_before_tag(text: &str, tagged_text: &str) -> usize {
    if tagged_text.matches(BREAKPOINT_TAG).count() <= text.matches(BREAKPOINT_TAG).count() {
        return 0;
    }
    let pairs = text.bytes().zip(tagged_text.bytes());
    text.floor_char_boundary(pairs.take_while(|(left, right)| left == right).count())
}
