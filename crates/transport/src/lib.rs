//! Connections, authentication and block transfer.
//!
//! A node has one [`Endpoint`] and one listen port. The handshake of each connection states its
//! kind: control messages, fetch streams between workers, or a pool client's requests.

mod advertised_address;
mod authority_file;
mod block_memory;
mod blocking_pool;
mod buffer;
mod certificates;
mod cipher;
mod cluster_identity;
mod connection;
mod control;
mod credentials;
mod data_client;
mod dialer;
mod direct_tls;
mod encrypted_run;
mod endpoint;
mod fetch;
mod handshake;
mod handshake_rate;
mod idle_connections;
mod listener;
mod mesh;
mod metrics;
mod model_identity;
mod payload;
mod pool_query;
mod priority;
mod quota;
mod record_socket;
mod region;
mod run;
mod scheduler_list;
mod scratch;
mod socket;
#[cfg(target_os = "linux")]
mod socket_owner;
mod splice;
mod stack;
#[cfg(test)]
mod stale_dns_tests;
mod stream;
mod timestamp;
mod tls;
mod trimmed_slots;
mod trust;

pub use authority_file::AuthorityFileVerifier;
pub use block_memory::BlockMemory;
pub use blocking_pool::retain_blocking_thread;
pub use buffer::{Buffer, BufferPool, MIN_SLOT_BYTES};
pub use certificates::write_certificates;
pub use cipher::PlaintextReader;
pub use connection::Connection;
pub use credentials::{ApiKeyIndex, list_tenants};
pub use data_client::DataClient;
pub use endpoint::Endpoint;
pub use fetch::FetchStream;
pub use handshake::{Connector, HandshakeRequest, HandshakeResponse, is_corruption, is_mismatch};
pub use listener::DataConnection;
pub use mesh::{FetchMesh, IncomingFetch, OutgoingFetch};
pub use model_identity::ModelIdentity;
pub use pool_query::{PendingPoolQuery, derive_requested_chain};
pub use priority::{MAX_INTERACTIVE_BYTES, deprioritize_current_thread};
pub use quota::{QuotaCharge, QuotaError, TenantQuota};
pub use run::count_leading;
pub use socket::bind_listener;
pub use timestamp::{ReceiveClock, enable_receive_timestamps, measure_request_age};
pub use tls::load_https_config;
pub use trust::create_provider;
