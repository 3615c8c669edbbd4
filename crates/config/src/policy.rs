//! The `[policy]` section: placement and admission.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::require;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum PolicyName {
    Kvfleet,
    Mooncake,
    LocalCache,
    LeastLoaded,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum QueueOrder {
    Slack,
    /// Never reorders work. Off because follow-ups then wait behind uploads, pin DRAM and miss
    /// their targets; for engines that cannot preempt a prefill. See journal/prefill-placement.md.
    Fifo,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum SplitMode {
    Adaptive,
    /// Halves the p99 time to first token in overload. Off because it then costs 6 points of
    /// goodput; for fleets that value latency over throughput. See journal/split-prefill.md.
    Always,
    /// Saves about 5% of prefill time and some link time. Off because it more than doubles the p99
    /// time to first token; for engines that cannot split. See journal/split-prefill.md.
    Never,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum PrefillScoring {
    Cost,
    /// Queued and new tokens times the queue length, with no weights. Off because it saturates
    /// links and has a longer tail; for links that are never the limit. See journal/prefill-
    /// placement.md.
    Lmetric,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum DecodeForecast {
    Hazard,
    /// Fills decode memory completely. Off because admitted requests then wait past their target;
    /// for comparison only. See journal/decode-forecast.md.
    Mean,
    /// No admitted request waits for memory. Off because it loses up to a point of goodput in
    /// overload; for output lengths that change abruptly. See journal/decode-forecast.md.
    None,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum DecodePacking {
    BestFit,
    /// Admits more short requests to a full pool. Off because long prompts then find no room; for
    /// prompts of one length. See journal/decode-forecast.md.
    LeastLoaded,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Shedding {
    Fair,
    /// Refuses nothing until the queues are full. Off because it starves long prompts and ignores
    /// tenants; for comparison only. See journal/admission.md.
    Infeasible,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PolicyConfig {
    /// The scheduling policy: `kvfleet`, `mooncake`, `local-cache` or `least-loaded`.
    pub name: PolicyName,
    /// `mooncake` fetches when the best prefix is this many times the local one.
    pub balancing_threshold: f64,
    /// Whether `mooncake` writes a prefix to SSD once, instead of on every worker that used it.
    pub deduplicate_ssd_writes: bool,
    /// `kvfleet` splits a prompt whose prefill would end later than this, while capacity is spare.
    #[serde(with = "kvfleet_model::duration")]
    pub split_target: Duration,
    /// When `kvfleet` splits: `adaptive` (while capacity is spare), `always` or `never`.
    pub split_mode: SplitMode,
    /// The order of prefill queues: `slack` (short work may overtake) or `fifo`.
    pub queue_order: QueueOrder,
    /// How prefill workers are compared: `cost` (finish time and link load) or `lmetric`.
    pub prefill_scoring: PrefillScoring,
    /// The decode memory that admission expects to be freed in time: `hazard` (a safe quantile,
    /// from learned output lengths), `mean` (the expected amount) or `none`.
    pub decode_forecast: DecodeForecast,
    /// Which decode worker a nearly full fleet uses: `best-fit` or `least-loaded`.
    pub decode_packing: DecodePacking,
    /// What an overloaded fleet refuses: `fair` (by tenant, priority and session) or `infeasible`
    /// (only requests that would miss their targets).
    pub shedding: Shedding,
}

impl Default for PolicyConfig {
    fn default() -> Self {
        Self {
            name: PolicyName::Kvfleet,
            balancing_threshold: 1.0,
            deduplicate_ssd_writes: true,
            split_target: Duration::from_millis(450),
            split_mode: SplitMode::Adaptive,
            queue_order: QueueOrder::Slack,
            prefill_scoring: PrefillScoring::Cost,
            decode_forecast: DecodeForecast::Hazard,
            decode_packing: DecodePacking::BestFit,
            shedding: Shedding::Fair,
        }
    }
}

impl PolicyConfig {
    pub(crate) fn validate(&self) -> Result<(), String> {
        require(
            self.balancing_threshold >= 1.0,
            "policy.balancing_threshold",
            self.balancing_threshold,
            "at least 1",
        )?;
        require(
            !self.split_target.is_zero(),
            "policy.split_target",
            self.split_target,
            "positive",
        )
    }
}
