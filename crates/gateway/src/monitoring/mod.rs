//! What a gateway tells operators and its load balancer.

mod attempt_spans;
mod overload;
mod reporter;
mod request_log;
mod status;
mod tenants;
mod tracer;
mod usage_file;
mod usage_log;
mod usage_sync;

pub(crate) use attempt_spans::AttemptSpans;
pub(crate) use reporter::{REPORT_INTERVAL, Reporter};
pub(crate) use request_log::{RequestEnd, RequestLog};
pub(crate) use status::{CountGuard, GatewayStatus, GuardCount};
pub(crate) use tenants::TenantMetrics;
pub(crate) use tracer::{SpanParent, Tracer};
pub(crate) use usage_log::UsageLog;
