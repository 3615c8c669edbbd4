//! Runs the scheduler as a process.
//!
//! The decision thread owns the state machine, and a second thread runs its planner. A few serve the
//! sockets of gateways and other schedulers, a few those of workers, and one relays between the latter and the first.
//! The caller's runtime does handshakes, pool clients and the admin port.

mod decision_loop;
mod deletion_metrics;
mod deployment_metrics;
mod inspector;
mod log_writer;
mod lookup;
mod metrics;
mod node_list;
mod planner_thread;
mod relay;
mod routes;
mod socket_threads;
mod traffic_rules;

use std::path::PathBuf;

use anyhow::Context;
use kvfleet_admin::AdminServer;
use kvfleet_config::{Config, NodeOptions};
use kvfleet_protocol::{Clock, Role};
use kvfleet_transport::Endpoint;
use prometheus_client::registry::Registry;
use tokio::sync::{mpsc, oneshot, watch};
use tokio_util::sync::CancellationToken;

use crate::Scheduler;
use crate::deletion::{DurableLog, LogDirectory};
use crate::status::Overview;
use decision_loop::DecisionLoop;
use inspector::Inspector;
use metrics::DecisionMetrics;
use planner_thread::PlannerThread;
use relay::Relay;
use socket_threads::SocketThreads;
pub use traffic_rules::release_saved_labels;

/// Admin requests beyond this number wait in their HTTP handlers.
const INSPECTION_QUEUE_CAPACITY: usize = 16;

/// Runs until `shutdown` is cancelled. A scheduler holds nothing to hand over, so it stops after
/// a last write to its log.
///
/// Without `data_directory`, it keeps no deletion log and accepts no deletion.
pub async fn run_scheduler(
    config: Config,
    options: NodeOptions,
    data_directory: Option<PathBuf>,
    shutdown: CancellationToken,
) -> anyhow::Result<()> {
    let opened = data_directory.as_deref().map(LogDirectory::open);
    let (log_directory, saved_log) = opened.transpose()?.unzip();
    let mut rules = traffic_rules::read_rules(data_directory.as_deref());
    let logged_rules = (saved_log.as_ref()).map(|log| log.metadata.get_traffic_rules().clone());
    // A restored backup has only the log, and a directory of release 0.5.0 only the file.
    let saved_rules = logged_rules.clone().filter(|logged| *logged == rules);
    rules.merge_rules(&logged_rules.unwrap_or_default());
    let admin =
        AdminServer::bind(options.admin_listen, &config.security, &options.reloader).await?;
    let cluster_id = (saved_log.as_ref()).and_then(|log| log.metadata.get_state().get_cluster_id());
    let has_disk = saved_log.is_some();
    let mut endpoint =
        Endpoint::bind_and_dial(&config, &options, Role::Scheduler, has_disk, cluster_id).await?;
    let mut socket_threads = SocketThreads::default();
    let relay_runtime = socket_threads.start_threads(&endpoint)?;
    tracing::info!(
        name = ?endpoint.get_info().name,
        address = %endpoint.get_listen_address(),
        admin_url = %format_args!("http://{}", admin.get_address()?),
        "the scheduler is listening"
    );

    let (overview_sender, overview) = watch::channel(Overview::default());
    let (inspection_sender, inspections) = mpsc::channel(INSPECTION_QUEUE_CAPACITY);
    let inspector = Inspector {
        scheduler_name: endpoint.get_info().name.clone(),
        inspections: inspection_sender,
    };
    let mut registry = Registry::default();
    endpoint.register_metrics(&mut registry);
    let metrics = DecisionMetrics::register(&mut registry, overview.clone());
    let workers = endpoint.split_off_workers();
    let clock = Clock::start();
    let log = saved_log.map(|saved| DurableLog {
        name: endpoint.get_info().name.clone(),
        incarnation: endpoint.get_info().incarnation,
        saved,
    });
    let log_writer =
        log_directory.map(|directory| log_writer::spawn_log_writer(directory, inspector.clone()));
    deletion_metrics::register_deletion_metrics(&mut registry, inspector.clone());
    deployment_metrics::register_deployment_metrics(&mut registry, inspector.clone());
    let mut scheduler = Scheduler::new(&config, rand::random(), clock.now(), log);
    scheduler.set_clock_origin(std::time::UNIX_EPOCH.elapsed().unwrap_or_default());
    scheduler.set_listed_count(endpoint.count_schedulers());
    scheduler.merge_traffic_rules(&rules);
    if let Some(directory) = data_directory.clone() {
        let records = node_list::read_records(&directory);
        scheduler.restore_nodes(clock.now(), records.clone());
        tokio::spawn(node_list::save_changes(
            inspector.clone(),
            directory,
            records,
        ));
    }
    let index = scheduler.get_index().clone();
    let (relay, relay_task) = Relay::spawn(&relay_runtime, workers, index);
    let decision_loop = DecisionLoop {
        clock,
        planner: PlannerThread::spawn(&scheduler, clock)?,
        scheduler,
        gateways: endpoint,
        workers: relay,
        inspections,
        overview: overview_sender,
        metrics,
        log_writer: log_writer.transpose()?,
        state: Default::default(),
    };

    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .build()?;
    let (end_sender, end_receiver) = oneshot::channel();
    std::thread::Builder::new()
        .name("decisions".to_owned())
        .spawn(move || {
            runtime.block_on(decision_loop.run(shutdown));
            let _ = end_sender.send(());
        })?;

    let rule_router = traffic_rules::create_router(inspector.clone(), data_directory, saved_rules);
    let is_healthy = move || overview.borrow().is_ready;
    tokio::select! {
        () = admin.serve(is_healthy, registry, routes::create_router(inspector).merge(rule_router)) => {
            anyhow::bail!("the admin server stopped")
        }
        result = end_receiver => result.context("the decision thread panicked")?,
    }
    relay_task.await?.close().await;
    Ok(())
}
