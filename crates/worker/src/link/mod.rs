//! Decides which bytes cross the worker's link next, without knowing its rate
//! (journal/link-scheduling.md).
//!
//! A link is a FIFO queue, so each direction keeps only a few milliseconds of bytes in flight. The
//! rest waits at its holder, where a more urgent flow can overtake it. A flow is the bytes of one
//! fetch stream. Its holder announces them, and its reader grants and acknowledges them.

mod egress;
mod flow_queue;
mod ingress;
mod latency;
mod paths;
mod rate;
mod throughput;
mod window;

pub(crate) use egress::{Egress, EgressAction};
pub(crate) use ingress::Ingress;
pub(crate) use paths::RemotePaths;
pub(crate) use window::LinkSettings;
