//! Runs the worker as the sidecar of a vLLM server: requests go over HTTP, and blocks through
//! shared memory. See `docs/vllm.md`.

mod cache_salt;
mod completion;
mod exchange;
mod server;
mod settings;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use http::StatusCode;
use kvfleet_config::{Config, NodeOptions};
use kvfleet_protocol::Role;
use kvfleet_transport::retain_blocking_thread;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::{DriverOptions, EngineResources, JobRunner, run_worker_with_engine};
use crate::engine::vllm::{Completion, Job, JobResult, VllmEngine};
use completion::{CompletionRunner, CrashCause};
use exchange::BlockExchange;
use server::StatusError;
pub use server::{EngineDescription, VllmServer};
pub use settings::derive_config;

/// The value of vLLM's `--kv-transfer-config`.
pub const CONNECTOR_CONFIG: &str = r#"{"kv_connector": "KvfleetWorkerConnector", "kv_connector_module_path": "kvfleet.vllm", "kv_role": "kv_both", "kv_load_failure_policy": "recompute"}"#;

/// The value of vLLM's `--middleware`.
pub const MIDDLEWARE: &str = "kvfleet.vllm.frontend.Frontend";

const HEALTH_INTERVAL: Duration = Duration::from_millis(500);
/// The time between log lines of a worker that waits for its engine to start.
const WAIT_LOG_INTERVAL: Duration = Duration::from_secs(10);

/// Waits for `server`, and runs a worker beside it until `shutdown` is cancelled and it has drained.
pub async fn run_vllm_worker(
    mut config: Config,
    node_options: NodeOptions,
    options: DriverOptions,
    server: VllmServer,
    shutdown: CancellationToken,
) -> Result<()> {
    let Some(description) = shutdown.run_until_cancelled(wait_for_engine(&server)).await else {
        return Ok(());
    };
    let description = description?;
    settings::adopt_engine(&mut config, &description)?;
    let socket = exchange::bind_socket().context("cannot create the engine's socket")?;
    // Copying and sealing blocks must not delay the thread that sends heartbeats.
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .thread_name("vllm")
        .enable_all()
        .build()?;
    retain_blocking_thread(runtime.handle());
    let engine = VllmEngine::new(&config, description.settings.max_sequences)
        .with_speculation(description.settings.is_speculative);
    let engine_timeout = config.worker.engine_timeout;
    let create_engine = |resources: EngineResources<JobResult>| {
        let _context = runtime.enter();
        let runner = Arc::new(CompletionRunner {
            server,
            digest: description.digest.clone(),
            exchange: BlockExchange::start(socket, &description, resources.memory),
            block_tokens: description.block_tokens,
            results: resources.results,
            result_count: 0.into(),
            probe_lock: Default::default(),
        });
        (
            engine,
            create_job_runner(runner, description, engine_timeout),
        )
    };
    let result =
        run_worker_with_engine(config, node_options, options, shutdown, create_engine).await;
    runtime.shutdown_background();
    result
}

async fn wait_for_engine(server: &VllmServer) -> Result<EngineDescription> {
    let mut next_log_at = tokio::time::Instant::now();
    while let Err(error) = server.check_health().await {
        if next_log_at <= tokio::time::Instant::now() {
            tracing::info!("waiting for the engine: {error:#}");
            next_log_at += WAIT_LOG_INTERVAL;
        }
        sleep(HEALTH_INTERVAL).await;
    }
    server.describe_engine().await
}

#[derive(Default)]
struct HealthSignals {
    /// The worker has found the engine hung, or a failed completion has found it unavailable.
    probe: Notify,
    /// A cancellation has left the engine without work, so the worker cannot find it hung.
    last_cancelled: Notify,
}

/// The jobs run on the current runtime.
fn create_job_runner(
    runner: Arc<CompletionRunner>,
    description: EngineDescription,
    engine_timeout: Duration,
) -> JobRunner<VllmEngine> {
    let (runtime, signals) = (
        tokio::runtime::Handle::current(),
        Arc::<HealthSignals>::default(),
    );
    runtime.spawn(monitor_health(
        runner.clone(),
        description.clone(),
        engine_timeout,
        signals.clone(),
    ));
    let mut tasks: FxHashMap<_, AbortHandle> = FxHashMap::default();
    let mut measurement: Option<AbortHandle> = None;
    Box::new(move |job| {
        match job {
            Job::Start(completion) => {
                tasks.retain(|_, task| !task.is_finished());
                let id = completion.id;
                let task = runtime.spawn(run_job(runner.clone(), signals.clone(), completion));
                tasks.insert(id, task.abort_handle());
            }
            Job::Cancel(id) => {
                tasks.remove(&id).iter().for_each(AbortHandle::abort);
                if tasks.values().all(AbortHandle::is_finished) {
                    signals.last_cancelled.notify_one();
                }
            }
            Job::Probe => signals.probe.notify_one(),
            Job::Measure { role, token_count } => {
                if measurement.as_ref().is_none_or(AbortHandle::is_finished) {
                    let task =
                        run_measurement(runner.clone(), description.clone(), role, token_count);
                    measurement = Some(runtime.spawn(task).abort_handle());
                }
            }
        }
        None
    })
}

