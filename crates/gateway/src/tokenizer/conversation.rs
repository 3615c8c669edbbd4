//! The input of a chat template.

use serde_json::{Map, Value};

/// Has a string `role` and an array of text parts as `content`. Keys keep their order.
pub(crate) type Message = Map<String, Value>;

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Conversation {
    /// At least one.
    pub messages: Vec<Message>,
    /// The template's other variables. `tools` and `documents` are always there, if only as null.
    pub variables: Map<String, Value>,
    pub continues_final_message: bool,
    pub merge_policy: MergePolicy,
    /// The last part that may be cached, if the request caches only up to its breakpoints.
    pub cache_breakpoint: Option<PartIndex>,
}

/// When to merge all system messages into one at the start, and consecutive messages with one role.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum MergePolicy {
    Never,
    /// If the template raises an error for the messages as they are.
    OnRejection,
    Always,
}

/// The index of a message, and that of a part in its `content`.
pub(crate) type PartIndex = (usize, usize);
