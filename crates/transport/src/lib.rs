//! Connections, authentication and block transfer.
//!
//! A node has one [`Endpoint`] and one listen port. The handshake of each connection states its
//! purpose: control messages, fetch streams between workers, or a pool client's requests.

mod buffer;
mod certificates;
mod connection;
mod control;
mod credentials;
mod data_client;
mod deferred_read;
mod dialer;
mod endpoint;
mod fetch;
mod handshake;
mod listener;
mod metrics;
mod pool_query;
mod priority;
mod region;
mod run;
mod scheduler_list;
mod socket;
mod splice;
mod timestamp;
mod tls;

pub use buffer::{Buffer, BufferPool, MIN_SLOT_BYTES};
pub use certificates::write_certificates;
pub use connection::Connection;
pub use credentials::find_tenant;
pub use data_client::DataClient;
pub use endpoint::Endpoint;
pub use fetch::FetchStream;
pub use handshake::{Connector, Purpose, Welcome, is_mismatch};
pub use listener::DataConnection;
pub use pool_query::{PendingPoolQuery, derive_requested_chain};
pub use priority::{MAX_INTERACTIVE_BYTES, deprioritize_current_thread};
pub use run::{ReceivedChecksum, count_leading};
pub use socket::bind_listener;
pub use timestamp::{ReceiveClock, enable_receive_timestamps};
pub use tls::{create_provider, load_https_config};
