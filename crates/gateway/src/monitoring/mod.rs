//! What a gateway tells operators and its load balancer, apart from metrics.

mod overload;
mod reporter;
mod request_log;
mod status;
mod tenants;

pub(crate) use reporter::{REPORT_INTERVAL, Reporter};
pub(crate) use request_log::{RequestEnd, RequestLog};
pub(crate) use status::{CountGuard, GatewayStatus, GuardCount};
pub(crate) use tenants::{TenantCounters, TenantMetrics};
