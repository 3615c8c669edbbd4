//! What the scheduler records for operators. Nothing here affects a decision.

mod decisions;
mod prefixes;
mod traffic;
mod usage;

pub use crate::planner::Explanation;
pub(crate) use decisions::DecisionLog;
pub use decisions::{DecisionRecord, DecisionResult, PlanState};
pub(crate) use prefixes::PrefixSampler;
pub(crate) use traffic::TrafficHistory;
pub(crate) use usage::{USAGE_WINDOW, UsageMeter};
