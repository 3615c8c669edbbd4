//! Assembles a gateway process.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, ensure};
use axum::routing::get;
use kvfleet_admin::{AdminServer, Json};
use kvfleet_config::{Config, NodeOptions, SecurityConfig};
use kvfleet_protocol::Role;
use kvfleet_transport::{Endpoint, bind_listener, enable_receive_timestamps};
use prometheus_client::registry::Registry;
use tokio_util::sync::CancellationToken;

use crate::cpu_pool::{CpuPool, MAX_LONG_STEP_COUNT};
use crate::credentials::watch_credentials;
use crate::driver::Driver;
use crate::http::{
    CompletionHandler, HttpThreads, RecordSinks, Router, grow_receive_buffer, serve_connections,
};
use crate::metrics::Metrics;
use crate::models::ModelDiscovery;
use crate::monitoring::{GatewayStatus, Reporter, RequestLog, Tracer, UsageLog};
use crate::priority::raise_thread_priority;
use crate::storage::ResponseStore;

/// The most threads for HTTP, and for preparing prompts.
const MAX_THREAD_COUNT: usize = 8;
/// A prompt may wait for the tokenizer for the TTFT target divided by this.
const TOKENIZER_WAIT_DIVISOR: u32 = 4;

/// Serves the HTTP API on `http_address`. When `shutdown` is cancelled, it finishes the open
/// requests and returns.
///
/// The caller's runtime carries only the state machine and the control network. Clients are served
/// on other threads, so that their load delays neither admission nor heartbeats.
pub async fn run_gateway(
    config: Config,
    options: NodeOptions,
    http_address: SocketAddr,
    shutdown: CancellationToken,
) -> anyhow::Result<()> {
    let security = &config.security;
    check_exposure(http_address, security)?;
    let credentials = watch_credentials(security, &options.reloader)?;
    // Loading blocks, so it precedes everything that peers or clients could wait for.
    let models = ModelDiscovery::new(&config)?;
    let store = ResponseStore::open(&config.gateway)?.map(Arc::new);
    let listener = bind_listener(http_address)
        .with_context(|| format!("cannot listen on --http-listen {http_address}"))?
        .into_std()?;
    // Before any client connects, since a connection inherits the listener's socket options.
    grow_receive_buffer(&listener).context("cannot set SO_RCVLOWAT on --http-listen")?;
    enable_receive_timestamps(&listener).context("cannot set SO_TIMESTAMP on --http-listen")?;
    let admin_server = AdminServer::bind(options.admin_listen, security, &options.reloader).await?;
    let endpoint = Endpoint::bind(&config, &options, Role::Gateway).await?;
    tracing::info!(
        name = endpoint.get_info().name,
        http = %listener.local_addr()?,
        admin = %admin_server.get_address()?,
        "gateway started"
    );

    let mut registry = Registry::default();
    endpoint.register_metrics(&mut registry);
    let status = GatewayStatus::new(shutdown.clone());
    let metrics = Arc::new(Metrics::new(&mut registry, status.clone()));
    let log = Arc::new(RequestLog::new(config.scheduler.decision_history));
    let (name, dropped_records) = (
        endpoint.get_info().name.clone(),
        metrics.dropped_usage_records.clone(),
    );
    let usage_log = (config.gateway.usage_log.as_ref())
        .map(|location| UsageLog::open(location, &name, dropped_records))
        .transpose()?;
    let tracer = Tracer::start(&config.gateway, &name)?;
    let reporter = Reporter::new(status.clone(), log.clone());
    let (mut driver, submitter) = Driver::new(&config, endpoint, status.clone(), reporter, models);
    let sinks = Arc::new(RecordSinks {
        clock: submitter.clock,
        metrics: metrics.clone(),
        log,
        usage_log,
        tracer,
    });
    driver.store_directory = store.as_ref().and_then(|store| store.get_directory());
    let lease_tasks = driver.subscribe_lease_tasks();
    let driver = tokio::spawn(driver.run());
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    // One thread stays free of long prompts. An extra thread for that adds no CPU time.
    let pool_core_count = (core_count - 1).clamp(2, MAX_THREAD_COUNT);
    let thread_count = pool_core_count.max(MAX_LONG_STEP_COUNT + 1);
    let max_wait = config.requests.first_token_target / TOKENIZER_WAIT_DIVISOR;
    let cpu_pool = CpuPool::start(
        thread_count,
        max_wait * pool_core_count as u32 / thread_count as u32,
    )?;
    // After the pool has started, since tokenizing must not delay other processes.
    raise_thread_priority();
    let http_threads = HttpThreads::start(match config.gateway.http_threads {
        0 => core_count.min(MAX_THREAD_COUNT),
        thread_count => thread_count,
    })?;
    let config = Arc::new(config);
    let completions = CompletionHandler::new(config.clone(), cpu_pool, submitter, store, metrics);
    let router = Router::new(
        config.clone(),
        credentials.clone(),
        status.clone(),
        completions,
        sinks.clone(),
    );
    router.add_reload_hooks(&options.reloader)?;
    let router = Arc::new(router);
    http_threads.handles[0].spawn(Router::serve_lease_tasks(
        Arc::downgrade(&router),
        lease_tasks,
    ));
    // The accept loop runs on the first HTTP thread.
    let server = http_threads.handles[0].spawn(serve_connections(
        listener,
        credentials,
        router,
        config,
        shutdown,
        http_threads.handles.clone(),
    ));

    let get_state = {
        let status = status.clone();
        async move || Json(status.get_manager_status().state)
    };
    let routes = axum::Router::new().route("/state", get(get_state));
    tokio::select! {
        () = admin_server.serve(move || status.check_health().is_ok(), registry, routes) => {}
        result = server => result??,
    }
    drop(http_threads);
    driver.await?;
    sinks.usage_log.iter().for_each(UsageLog::close);
    sinks.tracer.iter().for_each(Tracer::close);
    Ok(())
}

fn check_exposure(http_address: SocketAddr, security: &SecurityConfig) -> anyhow::Result<()> {
    ensure!(
        http_address.ip().to_canonical().is_loopback()
            || (security.certificate_directory.is_some() && !security.api_keys.is_empty()),
        "--http-listen {http_address} is beyond loopback, which requires both \
         security.certificate_directory and security.api_keys"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use kvfleet_config::ApiKey;

    use super::*;

    #[test]
    fn listening_beyond_loopback_needs_both_tls_and_keys() {
        for (has_tls, has_keys) in [(false, false), (true, false), (false, true), (true, true)] {
            let key = ApiKey::new("key", "tenant");
            let security = SecurityConfig {
                certificate_directory: has_tls.then(|| "certificates".into()),
                api_keys: has_keys.then_some(key).into_iter().collect(),
                ..SecurityConfig::default()
            };
            let is_allowed =
                |address: &str| check_exposure(address.parse().unwrap(), &security).is_ok();
            assert!(is_allowed("127.1.2.3:8000") && is_allowed("[::1]:8000"));
            assert_eq!(is_allowed("0.0.0.0:8000"), has_tls && has_keys);
            assert_eq!(is_allowed("[::]:8000"), has_tls && has_keys);
        }
    }
}
