//! Connections, authentication and block transfer.
//!
//! A node has one [`Endpoint`] and one listen port. The handshake of each connection states its
//! purpose: control messages, fetch streams between workers, or a pool client's requests.

mod certificates;
mod connection;
mod control;
mod dialer;
mod endpoint;
mod handshake;
mod listener;
mod metrics;
mod socket;
mod tls;

pub use certificates::write_certificates;
pub use connection::Connection;
pub use endpoint::Endpoint;
pub use handshake::{Connector, Purpose};
pub use listener::DataConnection;
pub use socket::bind_listener;
pub use tls::load_https_config;
