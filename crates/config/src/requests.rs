//! The `[requests]` section: latency targets, admission and failover.

use std::time::Duration;

use kvfleet_protocol::ServiceTier;
use serde::{Deserialize, Serialize};

use crate::require;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RequestsConfig {
    /// The time-to-first-token target.
    #[serde(with = "kvfleet_model::duration")]
    pub first_token_target: Duration,
    /// The target for the mean time between tokens.
    #[serde(with = "kvfleet_model::duration")]
    pub token_interval_target: Duration,
    /// The deadline of a request without `x-request-timeout-ms` is this, plus `timeout_per_token`
    /// for each of its `max_tokens`.
    #[serde(with = "kvfleet_model::duration")]
    pub base_timeout: Duration,
    /// See `base_timeout`.
    #[serde(with = "kvfleet_model::duration")]
    pub timeout_per_token: Duration,
    /// The least such deadline with `service_tier: "flex"`.
    #[serde(with = "kvfleet_model::duration")]
    pub flex_timeout: Duration,
    /// The silence after which a gateway moves a worker's requests.
    #[serde(with = "kvfleet_model::duration")]
    pub worker_timeout: Duration,
    /// The playout buffer: a gateway holds back as many tokens of a stream as last this
    /// long at `token_interval_target`, and sends them while the worker stalls or is replaced. The
    /// last token is never delayed, and the first only just after a pause of the gateway.
    /// Zero, here or in `worker.stream_interval`, turns it off.
    #[serde(with = "kvfleet_model::duration")]
    pub stream_reserve: Duration,
}

impl Default for RequestsConfig {
    fn default() -> Self {
        Self {
            first_token_target: Duration::from_millis(2000),
            token_interval_target: Duration::from_millis(50),
            base_timeout: Duration::from_secs(10),
            timeout_per_token: Duration::from_millis(50),
            flex_timeout: Duration::from_secs(600),
            worker_timeout: Duration::from_millis(350),
            stream_reserve: Duration::from_millis(600),
        }
    }
}

impl RequestsConfig {
    pub fn get_default_timeout(&self, tier: ServiceTier, max_tokens: u32) -> Duration {
        (self.base_timeout)
            .saturating_add(self.timeout_per_token.saturating_mul(max_tokens))
            .max(self.flex_timeout * u32::from(tier.is_flex()))
    }

    pub(crate) fn validate(&self) -> Result<(), String> {
        require(
            !self.first_token_target.is_zero(),
            "requests.first_token_target",
            self.first_token_target,
            "positive",
        )?;
        require(
            !self.token_interval_target.is_zero(),
            "requests.token_interval_target",
            self.token_interval_target,
            "positive",
        )?;
        require(
            !self.worker_timeout.is_zero(),
            "requests.worker_timeout",
            self.worker_timeout,
            "positive",
        )
    }
}
