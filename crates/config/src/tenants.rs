//! The `[tenants.NAME]` sections: the settings of single tenants.

use std::num::{NonZeroU16, NonZeroU64};

use kvfleet_protocol::RateKind;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TenantConfig {
    /// The tenant's share of an overloaded fleet, and of the spare capacity for flex requests, is in
    /// proportion to this whole number. Without it, the weight is 1.
    pub weight: Option<NonZeroU16>,
    /// The most requests that all gateways together admit for the tenant in any 60 s.
    pub requests_per_minute: Option<NonZeroU64>,
    /// The same for prompt tokens that must be computed.
    pub uncached_tokens_per_minute: Option<NonZeroU64>,
    /// The same for prompt tokens that are cached.
    pub cached_tokens_per_minute: Option<NonZeroU64>,
    /// The same for generated tokens.
    pub output_tokens_per_minute: Option<NonZeroU64>,
}

impl TenantConfig {
    /// Indexed by [`RateKind`].
    pub fn get_rate_limits(&self) -> [Option<NonZeroU64>; RateKind::ALL.len()] {
        [
            self.requests_per_minute,
            self.uncached_tokens_per_minute,
            self.cached_tokens_per_minute,
            self.output_tokens_per_minute,
        ]
    }
}
