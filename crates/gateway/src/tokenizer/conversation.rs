//! The input of a chat template.

use serde_json::{Map, Value};

/// Has a string `role` and an array of text parts as `content`. Keys keep their order.
pub(crate) type Message = Map<String, Value>;

#[derive(Debug, PartialEq)]
pub(crate) struct Conversation {
    /// At least one.
    pub messages: Vec<Message>,
    /// The template's other variables. `tools` and `documents` are always there, if only as null.
    pub variables: Map<String, Value>,
    pub continues_final_message: bool,
    /// The last part that may be cached, if the request caches only up to its breakpoints.
    pub cache_breakpoint: Option<PartIndex>,
}

/// The index of a message, and that of a part in its `content`.
pub(crate) type PartIndex = (usize, usize);