async fn run_measurement(
    runner: Arc<CompletionRunner>,
    description: EngineDescription,
    role: Role,
    token_count: u32,
) {
    match settings::measure_speed(&runner.server, &description, token_count).await {
        Ok(times) => runner.send_result(JobResult::Measured(role, times)),
        Err(error) => tracing::warn!("cannot measure the speed of the engine: {error:#}"),
    }
}

/// Reports a dead, replaced or stopping engine before the failure of its completion. The worker would otherwise
/// accept further requests, and gateways would count each one's failure as a crash that it caused.
async fn run_job(
    runner: Arc<CompletionRunner>,
    signals: Arc<HealthSignals>,
    completion: Completion,
) {
    let (id, attempt) = (completion.id, completion.reservation.attempt);
    let Err(error) = runner.run_completion(completion).await else {
        return;
    };
    if error.is::<CrashCause>() {
        tracing::error!(?attempt, "{error}");
        runner.send_result(JobResult::CrashCause(attempt));
        runner.send_result(JobResult::Unavailable(error.to_string()));
        return signals.probe.notify_one();
    }
    let status_error = error.downcast_ref::<StatusError>();
    let unavailability = match status_error.map(|error| (error.status, error.message.as_str())) {
        // The message of a rejection may quote the request, so it is not logged.
        Some((StatusCode::BAD_REQUEST | StatusCode::UNPROCESSABLE_ENTITY, message)) => {
            return runner.send_result(JobResult::Failed(id, Some(message.into())));
        }
        Some((StatusCode::NOT_FOUND | StatusCode::GONE, _)) => Some(format!("{error:#}")),
        _ => match timeout(HEALTH_INTERVAL, runner.server.check_health()).await {
            Ok(Err(error)) => Some(format!("{error:#}")),
            _ => None,
        },
    };
    tracing::warn!(?attempt, "the engine failed a request: {error:#}");
    if let Some(reason) = unavailability {
        runner.send_result(JobResult::Unavailable(reason));
        signals.probe.notify_one();
    }
    runner.send_result(JobResult::Failed(id, None));
}

/// Finds a dead or paused server even while it has no work. A server counts as recovered only
/// if it computes the same blocks as before.
async fn monitor_health(
    runner: Arc<CompletionRunner>,
    description: EngineDescription,
    engine_timeout: Duration,
    signals: Arc<HealthSignals>,
) {
    let server = &runner.server;
    // A gateway may cancel a silent stream before the worker has found its engine hung.
    let is_hung = async || {
        let count_results = || runner.result_count.load(Ordering::Relaxed);
        let initial_count = count_results();
        timeout(engine_timeout, server.describe_engine())
            .await
            .is_err()
            && count_results() == initial_count
    };
    let wait_for_failure = async || loop {
        if timeout(HEALTH_INTERVAL, signals.last_cancelled.notified())
            .await
            .is_ok()
            && is_hung().await
        {
            return "it computed no token within worker.engine_timeout".to_owned();
        }
        match timeout(engine_timeout, server.check_health()).await {
            Ok(Ok(())) => {}
            Ok(Err(error)) => return format!("{error:#}"),
            Err(_) => return "/health did not answer within worker.engine_timeout".to_owned(),
        }
    };
    let check_recovery = async || {
        let mut current = timeout(engine_timeout, server.describe_engine()).await??;
        // On a GPU, vLLM sizes its cache by the free memory, which varies between starts.
        current.block_count = description.block_count;
        if current != description {
            tracing::warn!(?current, expected = ?description, "the engine has changed; restart this worker");
        }
        ensure!(current == description);
        Ok(())
    };
    loop {
        tokio::select! {
            reason = wait_for_failure() => runner.send_result(JobResult::Unavailable(reason)),
            () = signals.probe.notified() => {}
        }
        while check_recovery().await.is_err() {
            sleep(HEALTH_INTERVAL).await;
        }
        runner.send_result(JobResult::Available);
    }
}
