//! Connections, authentication and block transfer.
//!
//! A node has one [`Endpoint`] and one listen port. The handshake of each connection states its
//! kind: control messages, fetch streams between workers, or a pool client's requests.

mod buffer;
mod certificates;
mod connection;
mod control;
mod credentials;
mod data_client;
mod dialer;
mod endpoint;
mod fetch;
mod handshake;
mod listener;
mod mesh;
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
pub use handshake::{Connector, HandshakeRequest, HandshakeResponse, ModelIdentity, is_mismatch};
pub use listener::DataConnection;
pub use mesh::{FetchMesh, IncomingFetch, OutgoingFetch};
pub use pool_query::{PendingPoolQuery, derive_requested_chain};
pub use priority::{MAX_INTERACTIVE_BYTES, deprioritize_current_thread};
pub use run::{ReceivedChecksum, count_leading};
pub use socket::bind_listener;
pub use timestamp::{ReceiveClock, enable_receive_timestamps};
pub use tls::{create_provider, load_https_config};
