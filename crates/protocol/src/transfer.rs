//! Fetch streams: how one worker pulls blocks from another.
//!
//! A stream carries one [`FetchRequest`] and its replies, in order. Either side may close it at
//! any time; the holder closes it after it has answered for every block.
//!
//! Between workers, the block bytes of a stream are a flow. [`FlowMessage`]s pace it, on the
//! connection that the two share, whichever connection the stream uses.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Block, BlockOwner, BlockRange, Chain, NodeId, Payload, Tier};

/// The largest probe of a worker's health. A larger one measures a link, at background priority.
pub const MAX_PROBE_BYTES: u32 = 256 << 10;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FetchRequest {
    /// At least `blocks.end` keys.
    pub chain: Chain,
    pub blocks: BlockRange,
    /// `None` is background priority, which yields the link to requests.
    pub due_after: Option<Duration>,
    /// Other streams carry the rest of the range, so this one is not a small fetch.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_partial: bool,
    /// Makes the request a probe, which `Padding` of this size in all answers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub probe_bytes: Option<u32>,
    /// Without it the reader sends no grants, and only TCP paces the holder.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub flow: Option<Box<FlowOpening>>,
    /// The owner of the reader's request, which a holder of blocks in SSD format 1 does not know.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub owner: Option<BlockOwner>,
}

/// Names a flow among those of all workers. Each reader counts up from a random value.
pub type FlowId = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlowOpening {
    pub flow: FlowId,
    pub reader: NodeId,
    /// The first grant.
    pub granted_bytes: u64,
}

/// From the holder. Sent and ready bytes count from the start of the flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlowDemand {
    #[serde(rename = "f")]
    pub flow: FlowId,
    #[serde(rename = "s")]
    pub sent_bytes: u64,
    /// What the holder has in memory, sent or not.
    #[serde(rename = "r")]
    pub ready_bytes: u64,
    /// The most that the holder would keep in flight. Zero while more urgent flows fill its link.
    #[serde(rename = "w")]
    pub window_bytes: u64,
}

/// From the reader. It replaces the previous grant. Bytes count from the start of the flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlowGrant {
    #[serde(rename = "f")]
    pub flow: FlowId,
    #[serde(rename = "r")]
    pub received_bytes: u64,
    #[serde(rename = "g")]
    pub granted_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FlowMessage {
    Demand(FlowDemand),
    Grant(FlowGrant),
}

/// Each requested block appears in exactly one `Blocks` or `Missing`, in any order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FetchReply<P> {
    /// Consecutive blocks from `first_index`. The reader's driver has checked each one's length
    /// and checksum before its state machine sees it.
    Blocks {
        first_index: u32,
        blocks: Vec<P>,
        tier: Tier,
        /// The time since the holder received the request.
        elapsed: Duration,
    },
    /// The holder does not have these blocks and does not expect them.
    Missing(BlockRange),
    /// More blocks are queued, being computed, or `hop_count` fetches away from a worker where
    /// that is so. Waits that form a cycle originate no such reply, so they time out.
    Pending { hop_count: u32 },
    /// The answer to a probe, or a part of it if the probe has a flow.
    /// It loads the link like blocks of this size.
    Padding {
        byte_count: u32,
        /// As in `Blocks`.
        elapsed: Duration,
    },
}

impl<P: Payload> FetchReply<P> {
    /// Returns the size of its blocks or its padding.
    #[inline]
    pub fn count_bytes(&self, block_bytes: u64) -> u64 {
        match self {
            Self::Blocks { blocks, .. } => (blocks.iter())
                .map(|block| block.get_byte_count(block_bytes))
                .sum(),
            Self::Padding { byte_count, .. } => (*byte_count).into(),
            Self::Missing(_) | Self::Pending { .. } => 0,
        }
    }
}

/// Names a stream among those that one side of a shared connection has opened.
pub type StreamId = u64;

/// A frame on a connection that the fetch streams of two workers share, in both directions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SharedFetchFrame {
    Open {
        stream: StreamId,
        request: FetchRequest,
    },
    /// From the reader. The holder answers with `Abort`, unless the stream has ended.
    Cancel {
        stream: StreamId,
    },
    Reply {
        stream: StreamId,
        reply: FetchReply<Block>,
        /// The bytes of a `Padding` reply.
        #[serde(default, skip_serializing_if = "Bytes::is_empty")]
        padding: Bytes,
    },
    /// From the holder: no more replies follow.
    Abort {
        stream: StreamId,
    },
    Flow(FlowMessage),
}

/// A [`FetchReply`] on a connection that carries one stream at a time, as for large blocks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplyFrame {
    /// Followed by a run: the bytes of all its blocks, then a little-endian checksum for each.
    Blocks {
        first_index: u32,
        lengths: Vec<u32>,
        tier: Tier,
        /// The kernel sends from the holder's own memory, so the reader answers with a `()` frame
        /// once it has read the run.
        needs_confirmation: bool,
        elapsed: Duration,
    },
    Missing(BlockRange),
    Pending {
        hop_count: u32,
    },
    /// Followed by `byte_count` bytes without a meaning.
    Padding {
        byte_count: u32,
        elapsed: Duration,
    },
}

/// How one fetch went, as its reader tells the schedulers. It is frequent, so its keys are short.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FetchSample {
    #[serde(rename = "s")]
    pub source: NodeId,
    #[serde(rename = "b")]
    pub byte_count: u32,
    #[serde(rename = "t")]
    duration_microseconds: u32,
    #[serde(rename = "d")]
    network_delay_microseconds: u32,
    /// The source was silent or unreachable, or sent a corrupt block. A missing block is no failure.
    #[serde(rename = "f")]
    pub is_failed: bool,
}

impl FetchSample {
    pub fn new(
        source: NodeId,
        byte_count: u64,
        duration: Duration,
        network_delay: Duration,
        is_failed: bool,
    ) -> Self {
        let to_microseconds = |time: Duration| time.as_micros().try_into().unwrap_or(u32::MAX);
        Self {
            source,
            byte_count: byte_count.try_into().unwrap_or(u32::MAX),
            duration_microseconds: to_microseconds(duration),
            network_delay_microseconds: to_microseconds(network_delay),
            is_failed,
        }
    }

    /// Returns the time from the request to the last of the bytes.
    pub fn get_duration(&self) -> Duration {
        Duration::from_micros(self.duration_microseconds.into())
    }

    /// Returns the longest time that the request and one reply together spent between the two
    /// workers. It excludes the source's waits for its engine, its SSD and its turn on the link.
    pub fn get_network_delay(&self) -> Duration {
        Duration::from_micros(self.network_delay_microseconds.into())
    }
}
