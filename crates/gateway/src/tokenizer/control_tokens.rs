//! Keeps a client's text from becoming control tokens in a chat.
//!
//! Before rendering, each control token in the client's strings is put between two markers. The
//! encoder tokenizes what is between them as ordinary text, and drops the markers.

use regex::Regex;
use serde_json::Value;

use crate::tokenizer::Message;

/// The start and the end of a marked token. Unicode reserves them for a program's internal use.
/// Where a client's text has one, it is marked like a token.
pub(super) const MARKERS: [char; 2] = ['\u{FDD0}', '\u{FDD1}'];
/// Exists only during rendering. See `chat/token_boundaries.rs`.
pub(super) const BOUNDARY_MARKER: char = '\u{FDD2}';

/// The most control tokens in the strings of one chat. Markers can triple the size of a text, which
/// is allocated before its length can be checked.
pub(super) const MAX_MARKED_COUNT: usize = 1 << 20;

pub(super) fn is_marker(character: char) -> bool {
    MARKERS.contains(&character) || character == BOUNDARY_MARKER
}

/// A piece of a rendered chat.
#[derive(Debug, PartialEq)]
pub(super) enum TextSegment<'a> {
    /// Its control tokens come from the template.
    Unmarked(&'a str),
    /// One control token from the client.
    Marked(&'a str),
}

#[derive(Clone)]
pub(super) struct ControlTokens {
    /// The special tokens, and the other added tokens that a template writes, such as `<tool_call>`.
    all_tokens: Regex,
    special_tokens: Regex,
    /// A marked token in its one group, or a lone marker.
    marked_token: Regex,
    /// The texts of `all_tokens`, without the markers.
    sorted_tokens: Vec<String>,
    pub max_token_bytes: usize,
    is_first_byte: [bool; 256],
}

impl ControlTokens {
    pub fn new(
        special_tokens: &[String],
        template_tokens: &[String],
    ) -> Result<Self, regex::Error> {
        let [start, end] = MARKERS;
        let join_alternatives = |mut tokens: Vec<String>| {
            tokens.extend(MARKERS.map(String::from));
            tokens.push(BOUNDARY_MARKER.into());
            // The first alternative wins, and one token may start another.
            tokens.sort_by_key(|token| std::cmp::Reverse(token.len()));
            let patterns: Vec<_> = tokens.iter().map(|token| regex::escape(token)).collect();
            patterns.join("|")
        };
        let mut sorted_tokens = [special_tokens, template_tokens].concat();
        sorted_tokens.sort();
        let all_tokens = join_alternatives(sorted_tokens.clone());
        let mut is_first_byte = [false; 256];
        for byte in sorted_tokens
            .iter()
            .filter_map(|token| token.bytes().next())
        {
            is_first_byte[usize::from(byte)] = true;
        }
        Ok(Self {
            max_token_bytes: sorted_tokens.iter().map(String::len).max().unwrap_or(0),
            sorted_tokens,
            is_first_byte,
            marked_token: Regex::new(&format!("{start}({all_tokens}){end}|[{start}{end}]"))?,
            all_tokens: Regex::new(&all_tokens)?,
            special_tokens: Regex::new(&join_alternatives(special_tokens.to_vec()))?,
        })
    }

    /// An answer shows the tokens that are not special as text, so in an assistant's message that
    /// text is tokens again.
    pub fn mark_message(&self, message: &mut Message, marked_count: &mut usize) {
        let pattern = match message["role"] == "assistant" {
            true => &self.special_tokens,
            false => &self.all_tokens,
        };
        message
            .values_mut()
            .for_each(|value| mark_strings(value, pattern, marked_count));
        if let Value::Array(parts) = &mut message["content"] {
            separate_parts(parts, pattern);
        }
    }

    pub fn mark_value(&self, value: &mut Value, marked_count: &mut usize) {
        mark_strings(value, &self.all_tokens, marked_count);
    }

    /// Returns the suffixes of `text` that are the start of a longer token.
    pub fn find_token_starts<'a>(&self, text: &'a str) -> impl Iterator<Item = &'a str> {
        (text.len().saturating_sub(self.max_token_bytes)..text.len())
            .filter(|&index| self.is_first_byte[usize::from(text.as_bytes()[index])])
            .map(|index| &text[index..])
            .filter(|&suffix| self.find_tokens(suffix).any(|token| token != suffix))
    }

    pub fn is_token_prefix(&self, text: &str) -> bool {
        self.find_tokens(text).next().is_some()
    }

    fn find_tokens(&self, prefix: &str) -> impl Iterator<Item = &String> {
        let index = (self.sorted_tokens).partition_point(|token| token.as_str() < prefix);
        (self.sorted_tokens[index..].iter()).take_while(move |token| token.starts_with(prefix))
    }

    /// Returns the longest token with which `text` starts.
    pub fn find_leading_token<'a>(&self, text: &'a str) -> Option<&'a str> {
        let token = self.all_tokens.find(text)?;
        (token.start() == 0).then_some(token.as_str())
    }

    /// Returns the pieces of `text`, of which the first is unmarked. A template's string methods can
    /// leave a lone marker, which still ends a piece.
    pub fn split_pieces<'a>(&self, text: &'a str) -> Vec<TextSegment<'a>> {
        let (mut pieces, mut start) = (Vec::new(), 0);
        for captures in self.marked_token.captures_iter(text) {
            let range = captures.get_match().range();
            pieces.push(TextSegment::Unmarked(&text[start..range.start]));
            pieces.extend(
                captures
                    .get(1)
                    .map(|token| TextSegment::Marked(token.as_str())),
            );
            start = range.end;
        }
        pieces.push(TextSegment::Unmarked(&text[start..]));
        pieces
    }
}

/// Marks nothing once `marked_count` exceeds `MAX_MARKED_COUNT`. The chat must then be rejected.
fn mark_text(text: &mut String, pattern: &Regex, marked_count: &mut usize) {
    let token_count = pattern
        .find_iter(text)
        .take(MAX_MARKED_COUNT + 1 - *marked_count)
        .count();
    *marked_count += token_count;
    if token_count > 0 && *marked_count <= MAX_MARKED_COUNT {
        let [start, end] = MARKERS;
        *text = pattern
            .replace_all(text, format!("{start}${{0}}{end}"))
            .into_owned();
    }
}

fn mark_strings(value: &mut Value, pattern: &Regex, marked_count: &mut usize) {
    match value {
        Value::String(text) => mark_text(text, pattern, marked_count),
        Value::Array(values) => values
            .iter_mut()
            .for_each(|value| mark_strings(value, pattern, marked_count)),
        Value::Object(map) => {
            let entries = std::mem::take(map).into_iter().map(|(mut key, mut value)| {
                mark_text(&mut key, pattern, marked_count);
                mark_strings(&mut value, pattern, marked_count);
                (key, value)
            });
            *map = entries.collect();
        }
        _ => {}
    }
}

/// A template may trim and concatenate `parts`. If that forms a token, a lone marker ends each part.
fn separate_parts(parts: &mut [Value], pattern: &Regex) {
    if parts.len() < 2 {
        return;
    }
    let texts = || {
        parts
            .iter()
            .filter_map(|part| Some(part["text"].as_str()?.trim()))
    };
    let count_tokens = |text: &str| pattern.find_iter(text).count();
    if count_tokens(&texts().collect::<String>()) > texts().map(count_tokens).sum() {
        for part in parts {
            if let Value::String(text) = &mut part["text"] {
                text.push(MARKERS[1]);
            }
        }
    }
}
