//! What happens at a point in virtual time, and what a node's process receives.

use std::sync::Arc;

use kvfleet_gateway::requests::Submission;
use kvfleet_protocol::{FetchReply, FetchRequest, NetworkEvent, OutputLimits, Prompt, RequestId};
use kvfleet_store::SsdWrite;
use kvfleet_worker::{EngineResult, FetchId, ServeId, SsdReadJob};

use crate::clients::ClientKey;
use crate::network::{ChannelKey, Packet};
use crate::topology::NodeIndex;

pub(crate) enum Event<P> {
    /// A packet reaches `side` of a channel.
    Packet {
        key: ChannelKey,
        side: usize,
        packet: Packet<P>,
    },
    /// The oldest held packet of `side` may pass.
    HeldPacket {
        key: ChannelKey,
        side: usize,
    },
    Redial {
        node: NodeIndex,
        peer: NodeIndex,
    },
    /// Dropped if the node has restarted since.
    DelayedInput {
        node: NodeIndex,
        incarnation: u64,
        input: Box<Input<P>>,
    },
    Arrival,
    Client(ClientKey, ClientEvent),
    /// Once a second.
    Sample,
    Fault(usize, FaultStage),
}

#[derive(Clone, Copy)]
pub(crate) enum ClientEvent {
    Retry,
    Expiry,
    Disconnect,
}

#[derive(Clone, Copy)]
pub(crate) enum FaultStage {
    /// The disks are copied, to restart from later.
    Snapshot,
    Start,
    /// Clients give up on a silent gateway.
    ClientTimeout,
    /// The kernels give up on connections whose packets are not acknowledged.
    ConnectionTimeout,
    End,
}

pub(crate) enum Input<P> {
    Timeout,
    Network(NetworkEvent),
    Drain,

    Submit(Box<Submission>),
    SubmitEstimate(Box<Submission>, u32),
    ProvidePrompt(RequestId, Arc<Prompt>, OutputLimits),
    Cancel(RequestId),

    FetchReply(ChannelKey, FetchReply<P>),
    UnflushedBlocks(ChannelKey, FetchReply<P>),
    FetchClosed(FetchId),
    ServeRequest(ChannelKey, FetchRequest),
    ServeFlushed(ServeId),
    ServeClosed(ServeId),
    EngineResult(EngineResult<P>),
    SsdRead(Box<SsdReadJob>),
    SsdWrite(Box<SsdWrite<P>>),
}
