//! What requests act on.

use kvfleet_protocol::Timestamp;

use crate::blocks::BlockManager;
use crate::engine::Engine;

/// The parts below the requests, lent for one input. Their events come back through the worker.
pub(crate) struct Context<'a, E: Engine> {
    pub now: Timestamp,
    pub blocks: &'a mut BlockManager<E::Payload>,
    pub engine: &'a mut E,
}
