//! The OpenAI-compatible HTTP API.

mod backlog;
mod body;
mod completion;
mod connections;
mod http2;
mod http2_streams;
mod record;
mod response;
mod routes;
mod stream;
#[cfg(test)]
mod tests;
mod threads;

pub(crate) use backlog::grow_receive_buffer;
pub(crate) use connections::serve_connections;
pub(crate) use response::write_token_ids;
pub(crate) use routes::Service;
pub(crate) use threads::HttpThreads;
