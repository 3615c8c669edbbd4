//! What the block manager asks of the driver.

use kvfleet_protocol::{FetchReply, FetchRequest, FlowMessage, NodeId};
use kvfleet_store::{SsdErasure, SsdRead, SsdWrite};

slotmap::new_key_type! {
    /// A fetch stream on which this worker reads. Calls with a closed stream's id are ignored.
    pub struct FetchId;
    /// A fetch stream on which this worker sends. Calls with a closed stream's id are ignored.
    pub struct OutboundId;
    /// The blocks that one request or copy order needs in DRAM.
    pub(crate) struct AcquisitionId;
}

#[derive(Debug)]
pub enum BlockCommand<P> {
    /// The driver passes each reply to `handle_fetch_reply`, and calls `handle_fetch_closed` if
    /// the stream fails or ends.
    OpenFetch {
        fetch: FetchId,
        source: NodeId,
        request: FetchRequest,
    },
    /// Abandons a stream that has unanswered blocks. A stream whose blocks were all answered ends
    /// without this.
    CloseFetch(FetchId),
    /// After each `Blocks` reply has left the process, the driver calls `handle_outbound_flushed`.
    SendReply(OutboundId, FetchReply<P>),
    /// The driver sends no block bytes of the stream beyond this many, which starts unlimited. This
    /// divides large blocks. A driver that cannot do that may ignore it.
    SetSendLimit(OutboundId, u64),
    /// The driver of that worker passes the message to `handle_flow_message`.
    SendFlowMessage(NodeId, FlowMessage),
    /// Every block was answered and flushed. The id is free, and needs no further call.
    FinishOutbound(OutboundId),
    /// The reader has stalled. The driver closes the stream, then calls `handle_outbound_closed`,
    /// which unpins the blocks.
    AbortOutbound(OutboundId),
    /// The driver executes `job.read` on its disk and calls `handle_ssd_read`.
    ReadSsd(SsdReadJob),
    /// The driver executes the job on its disk and calls `handle_ssd_write`.
    WriteSsd(SsdWrite<P>),
    /// The driver ends the unfinished writes early, as failed ones. No write follows. A driver that
    /// cannot do that may ignore it.
    AbortSsdWrites,
    /// The driver executes the job on its disk and calls `handle_ssd_erasure`.
    EraseSsd(Box<SsdErasure>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SsdReader {
    Acquisition(AcquisitionId),
    Outbound(OutboundId),
    /// Only measures the disk.
    Probe,
}

/// A read of the SSD tier, with its reader.
#[derive(Debug)]
pub struct SsdReadJob {
    pub read: SsdRead,
    pub(super) reader: SsdReader,
}
