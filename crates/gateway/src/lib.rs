//! HTTP API, tokenizer and request state machine.
