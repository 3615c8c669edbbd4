//! Runs the worker state machine as a process: sockets, timers, threads and files.
//!
//! With small blocks everything but SSD I/O runs on the caller's runtime, which needs one thread.
//! Large blocks and pool clients move to threads that start on first use, so that the caller's
//! runtime keeps only control messages and timers.

mod clock_file;
mod drives;
mod emulation;
mod engine;
mod executors;
mod fetch_traces;
mod inbound;
mod large_copy_lock;
mod memory;
mod memory_limit;
mod metrics;
mod node;
mod options;
mod outbound;
mod role_file;
mod saved_state;
mod shared_fetches;
mod ssd_writes;
mod stall;
mod timer;
pub mod vllm;

use std::fs::File;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::{Router, routing::get};
use kvfleet_admin::{AdminServer, Json};
use kvfleet_config::{Config, NodeOptions};
use kvfleet_model::HardwareProfile;
use kvfleet_protocol::Role;
use kvfleet_transport::Endpoint;
use prometheus_client::registry::Registry;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

pub use engine::{EngineResources, JobRunner, ProcessEngine};
pub use memory_limit::{read_memory_limit, share_memory};
use node::Node;
pub use options::DriverOptions;
use saved_state::SavedState;

/// A hung disk must not delay the exit.
const CLOCK_SAVE_TIMEOUT: Duration = Duration::from_millis(500);

/// Runs a worker with the simulated engine until `shutdown` is cancelled and the worker has drained.
pub async fn run_worker(
    config: Config,
    node_options: NodeOptions,
    options: DriverOptions,
    shutdown: CancellationToken,
) -> Result<()> {
    ensure!(
        (1e-3..=1e6).contains(&options.speed_factor),
        "--speed-factor is {}, but must be between 0.001 and 1000000",
        options.speed_factor
    );
    ensure!(
        config.model.engine == kvfleet_model::EngineKind::Simulated,
        "model.engine is {:?}, so a simulated worker would give wrong answers",
        config.model.engine
    );
    let (engine_config, speed_factor) = (config.clone(), options.speed_factor);
    run_worker_with_engine(config, node_options, options, shutdown, move |resources| {
        engine::create_simulated_engine(&engine_config, speed_factor, resources)
    })
    .await
}

/// Like [`run_worker`] with any engine. `config.model` must have the engine's block geometry.
pub async fn run_worker_with_engine<E: ProcessEngine>(
    mut config: Config,
    node_options: NodeOptions,
    options: DriverOptions,
    shutdown: CancellationToken,
    create_engine: impl FnOnce(EngineResources<E::JobResult>) -> (E, JobRunner<E>),
) -> Result<()> {
    ensure!(
        options.initial_role.is_none() || options.role == Role::Auto,
        "--initial-role needs --role auto, but --role is {}",
        options.role.as_str()
    );
    let description = options
        .describe_deployment
        .map(|describe| describe(&config));
    let description = description.transpose()?.unwrap_or_default();
    ensure!(
        options.data_directories.len() <= HardwareProfile::MAX_SSD_COUNT,
        "--data-dir is given {} times, but the limit is {}",
        options.data_directories.len(),
        HardwareProfile::MAX_SSD_COUNT
    );
    config.hardware.ssd_count = options.data_directories.len().max(1);
    let memory_limit = read_memory_limit()?;
    memory_limit::limit_dram_capacity(&mut config, memory_limit);
    let audit_log = options.audit_log.as_ref().map(|path| {
        let file = File::options().create(true).append(true).open(path);
        file.with_context(|| format!("cannot open --audit-log {}", path.display()))
    });
    let audit_log = audit_log.transpose()?;
    let memory = memory::create_block_memory(&mut config, memory_limit);
    let saved = SavedState::read_directories(&options.data_directories, drives::HANG_TIMEOUT);
    let (clock, is_hung) = (saved.start_clock(), |index| saved.is_directory_hung(index));
    let (store, drives) =
        drives::open_store(&config, &options.data_directories, is_hung, clock.now())?;
    let store = drives::start_scrub(clock.now(), store, &drives, &memory);
    let clock_stop = CancellationToken::new();
    let open_drives = drives.iter().filter(|drive| drive.get_disk().is_some());
    let clock_tasks = JoinSet::from_iter(open_drives.map(|drive| {
        clock_file::save_readings(
            drive.directory.clone(),
            clock,
            config.pool.max_idle_age,
            clock_stop.clone(),
        )
    }));
    let admin = AdminServer::bind(
        node_options.admin_listen,
        &config.security,
        &node_options.reloader,
    )
    .await?;
    let endpoint = Endpoint::bind(&config, &node_options, options.role).await?;
    let info = endpoint.get_info();
    tracing::info!(name = info.name, address = %info.id, admin = %admin.get_address()?, "worker started");

    let mut registry = Registry::default();
    endpoint.register_metrics(&mut registry);
    let node = Node::start(
        &config,
        &options,
        (endpoint, description),
        (store, drives, clock, saved.find_role()),
        memory,
        audit_log,
        create_engine,
    )?;
    let _stop_tasks = node.stopped.clone().drop_guard();
    let drive_tasks = JoinSet::from_iter(
        (0..node.drives.len()).map(|index| drives::monitor_drive(node.clone(), index)),
    );
    let _memory_task = AbortOnDropHandle::new(tokio::spawn(memory::maintain_memory(
        node.clone(),
        config.clone(),
        memory_limit,
    )));
    metrics::register_metrics(&config, &node_options.reloader, &node, &mut registry)?;
    let (health_node, state_node) = (node.clone(), node.clone());
    let get_state = async move || Json(state_node.inspect_worker(|worker, _| worker.get_state()));
    let _admin_task = AbortOnDropHandle::new(tokio::spawn(admin.serve(
        move || health_node.inspect_worker(|worker, now| worker.check_health(now)),
        registry,
        Router::new().route("/state", get(get_state)),
    )));

    let mut event_loop = AbortOnDropHandle::new(tokio::spawn(Arc::clone(&node).run_event_loop()));
    let drain = async {
        shutdown.cancelled().await;
        tracing::info!("draining");
        node.apply_input(|worker, now| worker.start_drain(now));
        node.drained.notified().await;
    };
    let result = tokio::select! {
        () = drain => Ok(()),
        result = &mut event_loop => result.context("the worker's event loop failed")?,
    };
    drop(drive_tasks);
    node.close().await;
    drives::close_drives(&node).await;
    clock_stop.cancel();
    _ = tokio::time::timeout(CLOCK_SAVE_TIMEOUT, clock_tasks.join_all()).await;
    result
}
