//! The JSON that each node serves at `/state` on its admin port, for leak and index checks.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::TierDigest;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreDigest {
    pub dram: TierDigest,
    pub ssd: TierDigest,
}

/// Every count is zero on an idle worker.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerState {
    pub reservation_count: u64,
    /// The part of `reservation_count` that is being decoded.
    #[serde(default)]
    pub running_sequence_count: u64,
    pub pin_count: u64,
    /// Fetches and serves in progress.
    pub transfer_count: u64,
    /// Pinned blocks that were lost while pinned. Anything but zero violates P4.
    pub pin_violation_count: u64,
    pub store: StoreDigest,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SchedulerState {
    pub booking_count: u64,
    /// The index's view of each worker, by node name.
    pub index: BTreeMap<String, StoreDigest>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayState {
    pub open_request_count: u64,
    pub connected_worker_count: u64,
}
