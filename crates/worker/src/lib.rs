//! The worker state machine: prefill queue, decode batch, block acquisition and serving.

mod engine;
mod job;
mod output;
mod worker;

pub use engine::{Engine, PlaceholderEngine, SimulatedEngine};
pub use job::{EngineJob, EngineResult};
pub use output::{FetchId, Output, ServeId};
pub use worker::{PutError, Worker, WorkerOptions};
