//! What travels between nodes, what a shard schedules, and what a node's process receives.

use std::sync::Arc;
use std::time::Duration;

use kvfleet_gateway::requests::{Failure, Submission};
use kvfleet_protocol::{
    AttachCondition, BlockKey, CacheScope, FetchReply, FetchRequest, FlowMessage, Message,
    NetworkEvent, OutputLimits, Prompt, RequestId, TrafficRules,
};
use kvfleet_scheduler::deletion::SchedulerMetadata;
use kvfleet_store::{LogWrite, SsdErasure, SsdWrite};
use kvfleet_worker::engine::simulated::JobResult;
use kvfleet_worker::{FetchId, OutboundId, SsdReadJob};

use crate::clients::ClientEvent;
use crate::fabric::Transit;
use crate::topology::NodeIndex;

/// Names a fetch stream among those of one reader, across its restarts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct StreamId {
    pub reader_incarnation: u32,
    pub fetch: FetchId,
}

/// Names a control connection among those that one node has dialed.
pub(crate) type ConnectionId = u32;

/// Packets from one node to another arrive in order.
pub(crate) enum Packet<P> {
    Dial {
        connection: ConnectionId,
        incarnation: u32,
    },
    Accept {
        connection: ConnectionId,
        incarnation: u32,
    },
    Control(ConnectionId, Message),
    CloseControl(ConnectionId),
    FetchRequest(StreamId, FetchRequest),
    FetchReply(StreamId, FetchReply<P>),
    Flow(FlowMessage),
    /// From the reader.
    CloseFetch(StreamId),
    /// From the holder.
    CloseOutbound(StreamId),
    /// The sender's process has ended, and all of its connections with it.
    ProcessExit,
}

pub(crate) enum Event<P> {
    Packet {
        sender: u16,
        receiver: u16,
        /// It has waited for a link or crossed domains, so it is out of order with other packets.
        was_queued: bool,
        packet: Packet<P>,
    },
    /// The packet has reached the next of the links between its domains.
    Transit(Box<Transit<P>>),
    /// The packets that `receiver` holds from `sender` may pass.
    ReleasePackets {
        sender: NodeIndex,
        receiver: NodeIndex,
    },
    /// The packet has passed its receiver's link.
    IngressEnd {
        sender: u16,
        receiver: u16,
        packet: Packet<P>,
    },
    Retransmit {
        sender: NodeIndex,
        receiver: NodeIndex,
    },
    DialTimeout {
        node: NodeIndex,
        peer: NodeIndex,
        connection: ConnectionId,
    },
    Redial {
        node: NodeIndex,
        peer: NodeIndex,
    },
    /// Dropped if the node has restarted since.
    DelayedInput {
        node: NodeIndex,
        incarnation: u32,
        input: Box<Input<P>>,
    },
    Client(ClientEvent),
    /// For the clients' records: the prompt with this last key needed blocks from an SSD.
    SsdHit(BlockKey),
}

pub(crate) enum Input<P> {
    Timeout,
    Network(NetworkEvent),
    Drain,
    /// The end of a gateway's `gateway.drain_delay`.
    CloseListener,
    Client(ClientInput),
    FetchReply(FetchId, FetchReply<P>),
    FetchClosed(FetchId),
    Flow(FlowMessage),
    OutboundRequest(NodeIndex, StreamId, FetchRequest),
    OutboundClosed(OutboundId),
    /// A fault has ended, so readers that were blocked may take their replies.
    FlushOutbound,
    EngineResult(JobResult<P>),
    SsdRead(Box<SsdReadJob>),
    SsdWrite(Box<SsdWrite<P>>),
    SsdErasure(Box<SsdErasure>),
    LogWrite(Box<LogWrite<SchedulerMetadata>>),
    /// To a gateway.
    Delete(CacheScope),
    /// To a scheduler, with the worker.
    Decommission(NodeIndex),
    /// To a scheduler.
    SetRules(TrafficRules),
}

/// What a gateway's HTTP side passes to its state machine.
pub(crate) enum ClientInput {
    Submit(Box<Submission>),
    SubmitEstimate(Box<Submission>, u32),
    ProvidePrompt(RequestId, Arc<Prompt>, OutputLimits, Duration),
    Attach(Box<Submission>, AttachCondition),
    FinishClaim(RequestId, Result<u32, Failure>),
    Cancel(RequestId),
}
