//! The constants of a worker's transfers.

use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_model::mix;
use kvfleet_protocol::{NodeId, Payload, Role, Timestamp};

use crate::link::LinkSettings;
use crate::priority::Priority;

/// A fetch of at most this link time and `MAX_SMALL_FETCH_BYTES` is small.
const SMALL_FETCH_TIME: Duration = Duration::from_millis(5);
const MAX_SMALL_FETCH_BYTES: u64 = 4 << 20;
/// On a decode worker, a longer chain of waiting workers is taken for a cycle and answered with
/// `Missing`. It is below the limit of prefill workers, so that decode workers keep their last source.
const MAX_DECODE_HOP_COUNT: u32 = 32;
/// On a prefill worker, a longer chain of waiting workers is taken for a cycle, and its source is
/// dropped.
const MAX_PREFILL_HOP_COUNT: u32 = 64;
/// The range of a random addition to the hop limit, so that one worker of a cycle reaches its limit
/// before the others.
const HOP_COUNT_SPREAD: u64 = 32;

#[derive(Clone, Copy)]
pub(super) struct Settings {
    pub id: NodeId,
    /// Whether the worker has the prefill role, and so can compute a block instead of waiting.
    pub can_compute: bool,
    pub block_bytes: u64,
    /// The size of a reply on a stream that has no flow.
    pub slice_bytes: u64,
    pub link: LinkSettings,
    extra_hop_count: u32,
}

impl Settings {
    pub fn new(config: &Config, id: NodeId, role: Role, block_bytes: u64, seed: u64) -> Self {
        Self {
            id,
            can_compute: role == Role::Prefill,
            block_bytes,
            slice_bytes: config.get_unpaced_slice_bytes(),
            link: LinkSettings::new(config),
            extra_hop_count: (mix(!seed) % HOP_COUNT_SPREAD) as u32,
        }
    }

    pub fn get_max_hop_count(&self) -> u32 {
        self.extra_hop_count
            + match self.can_compute {
                true => MAX_PREFILL_HOP_COUNT,
                false => MAX_DECODE_HOP_COUNT,
            }
    }

    pub fn is_fetch_small(&self, block_count: u32, link_rate: f64) -> bool {
        let small_bytes = (link_rate * SMALL_FETCH_TIME.as_secs_f64()) as u64;
        self.get_byte_count(block_count) <= small_bytes.min(MAX_SMALL_FETCH_BYTES)
    }

    /// A small fetch or a single block goes first, because it delays a bulk transfer far less than the reverse.
    pub fn get_link_priority(
        &self,
        mut priority: Priority,
        block_count: u32,
        link_rate: f64,
    ) -> Priority {
        if block_count == 1 || self.is_fetch_small(block_count, link_rate) {
            priority.due_at = Timestamp::ZERO;
        }
        priority
    }

    pub fn get_byte_count(&self, block_count: u32) -> u64 {
        u64::from(block_count) * self.block_bytes
    }

    pub fn count_payload_bytes(&self, blocks: &[impl Payload]) -> u64 {
        (blocks.iter())
            .map(|block| block.get_byte_count(self.block_bytes))
            .sum()
    }
}
