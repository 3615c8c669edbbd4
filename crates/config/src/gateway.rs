//! The `[gateway]` section: the HTTP API and the tokenizer.

use std::time::Duration;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

use crate::require;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GatewayConfig {
    /// A Hugging Face tokenizer and its chat template: a `tokenizer.json` file, a directory that
    /// holds one, or a model name on the Hub. Without it, gateways use the built-in GPT-2
    /// vocabulary.
    pub tokenizer: Option<String>,
    /// Memory for the token ids of recently tokenized text, which a follow-up reuses. 0 disables
    /// the cache. Each 8 MiB of it also allow a tenant's word cache of 1 to 3 MB, up to 16 of them.
    #[serde(serialize_with = "kvfleet_model::serialize_exact_size")]
    pub tokenizer_cache_size: ByteSize,
    /// The largest request body. A larger one gets status 413.
    #[serde(serialize_with = "kvfleet_model::serialize_exact_size")]
    pub max_body_size: ByteSize,
    /// Memory for all request bodies that one gateway holds at a time. Beyond it, requests get
    /// status 429. Admitted flex requests can take twice as much besides.
    #[serde(serialize_with = "kvfleet_model::serialize_exact_size")]
    pub body_memory_limit: ByteSize,
    /// The most client connections of one gateway, and the most requests in progress on them.
    /// Further requests get status 429.
    pub max_connections: usize,
    /// Threads that serve client connections. 0 means one for each core, up to 8. Where gateways
    /// share cores with other processes, fewer threads take less CPU time.
    pub http_threads: usize,
    /// The longest pause while a client sends a request or reads a response.
    #[serde(with = "kvfleet_model::duration")]
    pub client_timeout: Duration,
    /// How long a gateway still accepts requests after SIGTERM while `/health` answers 503. Set
    /// it above the time that the load balancer needs to notice.
    #[serde(with = "kvfleet_model::duration")]
    pub drain_delay: Duration,
    /// Where all gateways keep the responses of `/v1/responses`: `s3://BUCKET/PREFIX` or a directory.
    /// `kvfleet up` uses `responses` in its state directory. Without it, none is stored.
    pub response_store: Option<String>,
    /// How long a stored response can be read or continued after its outcome. With 0, no new one is stored.
    #[serde(with = "kvfleet_model::duration")]
    pub response_retention: Duration,
    /// The directory for [usage records](tenants.md#usage-records), or `-` for standard output. Without it, none is written.
    pub usage_log: Option<String>,
    /// The URL of a collector of [traces](observability.md#traces) over OTLP/HTTP, such as `http://collector:4318`.
    pub trace_endpoint: Option<String>,
    /// The share of the requests without a `traceparent` that is traced.
    pub trace_sample_ratio: f64,
}

impl Default for GatewayConfig {
    fn default() -> Self {
        Self {
            tokenizer: None,
            tokenizer_cache_size: ByteSize::mib(128),
            max_body_size: ByteSize::mib(32),
            body_memory_limit: ByteSize::mib(256),
            max_connections: 16_384,
            http_threads: 0,
            client_timeout: Duration::from_secs(10),
            drain_delay: Duration::from_secs(1),
            response_store: None,
            response_retention: Duration::from_hours(30 * 24),
            usage_log: None,
            trace_endpoint: None,
            trace_sample_ratio: 0.01,
        }
    }
}

/// A mistyped URL, such as `s3:/BUCKET`, would give each gateway a local directory of its own.
fn is_directory_path(location: &str) -> bool {
    let lowercase = location.trim_start().to_ascii_lowercase();
    let has_scheme = (lowercase.split_once('/')).is_some_and(|(first, _)| first.ends_with(':'))
        || ["s3:", "s3//"]
            .iter()
            .any(|prefix| lowercase.starts_with(prefix));
    !location.is_empty() && !location.contains("://") && !has_scheme
}

impl GatewayConfig {
    pub fn get_response_store(&self) -> Option<&str> {
        self.response_store
            .as_deref()
            .filter(|_| !self.response_retention.is_zero())
    }

    pub(crate) fn validate(&self) -> Result<(), String> {
        if let Some(location) = &self.response_store {
            let is_valid = match location.split_once("://") {
                Some((scheme, path)) => {
                    scheme == "s3" && !path.is_empty() && !path.starts_with('/')
                }
                None => is_directory_path(location),
            };
            require(
                is_valid,
                "gateway.response_store",
                location,
                "s3://BUCKET/PREFIX or a directory",
            )?;
        }
        if let Some(location) = &self.usage_log {
            require(
                is_directory_path(location),
                "gateway.usage_log",
                location,
                "a directory or `-`",
            )?;
        }
        if let Some(url) = &self.trace_endpoint {
            let is_valid = matches!(url.split_once("://"), Some(("http" | "https", rest)) if !rest.is_empty())
                && !url.ends_with("/v1/traces");
            require(
                is_valid,
                "gateway.trace_endpoint",
                url,
                "an http or https URL without /v1/traces",
            )?;
        }
        require(
            (0.0..=1.0).contains(&self.trace_sample_ratio),
            "gateway.trace_sample_ratio",
            self.trace_sample_ratio,
            "from 0 to 1",
        )?;
        require(
            self.response_retention <= Duration::from_hours(3650 * 24),
            "gateway.response_retention",
            self.response_retention,
            "at most 3,650 days",
        )?;
        require(
            self.tokenizer.as_deref() != Some(""),
            "gateway.tokenizer",
            "",
            "a file, a directory or a model name",
        )?;
        require(
            self.max_body_size >= ByteSize::kib(1),
            "gateway.max_body_size",
            self.max_body_size,
            "at least 1 KiB",
        )?;
        require(
            self.body_memory_limit.as_u64() / 2 >= self.max_body_size.as_u64(),
            "gateway.body_memory_limit",
            self.body_memory_limit,
            "at least twice gateway.max_body_size",
        )?;
        require(
            self.http_threads <= 256,
            "gateway.http_threads",
            self.http_threads,
            "at most 256",
        )?;
        require(
            self.max_connections > 0,
            "gateway.max_connections",
            self.max_connections,
            "positive",
        )?;
        require(
            (Duration::from_millis(100)..=Duration::from_secs(3600)).contains(&self.client_timeout),
            "gateway.client_timeout",
            self.client_timeout,
            "from 100 ms to 1 h",
        )?;
        require(
            self.drain_delay <= Duration::from_secs(3600),
            "gateway.drain_delay",
            self.drain_delay,
            "at most 1 h",
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mistyped_url_is_not_a_directory() {
        let validate_location = |location: &str| {
            let mut configs = [GatewayConfig::default(), GatewayConfig::default()];
            configs[0].response_store = Some(location.into());
            configs[1].usage_log = Some(location.into());
            configs.map(|config| config.validate().is_ok())
        };
        for location in [
            "s3:/b/p", "S3:b", "s3//b", "s3:///p", "gs:/b", "file:/p", "",
        ] {
            assert_eq!(validate_location(location), [false, false], "{location}");
        }
        for location in ["s3", "s3/b", "./s3:/b/p", "/a:/b", "run-10:30/p"] {
            assert_eq!(validate_location(location), [true, true], "{location}");
        }
        assert_eq!(validate_location("s3://b/p"), [true, false]);
    }
}
