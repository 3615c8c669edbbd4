//! The worker state machine: prefill queue, decode batch, block acquisition and serving.

mod accelerator;
mod acquisition;
mod admission;
mod attempts;
mod batch;
mod decode;
mod drain;
pub mod driver;
mod engine;
mod fetch;
mod forwarding;
mod gateways;
mod job;
mod limiter;
mod output;
mod prefill;
mod prefix;
mod put;
mod range_set;
mod reports;
mod serve;
mod settings;
mod ssd;
mod task;
mod timing;
mod worker;

pub use engine::{Engine, PlaceholderEngine, SimulatedEngine};
pub use job::{EngineJob, EngineResult};
pub use output::{FetchId, Output, ServeId};
pub use put::{Put, PutError};
pub use settings::WorkerOptions;
pub use ssd::SsdReadJob;
pub use worker::Worker;
