//! How a worker that leaves for good gives its blocks to the others. Workers have no control
//! connections to each other, so a scheduler picks each receiver and relays both ways.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{BlockKey, BlockOwner, BlockRange, Chain, NodeId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum HandoverMessage {
    /// From a scheduler to the worker that is to leave.
    Decommission,
    /// From that worker, through a scheduler, to a receiver, which fetches the blocks.
    Offer(HandoverOffer),
    /// The same way back.
    Reply(HandoverReply),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HandoverOffer {
    pub source: NodeId,
    pub offer_id: u64,
    /// Counts the earlier offers of these blocks, so that each goes to another receiver.
    pub attempt_index: u32,
    /// The receiver declines unless it can take the blocks without losing any.
    pub requires_room: bool,
    pub run: HomeRun,
    pub idle_for: Duration,
}

/// Consecutive home copies of one extent. A worker does not know the keys before an extent.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct HomeRun {
    /// The fingerprint of block 0 of the chain.
    pub root: u32,
    /// The extent's keys, up to the last of the run.
    pub keys: Vec<BlockKey>,
    /// The index in the chain of the first of `keys`.
    pub first_key_index: u32,
    /// The run is this many of the last of `keys`.
    pub block_count: u32,
    pub byte_count: u64,
    pub owner: Option<BlockOwner>,
}

impl HomeRun {
    pub fn get_blocks(&self) -> BlockRange {
        let end = self.first_key_index.saturating_add(self.keys.len() as u32);
        end.saturating_sub(self.block_count)
            .max(self.first_key_index)..end
    }

    /// Returns a chain that finds the run in its holder's store. The unknown keys have only the root.
    pub fn build_chain(&self) -> Chain {
        let unknown_key = BlockKey::from_bits(u128::from(self.root) << 64);
        std::iter::repeat_n(unknown_key, self.first_key_index as usize)
            .chain(self.keys.iter().copied())
            .collect()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HandoverReply {
    pub source: NodeId,
    pub offer_id: u64,
    pub result: HandoverResult,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HandoverResult {
    Stored,
    /// The blocks are deleted, or older than all that a full receiver holds.
    Obsolete,
    /// Another receiver may take them.
    #[serde(other)]
    Declined,
}
