//! Connects an engine to the threads and processes that execute its jobs.

use std::sync::Arc;

use kvfleet_config::Config;
use kvfleet_protocol::Block;
use kvfleet_transport::BlockMemory;
use tokio::sync::mpsc::UnboundedSender;

use super::executors::Executors;
use crate::engine::Engine;
use crate::engine::simulated::{JobResult, RealBlocks, SimulatedEngine};

/// A job of the simulated engine of at most this size costs less than a thread switch.
const MAX_INLINE_JOB_BYTES: u64 = 128 << 10;

/// An engine that a worker process can run.
pub trait ProcessEngine:
    Engine<Payload = Block, Job: Send, JobResult: Send> + Send + 'static
{
}

impl<E: Engine<Payload = Block, Job: Send, JobResult: Send> + Send + 'static> ProcessEngine for E {}

/// Executes or forwards one job, and returns its result if it has one at once. It runs under the
/// worker's lock, so it must not block.
pub type JobRunner<E> =
    Box<dyn FnMut(<E as Engine>::Job) -> Option<<E as Engine>::JobResult> + Send>;

/// What the driver gives to an engine when the worker starts.
pub struct EngineResources<R> {
    /// Takes job results at any time and from any thread. The engine gets them in order.
    pub results: UnboundedSender<R>,
    /// The memory for the blocks that the engine produces.
    pub memory: BlockMemory,
    /// Random for each process start.
    pub seed: u64,
    pub(super) executors: Arc<Executors>,
}

pub(super) fn create_simulated_engine(
    config: &Config,
    speed_factor: f64,
    resources: EngineResources<JobResult<Block>>,
) -> (SimulatedEngine<Block>, JobRunner<SimulatedEngine<Block>>) {
    let EngineResources {
        results,
        memory,
        seed,
        executors,
    } = resources;
    let model = Arc::new(RealBlocks::with_memory(&config.model, memory));
    if executors.has_large_blocks {
        // This starts an engine thread, which a limit on threads may prevent later.
        executors.spawn_compute(crate::priority::Priority::HIGHEST, || {});
    }
    let run_job: JobRunner<SimulatedEngine<Block>> = Box::new(move |job| {
        if !executors.has_large_blocks || job.get_byte_count() <= MAX_INLINE_JOB_BYTES {
            return Some(job.run(&*model));
        }
        let (model, results) = (model.clone(), results.clone());
        executors.spawn_compute(job.get_priority(), move || {
            _ = results.send(job.run(&*model))
        });
        None
    });
    (SimulatedEngine::new(config, speed_factor, seed), run_job)
}
