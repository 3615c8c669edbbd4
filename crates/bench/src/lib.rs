//! Workloads, the load generator, reports and the history checker.
//!
//! A [`Workload`] yields [`ScheduledRequest`]s. The load generator or the simulator turns each into a
//! [`RequestRecord`], and a [`Recorder`] turns the records into a [`Report`].

mod check;
mod device_time;
mod history;
mod jsonl;
mod load;
mod monitor;
mod number_flags;
mod prompt;
mod record;
mod report;
mod retry;
mod statistics;
mod usage_log;
mod usage_sort;
mod workload;

pub use check::{
    CheckReport, Downtime, Fault, FaultReport, FleetState, RecoveryReport, ViolationKind,
    ViolationSummary, Violations,
};
pub use history::{HistoryWriter, check_histories, read_faults};
pub use load::*;
pub use monitor::{FleetMonitor, MonitoredNode, read_audit_log};
pub use number_flags::parse_share;
pub use prompt::{PromptContent, Segment};
pub use record::{
    AttemptRecord, Call, MissedTarget, Outcome, RequestRecord, RetriedError, Verdict,
};
pub use report::*;
pub use retry::RetryPolicy;
pub use usage_log::{MergedUsage, read_usage_records};
pub use usage_sort::UsageSorter;
pub use workload::*;
