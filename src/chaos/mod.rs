//! Fault injection into a local cluster.

mod disk;
mod drain;
mod injector;
mod packet_filter;
mod pins;
mod proxy;
mod schedule;
mod slow_disk;

pub use injector::{Injector, needs_proxies};
pub use schedule::generate_faults;
