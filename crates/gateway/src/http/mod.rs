//! The OpenAI-compatible HTTP API.
//!
//! Imports go one way: `server` (connections and HTTP versions), `routes` (headers),
//! `completion` (bodies and answers), and then the other modules, which those three share.

mod backlog;
mod body;
mod completion;
mod connection_state;
mod deletion;
mod descriptor_limit;
mod gzip;
mod meter;
mod pace;
mod rate_headers;
mod record;
mod response;
mod resumption;
mod routes;
mod server;
mod socket;
mod thread_share;

pub(crate) use completion::CompletionHandler;
pub(crate) use record::RecordSinks;
pub(crate) use routes::{MAX_TIMEOUT_MS, Router};
pub(crate) use server::{HttpThreads, serve_connections};
pub(crate) use socket::grow_receive_buffer;
