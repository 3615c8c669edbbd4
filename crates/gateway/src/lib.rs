//! The gateway: the HTTP API, the tokenizer and the request state machine.
//!
//! A request passes through `http` (limits and authentication), `preparation` (parsing, tokenizing
//! and hashing, on `cpu_pool`) and `driver`, which runs the state machine in [`requests`]. `answer`
//! writes its tokens in the format of its `api`. `models` knows which deployments serve its name.

mod answer;
mod api;
mod clock;
mod cpu_pool;
mod credentials;
mod driver;
mod error;
mod http;
mod json;
mod metrics;
mod models;
mod monitoring;
mod node;
mod parsing;
mod preparation;
mod priority;
pub mod requests;
mod storage;
mod tokenizer;

pub use models::describe_deployment;
pub use node::run_gateway;
pub use preparation::tokenize_requests;
