//! Completion client and pool client.

mod completion;

pub use completion::*;
