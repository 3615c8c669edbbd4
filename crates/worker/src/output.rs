//! What the worker asks its driver to do.

use kvfleet_protocol::{AttemptId, FetchReply, FetchRequest, NetworkCommand, NodeId};
use kvfleet_store::SsdWrite;

use crate::{EngineJob, SsdReadJob};

slotmap::new_key_type! {
    /// A fetch stream on which this worker reads. Calls with a closed stream's id are ignored.
    pub struct FetchId;
    /// A fetch stream on which this worker sends. Calls with a closed stream's id are ignored.
    pub struct ServeId;
}

#[derive(Debug)]
pub enum Output<P> {
    Network(NetworkCommand),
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
    /// After each `Blocks` reply has left the process, the driver calls `handle_serve_flushed`.
    ServeReply(ServeId, FetchReply<P>),
    /// Every block was answered and flushed. The id is free, and needs no further call.
    FinishServe(ServeId),
    /// The reader has stalled. The driver closes the stream, then calls `handle_serve_closed`,
    /// which unpins the blocks.
    AbortServe(ServeId),
    /// The driver runs the job on any thread and passes the result to `handle_engine_result`.
    /// Jobs may finish in any order.
    EngineJob(EngineJob<P>),
    /// The driver executes `job.read` on its disk and calls `handle_ssd_read`.
    SsdRead(SsdReadJob),
    /// The driver executes the job on its disk and calls `handle_ssd_write`.
    SsdWrite(SsdWrite<P>),
    /// The first prefill chunk of the attempt has started. For the audit of refused requests.
    PrefillStarted(AttemptId),
    /// The drain has finished, and the process may exit.
    Drained,
}
