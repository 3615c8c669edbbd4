//! The control network as a state machine sees it, on sockets and in the simulator alike.
//!
//! Workers and gateways dial every scheduler, and gateways dial workers. Two nodes have at most
//! one control connection. It delivers messages in order and without loss until it ends; a
//! paused or partitioned peer is silent while its connection stays open.
//!
//! Schedulers with a deletion log also dial every scheduler. Two of them may have a connection in
//! each direction, and the accepted one then has an id that is no address.

use crate::{Message, NodeId, NodeInfo};

#[derive(Clone, Debug)]
pub enum NetworkEvent {
    /// `scheduler_rank` is the peer's index in this node's list of schedulers. A new connection
    /// to a connected peer is preceded by `Disconnected`.
    Connected {
        peer: Box<NodeInfo>,
        scheduler_rank: Option<u32>,
    },
    /// A reload has moved a connected scheduler in this node's list.
    SchedulerRankChanged {
        peer: NodeId,
        rank: u32,
    },
    Received(NodeId, Message),
    /// Messages in either direction may have been lost.
    Disconnected(NodeId),
}

#[derive(Clone, Debug)]
pub enum NetworkCommand {
    /// Dropped if the peer is not connected.
    Send(NodeId, Message),
    /// Connects, and reconnects with backoff until `Forget`. Schedulers are dialed without it.
    Dial(NodeId),
    /// Closes the connection, which yields `Disconnected`, and stops reconnecting.
    Forget(NodeId),
    /// Closes the connection, which yields `Disconnected`. The side that dialed reconnects.
    Reset(NodeId),
}
