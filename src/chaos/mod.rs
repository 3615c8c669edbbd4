//! Fault injection into a local cluster.

mod disk;
mod drain;
mod injector;
mod packet_filter;
mod pins;
mod proxy;
mod resumed_choices;
mod schedule;
mod slow_disk;

pub use injector::{Injector, needs_proxies};
pub use resumed_choices::run_resuming_clients;
pub use schedule::generate_faults;
