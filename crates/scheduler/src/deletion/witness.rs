//! Proves that a restarted scheduler's disk is current, without the logs of all members.
//!
//! The last write of a recovered process names it and one running peer, the *witness*. No later
//! process of that scheduler is recovered without the witness's answer while the members stay the
//! same. So if the witness has met no process between the stopped one and the new one, that write is
//! the last that any majority has counted. This holds for a snapshot too.

use std::collections::BTreeMap;
use std::sync::Arc;

use kvfleet_protocol::LogMembership;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct CleanStop {
    pub incarnation: u64,
    /// The only membership at that time. It has both the scheduler and the witness.
    pub membership: LogMembership,
    pub witness_name: Arc<str>,
    pub witness_incarnation: u64,
}

/// The processes of each peer, in the order of their first connections to this process.
#[derive(Default)]
pub(super) struct PeerIncarnations(BTreeMap<Arc<str>, Vec<u64>>);

impl PeerIncarnations {
    pub fn record_connection(&mut self, name: Arc<str>, incarnation: u64) {
        let incarnations = self.0.entry(name).or_default();
        if !incarnations.contains(&incarnation) {
            incarnations.push(incarnation);
        }
    }

    pub fn has_name(&self, name: &str) -> bool {
        self.0.contains_key(name)
    }

    pub fn find_predecessor(&self, name: &str, incarnation: u64) -> Option<u64> {
        let &[previous, last] = self.0.get(name)?.last_chunk()?;
        (last == incarnation).then_some(previous)
    }
}
