//! Identifiers, messages and versioned framing.
//!
//! Nodes exchange [`Message`]s over control connections ([`network`]) and blocks over fetch
//! streams ([`transfer`]). Times in messages are durations from receipt, never timestamps.

pub mod backoff;
pub mod block;
pub mod cache_policy;
pub mod chain;
pub mod cluster_state;
pub mod deletion;
pub mod deletion_fence;
pub mod deletion_log;
pub mod deletion_upgrade;
pub mod deployment;
pub mod description;
pub mod extent;
pub mod framing;
pub mod handover;
pub mod identifiers;
mod known_variants;
pub mod lease;
pub mod location;
pub mod message;
pub mod monitoring;
pub mod network;
pub mod plan;
pub mod pool;
pub mod prompt;
pub mod rate_limit;
pub mod report;
pub mod role;
pub mod status;
pub mod task;
pub mod time;
pub mod traffic;
pub mod transfer;

pub use backoff::*;
pub use block::*;
pub use cache_policy::*;
pub use chain::*;
pub use cluster_state::*;
pub use deletion::*;
pub use deletion_fence::*;
pub use deletion_log::*;
pub use deployment::*;
pub use description::*;
pub use extent::*;
pub use framing::*;
pub use handover::*;
pub use identifiers::*;
pub use lease::*;
pub use location::*;
pub use message::*;
pub use monitoring::*;
pub use network::*;
pub use plan::*;
pub use pool::*;
pub use prompt::*;
pub use rate_limit::*;
pub use report::*;
pub use role::*;
pub use status::*;
pub use task::*;
pub use time::*;
pub use traffic::*;
pub use transfer::*;
