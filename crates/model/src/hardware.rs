//! The cost model of one server.

use std::time::Duration;

use bytesize::ByteSize;
use kvfleet_protocol::{EngineCapabilities, WorkerProfile};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::ModelConfig;

/// The cost of a token of a split prompt, relative to an unsplit one.
pub const SPLIT_OVERHEAD: f64 = 1.1;

/// A decode worker starts a sequence only if that leaves the batch space to grow, of up to its memory
/// over this divisor.
pub const GROWTH_MEMORY_DIVISOR: u64 = 256;

/// Returns how many times as long as a prompt's first token one after `context_tokens` others takes.
/// `prefill_context_tokens` is as in [`HardwareProfile`].
pub fn compute_context_factor(context_tokens: f64, prefill_context_tokens: u32) -> f64 {
    match prefill_context_tokens {
        0 => 1.0,
        tokens => 1.0 + context_tokens / f64::from(tokens),
    }
}

/// The `[hardware]` section, in full-size figures. Rates are per second.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HardwareProfile {
    /// Uncached tokens that a prefill worker computes in a second.
    pub prefill_tokens_per_second: f64,
    /// The context at which a prompt token takes twice as long as the first: its time grows
    /// linearly with the tokens before it. At 0 every token takes the same time.
    pub prefill_context_tokens: u32,
    /// The time of a decode step with an empty batch.
    #[serde(with = "crate::duration")]
    pub decode_step_base: Duration,
    /// Added to a decode step for each context token in the batch.
    pub decode_step_nanoseconds_per_token: f64,
    /// Tokens that are resident on a decode worker at once, output included.
    pub decode_memory_tokens: u64,
    /// A full prompt block that several running sequences share is resident once, as with vLLM's
    /// prefix caching.
    pub decode_prefix_sharing: bool,
    /// How long a worker computes nothing when it changes between prefill and decode.
    #[serde(with = "crate::duration")]
    pub role_switch_time: Duration,
    /// The KV size of a token at which the capacities and rates below apply unscaled.
    pub full_bytes_per_token: u32,
    /// Spare DRAM of one worker. It is lowered to at most 80% of the cgroup's or machine's memory.
    #[serde(serialize_with = "serialize_exact_size")]
    pub dram_capacity: ByteSize,
    /// The SSDs of each worker in a local or simulated cluster. Any other worker has one for each
    /// `--data-dir`.
    pub ssd_count: usize,
    /// The space on each SSD; 0 disables the tier.
    #[serde(serialize_with = "serialize_exact_size")]
    pub ssd_capacity: ByteSize,
    /// Link bytes per second, in each direction.
    #[serde(
        serialize_with = "serialize_exact_size",
        deserialize_with = "deserialize_rate"
    )]
    pub link_rate: ByteSize,
    /// Bytes that each SSD reads per second.
    #[serde(
        serialize_with = "serialize_exact_size",
        deserialize_with = "deserialize_rate"
    )]
    pub ssd_read_rate: ByteSize,
    /// Bytes that each SSD writes per second.
    #[serde(
        serialize_with = "serialize_exact_size",
        deserialize_with = "deserialize_rate"
    )]
    pub ssd_write_rate: ByteSize,
    /// The wear budget: how many times a worker may fill each SSD in any day. It writes most
    /// in the busiest hours. Unlimited by default, because a budget lowers the capacity; set it to the
    /// drive's rating if the drive must last. See journal/wear-budget.md.
    pub ssd_drive_writes_per_day: Option<f64>,
    /// The length of that day, which should be the period of the traffic.
    #[serde(with = "crate::duration")]
    pub ssd_wear_period: Duration,
    /// Emulates a link and an SSD of these rates. Turn it off on real servers. Either way, workers
    /// start from these rates and then measure their own.
    pub rate_limiters: bool,
}

/// For `serialize_with`: `ByteSize` rounds when it serializes itself as text.
pub fn serialize_exact_size<S: Serializer>(
    size: &ByteSize,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.serialize_u64(size.as_u64())
}

