//! Workloads, the load generator, reports and the history checker.
//!
//! A [`Workload`] yields [`Arrival`]s. The load generator or the simulator turns each into a
//! [`RequestRecord`], and a [`Recorder`] turns the records into a [`Report`].

mod check;
mod jsonl;
mod prompt;
mod record;
mod report;
mod workload;

pub use check::{
    CheckReport, Fault, FaultReport, FleetState, RecoveryReport, ViolationKind, ViolationSummary,
    Violations,
};
pub use prompt::{PromptContent, Segment};
pub use record::{AttemptRecord, MissedTarget, Outcome, RequestRecord, Verdict};
pub use report::*;
pub use workload::*;
