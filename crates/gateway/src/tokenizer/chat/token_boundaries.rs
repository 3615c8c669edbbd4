//! Keeps a client's text from completing a control token where a template joins two pieces.
//!
//! Every operation that joins text puts `BOUNDARY_MARKER` after a piece that ends with the start of a
//! token. If a token then spans the marker, it counts only if the template can have written all of
//! it, as in `'<|' + role + '|>'`. Otherwise the two sides are tokenized apart.

use std::borrow::Cow;
use std::collections::HashSet;

use minijinja::Value;
use minijinja::value::ValueKind;

use crate::tokenizer::control_tokens::{BOUNDARY_MARKER, ControlTokens, MARKERS};

/// A template may build a token from these without naming them.
const ROLES: [&str; 8] = [
    "assistant",
    "developer",
    "function",
    "ipython",
    "observation",
    "system",
    "tool",
    "user",
];

pub(super) struct TokenBoundaries {
    control_tokens: ControlTokens,
    /// The raw texts and the string constants of the templates, in lower case. None is empty.
    literals: HashSet<String>,
}

impl TokenBoundaries {
    pub fn new(control_tokens: ControlTokens) -> Self {
        Self {
            control_tokens,
            literals: HashSet::new(),
        }
    }

    pub fn add_literal(&mut self, text: &str) {
        (self.literals).extend((!text.is_empty()).then(|| text.to_lowercase()));
    }

    /// Prepares `piece` to be followed by any text.
    pub fn mark_end<'a>(&self, mut piece: Cow<'a, str>) -> Cow<'a, str> {
        if self
            .control_tokens
            .find_token_starts(&piece)
            .next()
            .is_some()
        {
            piece.to_mut().push(BOUNDARY_MARKER);
        }
        piece
    }

    /// `get_variable` returns a variable of the request.
    pub fn join_pieces(
        &self,
        left: &str,
        right: &str,
        get_variable: &dyn Fn(&str) -> Option<Value>,
    ) -> String {
        let next_character = &right[..right.ceil_char_boundary(1)];
        let can_span =
            |start| (self.control_tokens).is_token_prefix(&[start, next_character].concat());
        let text =
            match !right.is_empty() && self.control_tokens.find_token_starts(left).any(can_span) {
                true => format!("{left}{BOUNDARY_MARKER}{right}"),
                false => [left, right].concat(),
            };
        // A template may build a token in order to search for it.
        let max_bytes = self.control_tokens.max_token_bytes * (1 + BOUNDARY_MARKER.len_utf8());
        let is_one_token = text.len() <= max_bytes && text.contains(BOUNDARY_MARKER) && {
            let token = text.replace(BOUNDARY_MARKER, "");
            self.control_tokens.find_leading_token(&token) == Some(&token)
        };
        match is_one_token {
            true => self.resolve_markers(text, get_variable),
            false => text,
        }
    }

    /// Removes each `BOUNDARY_MARKER`, or replaces it with a marker at which the encoder splits.
    pub fn resolve_markers(
        &self,
        text: String,
        get_variable: &dyn Fn(&str) -> Option<Value>,
    ) -> String {
        if !text.contains(BOUNDARY_MARKER) {
            return text;
        }
        let mut verdicts = std::collections::HashMap::new();
        let (mut resolved, mut start) = (String::with_capacity(text.len()), 0);
        for (index, marker) in text.match_indices(BOUNDARY_MARKER) {
            let (before, after) = (&text[..index], &text[index + marker.len()..]);
            // A client's own character of that value is marked as text.
            if before.ends_with(MARKERS[0]) {
                continue;
            }
            resolved += &text[start..index];
            start = index + marker.len();
            let is_forged = self.control_tokens.find_token_starts(before).any(|head| {
                let rest = after
                    .chars()
                    .filter(|&character| character != BOUNDARY_MARKER);
                let mut candidate = head.to_owned();
                candidate.extend(rest.take(self.control_tokens.max_token_bytes));
                let token = self.control_tokens.find_leading_token(&candidate);
                (token.and_then(|token| token.strip_prefix(head)))
                    .filter(|tail| !tail.is_empty())
                    .is_some_and(|tail| {
                        let key = (head.to_lowercase(), tail.to_lowercase());
                        !*verdicts.entry(key).or_insert_with_key(|(head, tail)| {
                            self.is_template_token(head, tail, get_variable)
                        })
                    })
            });
            resolved.extend(is_forged.then_some(MARKERS[1]));
        }
        resolved + &text[start..]
    }

    fn is_template_token(
        &self,
        head: &str,
        tail: &str,
        get_variable: &dyn Fn(&str) -> Option<Value>,
    ) -> bool {
        // A client can give a tool or a parameter a name that the template has as a constant.
        let is_client_name = |name: &str| {
            let mut values = ["messages", "tools", "documents"]
                .into_iter()
                .filter_map(get_variable);
            values.any(|value| has_name(&value, name))
        };
        self.literals.iter().any(|literal| literal.ends_with(head))
            && self.is_template_text(tail, &is_client_name)
    }

    /// Returns whether `text` consists of roles, numbers and literals, and the start of a literal.
    fn is_template_text(&self, text: &str, is_client_name: &dyn Fn(&str) -> bool) -> bool {
        let digit_count = text.bytes().take_while(u8::is_ascii_digit).count();
        let constants = (self.literals.iter().map(String::as_str))
            .chain((digit_count > 0).then_some(&text[..digit_count]))
            .filter(|piece| text.starts_with(piece) && !is_client_name(piece));
        self.literals
            .iter()
            .any(|literal| literal.starts_with(text))
            || (ROLES.into_iter().chain(constants))
                .filter_map(|piece| text.strip_prefix(piece))
                .any(|rest| self.is_template_text(rest, is_client_name))
    }
}

/// Returns whether `name` is a key within `value`, or the value of a key `name`.
fn has_name(value: &Value, name: &str) -> bool {
    let is_name = |value: &Value| {
        value
            .as_str()
            .is_some_and(|text| text.eq_ignore_ascii_case(name))
    };
    let mut items = value
        .as_object()
        .and_then(|object| object.try_iter())
        .into_iter()
        .flatten();
    match value.kind() {
        ValueKind::Map => items.any(|key| {
            let item = value.get_item(&key).unwrap_or_default();
            is_name(&key)
                || (key.as_str() == Some("name") && is_name(&item))
                || has_name(&item, name)
        }),
        _ => items.any(|item| has_name(&item, name)),
    }
}
