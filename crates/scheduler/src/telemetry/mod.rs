//! What the scheduler records for operators. Nothing here affects a plan.

mod areas;
mod decisions;
mod departures;
mod earlier_nodes;
mod gateways;
mod lookups;
mod open_requests;
mod prefixes;
mod traffic;
mod usage;
mod verdict;

pub use crate::planner::{Explanation, ShedCause};
pub(crate) use areas::summarize_areas;
pub(crate) use decisions::DecisionLog;
pub use decisions::{DecisionRecord, DecisionResult, PlanState};
pub(crate) use departures::{Departures, can_be_successor};
pub(crate) use earlier_nodes::EarlierNodes;
pub use earlier_nodes::NodeRecord;
pub(crate) use gateways::GatewayMonitor;
pub(crate) use lookups::{LookupReply, LookupTarget, Lookups};
pub(crate) use prefixes::PrefixSampler;
pub(crate) use traffic::TrafficHistory;
pub(crate) use usage::UsageMeter;
pub(crate) use verdict::apply_verdict;
