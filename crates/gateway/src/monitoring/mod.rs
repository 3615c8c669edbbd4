//! What a gateway tells operators and its load balancer, apart from metrics.

mod health;
mod overload;
mod reporter;
mod request_log;
mod tenants;

pub(crate) use health::Health;
pub(crate) use reporter::{REPORT_INTERVAL, Reporter};
pub(crate) use request_log::{RequestEnd, RequestLog};
pub(crate) use tenants::{TenantCounters, TenantMetrics};
