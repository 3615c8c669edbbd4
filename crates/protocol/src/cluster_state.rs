//! What schedulers replicate beside the deletions: the cluster's id, its members and its roster.
//!
//! Every part has a merge that is commutative and idempotent, so copies converge in any order.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::{LogBounds, LogSegment, LogVersion};

/// A replaced entry is dropped after one to two times this many joins. A scheduler's disk that is
/// older brings back the member, which keeps deletions pending but never completes one.
const REPLACEMENT_RETENTION_JOINS: u64 = 4096;

/// Names one deletion log, from its creation to its loss.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

/// Names one start of a worker's data directory. It is random, and saved there before it is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WorkerId(pub u64);

impl WorkerId {
    /// Returns the id of a worker that has no open directory.
    pub fn from_name(name: &str) -> Self {
        Self(XxHash3_64::oneshot(name.as_bytes()))
    }

    /// Returns the id of a directory of release 0.2.0, until that is converted.
    pub fn from_released_name(name: &str) -> Self {
        Self(XxHash3_64::oneshot_with_seed(1, name.as_bytes()))
    }
}

/// One start of a data directory, as that directory records it.
///
/// Each start replaces the roster entries of the earlier ones that it finds. Two copies that have
/// both started lack each other's starts, so each keeps an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryStart {
    pub id: WorkerId,
    /// Rises while the process writes blocks. So a copy that is made during this start does not
    /// replace it once the original has gone on.
    pub revision: u64,
}

/// Says that a later start of a directory has found this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StartReplacement {
    /// The [`DirectoryStart::revision`] that it found.
    pub revision: u64,
    /// The joins in [`ClusterState::roster_version`] at that time.
    pub join_count: u64,
}

/// Of two entries for one worker the greater holds, except that the last three fields merge separately.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RosterEntry {
    /// Even while the worker may hold blocks, and odd once it is decommissioned.
    pub generation: u32,
    /// The worker has confirmed at least this many deletions. Only the status reads it.
    pub confirmed_count: u64,
    pub name: Arc<str>,
    /// False in the logs of release 0.3.0, whose `confirmed_count` includes the deletions of salts
    /// although the worker has kept their pool values.
    #[serde(default)]
    pub is_count_limited: bool,
    /// The worker has confirmed at least these deletions. Release 0.5.0 saves it only at a disconnection.
    #[serde(default)]
    pub confirmed_version: LogVersion,
    /// The highest known [`DirectoryStart::revision`].
    #[serde(default)]
    pub start_revision: u64,
    #[serde(default)]
    pub replacement: Option<StartReplacement>,
    /// A hash of the process that has left the roster with this generation. Workers without
    /// directories can share an entry, and any other of them may restore it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub departed_process: Option<u64>,
}

impl RosterEntry {
    pub fn new(name: Arc<str>, generation: u32) -> Self {
        Self {
            generation,
            confirmed_count: 0,
            name,
            is_count_limited: false,
            confirmed_version: LogVersion::default(),
            start_revision: 0,
            replacement: None,
            departed_process: None,
        }
    }

    pub fn compute_union(&self, other: Option<&Self>) -> Self {
        let other = other.unwrap_or(self);
        let get_departure = |entry: &Self| (entry.generation, entry.departed_process);
        let mut union = Self {
            departed_process: get_departure(self).max(get_departure(other)).1,
            start_revision: self.start_revision.max(other.start_revision),
            replacement: self.replacement.max(other.replacement),
            ..self.max(other).clone()
        };
        if union.is_replaced() {
            union.confirmed_version = LogVersion::default();
        }
        union
    }

    /// Returns how many deletions the worker is known to have executed.
    pub fn get_confirmed_count(&self) -> u64 {
        if self.is_count_limited {
            self.confirmed_count
        } else {
            0
        }
    }

    pub fn is_member(&self) -> bool {
        self.generation.is_multiple_of(2) && !self.is_replaced()
    }

    pub fn is_replaced(&self) -> bool {
        (self.replacement).is_some_and(|replacement| replacement.revision >= self.start_revision)
    }
}

pub type SchedulerNames = BTreeSet<Arc<str>>;

/// The schedulers whose majority decides.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogMembership {
    pub generation: u64,
    pub names: SchedulerNames,
}

/// A part of a state is a state too, and describes a change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ClusterState {
    /// A random number for each separately created log that is merged into this one.
    pub origins: BTreeSet<u64>,
    /// More than one during a change. Those before the first are retired.
    pub memberships: BTreeSet<LogMembership>,
    /// For each sign of a lost log, whether an operator has confirmed the roster since. The
    /// creation of a log is such a sign, because it looks the same after the loss of every disk.
    pub losses: BTreeMap<u64, bool>,
    /// The same for each scheduler process that started together with a majority. Any disk may be
    /// an old one, so such a majority may have lost a join without any sign.
    pub restarts: BTreeMap<u64, bool>,
    pub roster: BTreeMap<WorkerId, RosterEntry>,
    /// Counts the workers that each scheduler process has added to `roster`. Followers remember
    /// it, which reveals a roster that has gone back in time.
    pub roster_version: LogVersion,
}

