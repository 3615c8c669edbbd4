//! The id of a stored response.

use std::fmt;

/// Carries what admission needs to know of a conversation, so that it never waits for the store. The
/// whole id names the response's objects, so an id with a changed field finds none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ResponseId {
    /// Random, and inherited by every follow-up.
    pub(super) conversation: u64,
    /// Random.
    pub(super) secret: u128,
    /// In seconds since the Unix epoch.
    pub(super) expires_at: u64,
    /// The length of its prompt.
    pub prompt_tokens: u32,
    /// About the size of its objects and of its ancestors' turns.
    pub byte_count: u32,
}

impl ResponseId {
    pub fn parse(text: &str) -> Option<Self> {
        let mut digits = text.strip_prefix("resp_")?;
        let mut take_number = |digit_count| {
            let number;
            (number, digits) = digits.split_at_checked(digit_count)?;
            u128::from_str_radix(number, 16).ok()
        };
        let id = Self {
            conversation: take_number(16)? as u64,
            secret: take_number(32)?,
            expires_at: take_number(10)? as u64,
            prompt_tokens: take_number(8)? as u32,
            byte_count: take_number(8)? as u32,
        };
        (id.to_string() == text).then_some(id)
    }
}

impl fmt::Display for ResponseId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "resp_{:016x}{:032x}{:010x}{:08x}{:08x}",
            self.conversation, self.secret, self.expires_at, self.prompt_tokens, self.byte_count
        )
    }
}
