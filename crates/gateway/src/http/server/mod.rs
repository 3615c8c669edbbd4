//! Accepts client connections, and drains them at shutdown.

mod connection;
mod excess;
mod head_errors;
mod http2;
mod http2_streams;
mod read_buffer;
#[cfg(test)]
mod tests;
mod threads;

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::OptionFuture;
use kvfleet_config::Config;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use self::connection::Connection;
use self::excess::{ExcessConnections, MAX_EXCESS_COUNT};
pub(crate) use self::threads::HttpThreads;
use super::connection_state::ConnectionState;
use super::routes::Router;
use crate::credentials::CurrentCredentials;

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(10);
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// See [`ConnectionState::acquire_linger_permit`]. Each holds a few kilobytes.
const MAX_LINGERING_STREAM_COUNT: usize = 16_384;

/// Serves until shutdown. Then `/health` fails and every response closes its connection, which
/// moves clients elsewhere during `gateway.drain_delay`. After it, the listener and the idle
/// connections close, and the open requests finish.
pub(crate) async fn serve_connections(
    listener: std::net::TcpListener,
    credentials: CurrentCredentials,
    router: Arc<Router>,
    config: Arc<Config>,
    shutdown: CancellationToken,
    threads: Vec<Handle>,
) -> io::Result<()> {
    let listener = TcpListener::from_std(listener)?;
    let closing = CancellationToken::new();
    let mut tasks = JoinSet::new();
    let mut threads = threads.iter().cycle();
    let linger_permits = Arc::new(Semaphore::new(MAX_LINGERING_STREAM_COUNT));
    let mut excess = ExcessConnections::default();
    let mut spawn_connection = |tasks: &mut JoinSet<()>,
                                excess: &mut ExcessConnections,
                                stream: TcpStream| {
        let counted = router.status.connections.create_guard();
        let state = Arc::new(ConnectionState::new(
            linger_permits.clone(),
            closing.child_token(),
        ));
        let gateway = router.status.get_manager_status().state;
        let worker_count =
            (router.descriptor_limit).record_worker_count(gateway.connected_worker_count as usize);
        router.descriptor_limit.withhold_permits(worker_count);
        let max_open_count = (config.gateway.max_connections)
            .saturating_add(MAX_EXCESS_COUNT)
            .min(
                router
                    .descriptor_limit
                    .count_client_descriptors(worker_count),
            );
        if router.status.connections.get_count() > max_open_count {
            excess.evict_oldest();
        }
        router.charge_new_connection(&state);
        let eviction = (!state.has_permit()).then(|| excess.insert(&state));
        let connection = Connection {
            router: router.clone(),
            config: config.clone(),
            state,
        };
        let (stream, tls_acceptor) = (stream.into_std(), credentials.borrow().tls_acceptor.clone());
        let serve = async move {
            let _counted = counted;
            tokio::select! {
                result = connection.serve_socket(stream, tls_acceptor) => if let Err(error) = result {
                    tracing::debug!(%error, "a client connection failed");
                },
                Some(Ok(())) = OptionFuture::from(eviction) => {}
            }
        };
        tasks.spawn_on(serve, threads.next().expect("there is an HTTP thread"));
    };
    let count_open_requests = || router.status.get_manager_status().state.open_request_count;
    let mut drain_delay = pin!(async {
        shutdown.cancelled().await;
        tracing::info!(open_requests = count_open_requests(), "draining");
        sleep(config.gateway.drain_delay).await;
    });
    let mut is_accept_failing = false;
    loop {
        tokio::select! {
            result = listener.accept() => match result {
                Ok((stream, _)) => {
                    is_accept_failing = false;
                    spawn_connection(&mut tasks, &mut excess, stream);
                }
                Err(error) => {
                    if !std::mem::replace(&mut is_accept_failing, true) {
                        tracing::warn!(%error, "cannot accept a client connection");
                    }
                    // The usual cause is a lack of descriptors.
                    excess.evict_oldest();
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            },
            Some(_) = tasks.join_next() => {}
            () = &mut drain_delay => break,
        }
    }
    // Closing the listener would reset the connections in its backlog.
    while let Some(Ok((stream, _))) = tokio::task::unconstrained(listener.accept()).now_or_never() {
        spawn_connection(&mut tasks, &mut excess, stream);
    }
    drop(listener);
    closing.cancel();

    // Each connection ends by its own timeouts.
    while tasks.join_next().await.is_some() {}
    // Background responses have no connection, and end by their deadlines.
    let has_running_requests =
        || router.status.active_requests.get_count() > router.status.waiting_responses.get_count();
    loop {
        while has_running_requests() {
            sleep(DRAIN_POLL_INTERVAL).await;
        }
        router.erase_orphaned_prompts().await;
        // A waiting response may have started during the erasure.
        if !has_running_requests() {
            return Ok(());
        }
    }
}