impl ClusterState {
    /// Two logs that merge get a third id, because neither's workers are known to be current.
    pub fn get_cluster_id(&self) -> Option<ClusterId> {
        let origins = self.origins.iter().copied();
        origins.reduce(u64::wrapping_add).map(ClusterId)
    }

    pub fn is_roster_unconfirmed(&self) -> bool {
        (self.losses.values().chain(self.restarts.values())).any(|is_confirmed| !is_confirmed)
    }

    /// Returns the key in `losses` for the creation of the log `origin`. It differs from that log's
    /// cluster id, which is the key for its loss.
    pub fn get_creation_key(origin: u64) -> u64 {
        !origin
    }

    /// Returns the keys in `losses` of the creations that no operator has confirmed.
    pub fn list_unconfirmed_creations(&self) -> Vec<u64> {
        let keys = self.origins.iter().copied().map(Self::get_creation_key);
        Vec::from_iter(keys.filter(|key| self.losses.get(key) == Some(&false)))
    }

    /// Returns whether an unconfirmed sign of a loss is more than the log's creation.
    pub fn has_unconfirmed_loss(&self) -> bool {
        let unconfirmed = self.losses.values().filter(|&is_confirmed| !is_confirmed);
        unconfirmed.count() > self.list_unconfirmed_creations().len()
    }

    /// Returns a membership of `names` that follows every known one.
    pub fn create_membership(&self, names: SchedulerNames) -> LogMembership {
        let last = self.memberships.last();
        let generation = last.map_or(0, |last| last.generation.saturating_add(1));
        LogMembership { generation, names }
    }

    /// Merges `other`. Returns `None` if nothing has changed, and otherwise the workers whose
    /// entries have changed or were dropped.
    pub fn merge(&mut self, other: &Self) -> Option<Vec<WorkerId>> {
        let previous = self.copy_without_roster();
        self.origins.extend(&other.origins);
        let first = self.memberships.first().max(other.memberships.first());
        let memberships = self.memberships.union(&other.memberships);
        self.memberships = (memberships.filter(|&entry| Some(entry) >= first).cloned()).collect();
        for (own, others) in [
            (&mut self.losses, &other.losses),
            (&mut self.restarts, &other.restarts),
        ] {
            for (&key, &is_confirmed) in others {
                *own.entry(key).or_default() |= is_confirmed;
            }
        }
        self.roster_version.merge(&other.roster_version);
        let mut changed_ids = Vec::new();
        for (&id, entry) in &other.roster {
            let union = entry.compute_union(self.roster.get(&id));
            if self.roster.get(&id) != Some(&union) {
                self.roster.insert(id, union);
                changed_ids.push(id);
            }
        }
        let period = self.get_retention_period();
        if period != previous.get_retention_period() {
            let is_expired = |_: &_, entry: &mut RosterEntry| {
                entry.is_replaced()
                    && (entry.replacement).is_some_and(|replacement| {
                        replacement.join_count / REPLACEMENT_RETENTION_JOINS + 1 < period
                    })
            };
            changed_ids.extend(self.roster.extract_if(.., is_expired).map(|(id, _)| id));
        }
        (!changed_ids.is_empty() || previous != self.copy_without_roster()).then_some(changed_ids)
    }

    fn get_retention_period(&self) -> u64 {
        self.roster_version.count_records() / REPLACEMENT_RETENTION_JOINS
    }

    pub fn copy_without_roster(&self) -> Self {
        Self {
            origins: self.origins.clone(),
            memberships: self.memberships.clone(),
            losses: self.losses.clone(),
            restarts: self.restarts.clone(),
            roster: BTreeMap::new(),
            roster_version: self.roster_version.clone(),
        }
    }
}

/// What one scheduler has gained since its last message on this connection.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ReplicaSync {
    pub state: ClusterState,
    pub bounds: LogBounds,
    pub segments: Vec<LogSegment>,
    /// Present if the receiver now has every record of the sender.
    pub progress: Option<ReplicaProgress>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ReplicaProgress {
    /// The sender's latest round.
    pub round: u64,
    /// The sender has saved all that the receiver had when it started this round.
    pub answered_round: u64,
    /// Since it started, the sender has merged the logs of all members, or has proof that its disk is current.
    pub is_recovered: bool,
    /// The records that a majority has saved.
    pub accepted_version: LogVersion,
    /// The records that every member has saved.
    pub replicated_version: LogVersion,
    /// The [`ClusterState::roster_version`] that a majority has saved.
    pub accepted_roster_version: LogVersion,
    /// The last process of the receiver's name that the sender had met before the receiver.
    pub previous_incarnation: Option<u64>,
    /// The schedulers in the sender's configuration, if it reaches them all.
    pub listed_names: Option<SchedulerNames>,
}
