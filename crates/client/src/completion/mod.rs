//! The completion client.

mod resume;

pub use resume::{CompletionError, CompletionState, GatewayAttempt, get_default_timeout};
