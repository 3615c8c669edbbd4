//! The admin port of a node: `/health`, `/metrics` and the node's own routes.

mod client;
mod json;
mod server;

pub use client::{AdminClient, Unauthorized};
pub use json::Json;
pub use server::{AdminServer, ClientSocket};
