//! Completion requests and their JSON bodies, built from shared pieces without copying.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use kvfleet_protocol::{OutputLimits, ServiceTier};
use serde::Serialize;

/// Token ids as JSON text, each after a comma. A clone shares the text.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct EncodedTokens(Bytes);

fn append_token(text: &mut Vec<u8>, token: u32) {
    text.push(b',');
    text.extend_from_slice(itoa::Buffer::new().format(token).as_bytes());
}

impl EncodedTokens {
    pub fn new(tokens: &[u32]) -> Self {
        let mut text = Vec::with_capacity(tokens.len() * 6);
        for &token in tokens {
            append_token(&mut text, token);
        }
        Self(text.into())
    }
}

/// Tokens that are encoded once, so that any range of them costs nothing to send.
#[derive(Clone, Debug)]
pub struct TokenTable {
    text: Bytes,
    /// The start of each token in `text`, then its end.
    offsets: Vec<usize>,
}

impl TokenTable {
    pub fn new(tokens: &[u32]) -> Self {
        let mut text = Vec::new();
        let mut offsets = vec![0];
        for &token in tokens {
            append_token(&mut text, token);
            offsets.push(text.len());
        }
        Self {
            text: text.into(),
            offsets,
        }
    }

    pub fn get_range(&self, range: Range<usize>) -> EncodedTokens {
        EncodedTokens(
            self.text
                .slice(self.offsets[range.start]..self.offsets[range.end]),
        )
    }
}

#[derive(Clone, Debug)]
pub struct CompletionRequest {
    pub model: String,
    /// Consecutive pieces of the prompt.
    pub prompt: Vec<EncodedTokens>,
    pub limits: OutputLimits,
    /// The time from the request's last byte to its deadline.
    pub timeout: Duration,
    /// Lower is served first within a tenant.
    pub priority: i32,
    /// [`ServiceTier::Flex`] may wait for minutes, so it needs a long `timeout`.
    pub service_tier: ServiceTier,
    pub cache_salt: Option<String>,
    /// Replaces the client's key for this request.
    pub api_key: Option<String>,
    /// How often the caller has sent this request before, for `x-stainless-retry-count`.
    pub retry_count: Option<u32>,
}

#[derive(Serialize)]
struct BodyFields<'a> {
    model: &'a str,
    #[serde(flatten)]
    limits: OutputLimits,
    priority: i32,
    #[serde(skip_serializing_if = "ServiceTier::is_default")]
    service_tier: ServiceTier,
    #[serde(skip_serializing_if = "Option::is_none")]
    cache_salt: Option<&'a str>,
    /// An engine's penalties distinguish the answer from the prompt.
    #[serde(skip_serializing_if = "Option::is_none")]
    continued_tokens: Option<NonZeroUsize>,
}

impl CompletionRequest {
    /// Returns a request with the gateway's default timeout.
    pub fn new(model: &str, prompt: &[u32], max_tokens: u32) -> Self {
        Self {
            model: model.to_owned(),
            prompt: vec![EncodedTokens::new(prompt)],
            limits: OutputLimits {
                max_tokens,
                min_tokens: 0,
                ignore_eos: false,
            },
            timeout: super::get_default_timeout(max_tokens),
            priority: 0,
            service_tier: ServiceTier::Default,
            cache_salt: None,
            api_key: None,
            retry_count: None,
        }
    }

    /// Returns the pieces of a body that continues the answer after `received_tokens`.
    pub(super) fn encode_body(&self, received_tokens: &[u32], limits: OutputLimits) -> Vec<Bytes> {
        let cache_salt = self.cache_salt.as_deref();
        let fields = BodyFields {
            model: &self.model,
            limits,
            priority: self.priority,
            service_tier: self.service_tier,
            cache_salt,
            continued_tokens: NonZeroUsize::new(received_tokens.len()),
        };
        let mut head = serde_json::to_vec(&fields).expect("the fields are plain data");
        // Reopens the object.
        head.pop();
        head.extend_from_slice(br#","stream":true,"stream_options":{"include_usage":true}"#);
        head.extend_from_slice(br#","return_token_ids":true,"prompt":["#);
        let mut pieces = vec![Bytes::from(head)];
        let received = EncodedTokens::new(received_tokens);
        for EncodedTokens(text) in self
            .prompt
            .iter()
            .chain([&received])
            .filter(|piece| !piece.0.is_empty())
        {
            // The first token has no comma before it.
            pieces.push(text.slice(usize::from(pieces.len() == 1)..));
        }
        pieces.push(Bytes::from_static(b"]}"));
        pieces
    }
}
