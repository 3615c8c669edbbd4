//! Incoming connections.

use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

use crate::connection::Connection;
use crate::control::{ControlContext, Origin, spawn_control_task};
use crate::handshake::{Acceptor, MAX_HANDSHAKE_BYTES, Peer, is_mismatch};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// The pause after `accept` fails, as it does when file descriptors run out.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// An authenticated connection that is not a control connection. Its welcome goes out with the
/// first flush.
pub enum DataConnection {
    Fetch(Connection),
    Pool {
        connection: Connection,
        tenant: String,
    },
}

pub(crate) struct ListenerContext {
    pub acceptor: Acceptor,
    pub control: Arc<ControlContext>,
    pub data_handler: OnceLock<Box<dyn Fn(DataConnection) + Send + Sync>>,
}

pub(crate) async fn run_listener(listener: TcpListener, shared: Arc<ListenerContext>) {
    loop {
        let (socket, address) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => continue,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let shared = shared.clone();
        tokio::spawn(async move {
            let result = timeout(HANDSHAKE_TIMEOUT, dispatch_connection(socket, &shared)).await;
            if let Err(error) = result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                if is_mismatch(&error) {
                    let failure_count = shared.control.metrics.handshake_failures.inc() + 1;
                    // A misconfigured peer retries forever, so the log thins out.
                    if failure_count.is_power_of_two() {
                        tracing::warn!(%address, %error, failure_count, "refused a connection");
                    }
                }
                tracing::debug!(%address, %error, "an incoming handshake failed");
            }
        });
    }
}

async fn dispatch_connection(socket: TcpStream, shared: &ListenerContext) -> io::Result<()> {
    let (mut connection, peer) = shared.acceptor.accept(socket).await?;
    let data_connection = match peer {
        Peer::Control(node) => {
            // The dialer confirms, so an attempt that it abandoned in the accept queue of a paused
            // node cannot replace its current connection.
            connection.flush().await?;
            connection.read_frame::<()>(MAX_HANDSHAKE_BYTES).await?;
            spawn_control_task(&shared.control, connection, node, Origin::Accepted)?;
            return Ok(());
        }
        Peer::Fetch => DataConnection::Fetch(connection),
        Peer::Pool { tenant } => DataConnection::Pool { connection, tenant },
    };
    if let Some(handler) = shared.data_handler.get() {
        handler(data_connection);
    }
    Ok(())
}
