//! HTTP API, tokenizer and request state machine.

pub mod requests;
