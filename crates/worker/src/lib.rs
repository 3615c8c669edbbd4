//! The worker state machine and its driver.
//!
//! | Module | Job | Uses |
//! | --- | --- | --- |
//! | [`engine`] | Batching, device memory and compute, behind a trait | |
//! | `link` | The order and pace of the bytes on the link, and its rate | |
//! | `blocks` | The store, and transfers into and out of it | `link` |
//! | `requests` | Admission, time limits and gateways | `engine`, `blocks` |
//! | `reports`, `lifecycle`, `role`, `ticks` | Report streams, drain and engine health, role switches, the periodic timer | |
//! | `deletion_sync`, `decommission` | The deletion log, and the handover of blocks before a worker leaves | |
//! | `worker` | Routes inputs and events | all of the above |
//! | [`driver`] | Sockets, threads and files | `worker` |

mod blocks;
mod decommission;
mod deletion_relay;
mod deletion_sync;
pub mod driver;
pub mod engine;
mod lifecycle;
mod link;
mod priority;
mod range_set;
mod reports;
mod requests;
mod role;
mod startup;
mod ticks;
mod worker;

pub use blocks::{BlockCommand, FetchId, OutboundId, Put, PutError, SsdReadJob};
pub use priority::Priority;
pub use range_set::RangeSet;
pub use worker::{Output, Worker, WorkerOptions};