/// `ByteSize` reads `100Gb` and `100G` as bytes, but on a data sheet such a rate is in bits.
fn deserialize_rate<'de, D: Deserializer<'de>>(deserializer: D) -> Result<ByteSize, D::Error> {
    #[derive(Deserialize)]
    #[serde(
        untagged,
        expecting = "expected bytes per second, as an integer or as text such as \"50GB\""
    )]
    enum Rate {
        Bytes(u64),
        Text(String),
    }
    match Rate::deserialize(deserializer)? {
        Rate::Bytes(byte_count) => Ok(ByteSize(byte_count)),
        Rate::Text(text) if text.contains(char::is_alphabetic) && !text.contains('B') => {
            Err(de::Error::custom(format_args!(
                "the unit could mean bits; write bytes per second with a capital B, \
                 such as \"12.5GB\" for 100 Gbit/s"
            )))
        }
        Rate::Text(text) => text.parse().map_err(|_| {
            // The parser's error quotes `text`, which may be a misplaced secret.
            de::Error::custom(r#"expected bytes per second, such as "50GB""#)
        }),
    }
}

impl Default for HardwareProfile {
    fn default() -> Self {
        Self {
            prefill_tokens_per_second: 160_000.0,
            prefill_context_tokens: 0,
            decode_step_base: Duration::from_millis(12),
            decode_step_nanoseconds_per_token: 4.0,
            decode_memory_tokens: 4_000_000,
            decode_prefix_sharing: true,
            role_switch_time: Duration::from_secs(10),
            full_bytes_per_token: 35_840,
            dram_capacity: ByteSize::gb(512),
            ssd_count: 1,
            ssd_capacity: ByteSize::tb(4),
            link_rate: ByteSize::gb(50),
            ssd_read_rate: ByteSize::gb(7),
            ssd_write_rate: ByteSize::gb(3),
            ssd_drive_writes_per_day: None,
            ssd_wear_period: Duration::from_hours(24),
            rate_limiters: true,
        }
    }
}

impl HardwareProfile {
    /// The highest `ssd_count`.
    pub const MAX_SSD_COUNT: usize = 64;

    /// Returns the real bytes that stand for one full-size byte.
    #[inline]
    pub fn get_scale(&self, model: &ModelConfig) -> f64 {
        f64::from(model.bytes_per_token) / f64::from(self.full_bytes_per_token)
    }

    /// Returns those of the simulated engine.
    pub fn get_capabilities(&self) -> EngineCapabilities {
        EngineCapabilities {
            shares_prefixes: self.decode_prefix_sharing,
            ..EngineCapabilities::SIMULATED
        }
    }

    /// Returns the profile in real bytes at `model.bytes_per_token`, which keeps every transfer
    /// time and retention time as at full size.
    pub fn scale_to(&self, model: &ModelConfig) -> WorkerProfile {
        let scale = self.get_scale(model);
        let scale_size = |size: ByteSize| size.as_u64() as f64 * scale;
        let scale_rate = |rate: ByteSize| self.rate_limiters.then(|| scale_size(rate));
        let sum_ssd_rates = |rate| Some(scale_rate(rate)? * self.ssd_count as f64);
        WorkerProfile {
            dram_bytes: scale_size(self.dram_capacity) as u64,
            ssd_bytes: scale_size(self.ssd_capacity) as u64 * self.ssd_count as u64,
            decode_memory_tokens: self.decode_memory_tokens,
            prefill_tokens_per_second: self.prefill_tokens_per_second,
            prefill_context_tokens: self.prefill_context_tokens,
            decode_step_base: self.decode_step_base,
            decode_step_seconds_per_token: self.decode_step_nanoseconds_per_token * 1e-9,
            link_bytes_per_second: scale_rate(self.link_rate),
            ssd_read_bytes_per_second: sum_ssd_rates(self.ssd_read_rate),
            ssd_write_bytes_per_second: sum_ssd_rates(self.ssd_write_rate),
            engine: self.get_capabilities(),
        }
    }
}
