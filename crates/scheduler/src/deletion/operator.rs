//! What an operator sees of the log, and declares about the nodes.

use std::collections::BTreeSet;

use kvfleet_protocol::{HandoverMessage, Message, NetworkCommand, NodeId, RosterEntry, WorkerId};
use serde::{Deserialize, Serialize};

use super::DeletionService;
use super::follower::{Follower, Verification};
use super::followers::iter_declaration_ids;
use super::requests::check_roster;

/// Whether a worker must confirm deletions, as one scheduler sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RosterState {
    Unknown,
    Connected,
    /// It is connected, but cannot open its data directory.
    Unusable,
    /// Several connected workers have the name.
    Ambiguous,
    Absent,
    /// It has joined or is decommissioned, but no majority of the schedulers has saved that yet.
    Saving,
    Decommissioned,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct DeletionStatus {
    /// Why this scheduler accepts no deletion.
    pub obstacle: Option<String>,
    /// The schedulers that keep the log.
    pub members: Vec<String>,
    /// `members` has both the old and the new ones.
    pub is_changing_members: bool,
    /// The members that are not connected to this one.
    pub missing_members: Vec<String>,
    /// The other members that have not saved a change within seconds.
    pub unresponsive_members: Vec<String>,
    /// The workers that may hold blocks, once for each data directory.
    pub roster: Vec<String>,
    /// The ids of the members that are known by a data directory, and not by their name.
    pub directory_ids: Vec<WorkerId>,
    /// Those of `roster` that are not connected to this scheduler.
    pub absent_workers: Vec<String>,
    /// Those of `roster` that cannot write to their data directories.
    pub disk_error_workers: Vec<String>,
    /// The connected workers that run without some of their data directories.
    pub lost_drive_workers: Vec<String>,
    /// Those of them with a lost directory that the saved roster lacks. They prevent its confirmation.
    pub unlisted_drive_workers: Vec<String>,
    /// Those of `roster` that have not confirmed every accepted deletion.
    pub unconfirmed_workers: Vec<String>,
    pub is_roster_unconfirmed: bool,
    /// The roster is unconfirmed only because the log is new.
    pub is_roster_new: bool,
    /// The roster is unconfirmed only because most schedulers have restarted at once.
    pub has_majority_restarted: bool,
    /// The workers with directories of release 0.2.0, whose blocks are misses until the roster is confirmed.
    pub unconverted_workers: Vec<String>,
    #[serde(flatten)]
    pub totals: DeletionTotals,
}

impl DeletionStatus {
    /// Returns whether a connected worker's verification is unfinished, and needs no operator.
    pub fn is_verifying_workers(&self) -> bool {
        self.totals.unverified_worker_count > self.unconverted_workers.len() as u64
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct DeletionTotals {
    /// Since the log was created.
    pub accepted_count: u64,
    /// The deletions that the worker which is furthest behind has not confirmed.
    pub pending_count: u64,
    /// The deletions that are not truncated.
    pub retained_count: u64,
    /// The connected workers that do not use their disks yet.
    pub unverified_worker_count: u64,
}

impl DeletionService {
    pub fn get_status(&self) -> DeletionStatus {
        let storage = &self.replica.storage;
        let (state, older_version) = (storage.get_state(), &self.recent_versions[0]);
        let accepted_count = storage.get_accepted_version().count_records();
        let missing_members = self.replica.list_missing_members(0);
        let mut unresponsive_members = self.replica.list_missing_members(self.recent_rounds[0]);
        unresponsive_members.retain(|name| !missing_members.contains(name));
        let has_confirmed = |entry: &RosterEntry| entry.get_confirmed_count() >= accepted_count;
        let confirmations = check_roster(older_version, has_confirmed, storage, &self.followers);
        let followers = || self.followers.iter().map(|(_, follower)| follower);
        let workers = || followers().filter_map(Follower::get_worker_state);
        let absent_ids = self.followers.list_absent_members(state);
        let absent_entries = || absent_ids.iter().map(|id| &state.roster[id]);
        let absent_counts = absent_entries().map(RosterEntry::get_confirmed_count);
        let confirmed_counts = (self.followers.iter_members(state))
            .filter_map(|(_, follower)| Some(&follower.get_worker_state()?.confirmed_version))
            .filter(|version| !version.includes(older_version))
            .map(|version| version.count_records())
            .chain(absent_counts);
        let unconverted_workers = followers().filter(|follower| {
            follower.is_awaiting_conversion(&self.replica)
                && follower.verification == Some(Verification::Deferred)
        });
        let disk_error_workers = followers().filter(|follower| {
            (follower.get_worker_state()).is_some_and(|state| state.has_disk_error)
        });
        let member_names = state.memberships.iter().flat_map(|entry| &entry.names);
        let entries = state.roster.values().filter(|entry| entry.is_member());
        let mut roster = Vec::from_iter(entries.map(|entry| entry.name.to_string()));
        let unlisted_drive_workers = Vec::from_iter(
            (self.followers.iter_unlisted_directories(state)).map(ToString::to_string),
        );
        roster.extend_from_slice(&unlisted_drive_workers);
        roster.sort_unstable();
        let is_start_unconfirmed = state.is_roster_unconfirmed() && !state.has_unconfirmed_loss();
        let is_log_new = !state.list_unconfirmed_creations().is_empty();
        DeletionStatus {
            obstacle: self.describe_obstacle().or_else(|| {
                let is_overdue = !self.replica.is_complete(self.recent_rounds[0]);
                is_overdue.then(|| "too few schedulers have saved the log".to_owned())
            }),
            members: Vec::from_iter(BTreeSet::from_iter(member_names.map(ToString::to_string))),
            is_changing_members: state.memberships.len() > 1,
            missing_members,
            unresponsive_members,
            roster,
            directory_ids: (state.roster.iter())
                .filter(|(id, entry)| {
                    let name_ids = [
                        WorkerId::from_name(&entry.name),
                        WorkerId::from_released_name(&entry.name),
                    ];
                    entry.is_member() && !name_ids.contains(id)
                })
                .map(|(&id, _)| id)
                .collect(),
            absent_workers: absent_entries()
                .map(|entry| entry.name.to_string())
                .chain(unlisted_drive_workers.iter().cloned())
                .collect(),
            unlisted_drive_workers,
            disk_error_workers: disk_error_workers
                .map(|follower| follower.name.to_string())
                .collect(),
            lost_drive_workers: followers()
                .filter(|follower| {
                    (follower.get_worker_state())
                        .is_some_and(|state| state.lost_directory_count > 0)
                })
                .map(|follower| follower.name.to_string())
                .collect(),
            unconfirmed_workers: confirmations.unconfirmed_workers,
            is_roster_unconfirmed: confirmations.is_roster_unconfirmed,
            is_roster_new: is_start_unconfirmed && is_log_new,
            has_majority_restarted: is_start_unconfirmed && !is_log_new,
            unconverted_workers: unconverted_workers
                .map(|follower| follower.name.to_string())
                .collect(),
            totals: DeletionTotals {
                accepted_count,
                pending_count: accepted_count
                    .saturating_sub(confirmed_counts.min().unwrap_or(u64::MAX)),
                retained_count: storage.get_log().count_retained_records(),
                unverified_worker_count: workers()
                    .filter(|worker| worker.verified_generation.is_none())
                    .count() as u64,
            },
        }
    }

    /// Sets the number of listed addresses. It exceeds that of [`Self::set_scheduler_count`] while
    /// several lead to one scheduler.
    pub fn set_address_count(&mut self, address_count: usize) {
        self.replica.set_address_count(address_count);
    }

    /// Returns the names that are only those of decommissioned workers.
    pub fn list_decommissioned_names(&self) -> BTreeSet<&str> {
        let entries = || self.replica.storage.get_state().roster.values();
        let removed = entries().filter(|entry| !entry.is_member() && !entry.is_replaced());
        let mut names = BTreeSet::from_iter(removed.map(|entry| &*entry.name));
        for entry in entries().filter(|entry| entry.is_member()) {
            names.remove(&*entry.name);
        }
        names
    }

    /// A name has several directories after a disk was replaced. The state is that of the connected
    /// one, or else of an absent one. A caller repeats this while it is `Saving`.
    pub fn poll_roster_state(&mut self, worker_name: &str) -> RosterState {
        let roster = &self.replica.storage.get_state().roster;
        let is_member = (roster.values())
            .filter(|entry| &*entry.name == worker_name && !entry.is_replaced())
            .map(|entry| entry.is_member())
            .max();
        match self.list_connected_workers(worker_name)[..] {
            [] => {}
            [(_, worker)] if worker.has_unusable_directory() => return RosterState::Unusable,
            [(_, worker)] => {
                return match worker
                    .get_worker_state()
                    .and_then(|state| state.verified_generation)
                {
                    Some(_) => RosterState::Connected,
                    None => RosterState::Saving,
                };
            }
            _ => return RosterState::Ambiguous,
        }
        let leaving_id = self.followers.iter().find_map(|(id, follower)| {
            let entry = roster.get(&follower.get_worker_id()?)?;
            (&*follower.name == worker_name && entry.is_member()).then_some(id)
        });
        match (leaving_id, is_member) {
            (Some(id), _) => {
                self.followers.repeat_verification(id, &mut self.replica);
                return RosterState::Saving;
            }
            (None, Some(true)) => return RosterState::Absent,
            (None, Some(false)) => {}
            (None, None) => return RosterState::Unknown,
        }
        match self.replica.poll_state_saved() {
            true => RosterState::Decommissioned,
            false => RosterState::Saving,
        }
    }

    pub fn find_connected_worker(&self, worker_name: &str) -> Option<NodeId> {
        match self.list_connected_workers(worker_name)[..] {
            [(id, worker)] if !worker.has_unusable_directory() => Some(id),
            _ => None,
        }
    }

    /// Has a connected worker hand over its blocks and leave, once it has shown that it runs.
    pub(crate) fn decommission_worker(&mut self, worker_name: &str) {
        if let Some(worker) = self.find_connected_worker(worker_name) {
            self.followers.request_decommission(worker);
        }
    }

    pub(super) fn send_decommission_order(&mut self, worker: NodeId) {
        let message = Message::Handover(HandoverMessage::Decommission.into());
        self.outputs
            .push_back(NetworkCommand::Send(worker, message));
    }

    /// Stops deletions from waiting for the absent directories of this name. If one returns, it
    /// joins the roster again. Returns `Absent` if there were any, and a caller repeats this while
    /// it returns `Saving`.
    pub fn forget_worker(&mut self, worker_name: &str) -> RosterState {
        let storage = &mut self.replica.storage;
        let unlisted_ids = Vec::from_iter(
            (self.followers.iter_unlisted_starts(storage.get_state()))
                .filter_map(|(name, id)| (&**name == worker_name).then_some(id)),
        );
        for &id in &unlisted_ids {
            storage.merge_roster_entry(id, RosterEntry::new(worker_name.into(), 1));
        }
        let unlisted_count = (self
            .followers
            .iter_unlisted_directories(storage.get_state()))
        .filter(|name| &***name == worker_name)
        .count();
        // Also for the directories with an id, which the worker's next start may be unable to read.
        let lost_count: u32 = (self.followers.iter_members(storage.get_state()))
            .filter(|(_, follower)| &*follower.name == worker_name)
            .filter_map(|(_, follower)| Some(follower.get_worker_state()?.lost_directory_count))
            .sum();
        for id in iter_declaration_ids(worker_name, storage.get_state()).take(lost_count as usize) {
            storage.merge_roster_entry(id, RosterEntry::new(worker_name.into(), 1));
        }
        let mut ids = self.followers.list_absent_members(storage.get_state());
        ids.retain(|id| &*storage.get_state().roster[id].name == worker_name);
        ids.iter().for_each(|&id| storage.remove_from_roster(id));
        if !ids.is_empty() || !unlisted_ids.is_empty() || unlisted_count > 0 {
            RosterState::Absent
        } else if self.replica.poll_state_saved() {
            self.poll_roster_state(worker_name)
        } else {
            RosterState::Saving
        }
    }

    /// Declares that the roster has every worker with blocks, and the configured list every
    /// scheduler with a log. A caller repeats this until it returns true, when a majority has saved it.
    pub fn confirm_roster(&mut self) -> bool {
        if self.replica.describe_obstacle().is_some() {
            self.replica.force_membership();
            return false;
        }
        let losses = &self.replica.storage.get_state().losses;
        self.confirm_losses(losses.keys().copied().collect())
    }

    /// Like [`Self::confirm_roster`], but covers only the log's creation and restarts, and no sign of a loss.
    pub fn confirm_new_roster(&mut self) -> bool {
        self.confirm_losses(
            self.replica
                .storage
                .get_state()
                .list_unconfirmed_creations(),
        )
    }

    fn confirm_losses(&mut self, losses: Vec<u64>) -> bool {
        // The confirmation reveals the blocks that such a worker's deletions may cover.
        let is_converting = self.followers.iter().any(|(_, follower)| {
            follower.is_awaiting_conversion(&self.replica)
                && follower.verification != Some(Verification::Deferred)
        });
        let state = self.replica.storage.get_state();
        // The roster would forget such a directory when its worker restarts without it.
        let has_unlisted_directory =
            (self.followers.iter_unlisted_directories(state).next()).is_some();
        if is_converting || has_unlisted_directory || self.describe_obstacle().is_some() {
            return false;
        }
        for loss in losses {
            self.replica.storage.record_loss(loss, true);
        }
        let restarts = self.replica.storage.get_state().restarts.clone();
        (self.replica.storage).record_restarts(restarts.into_keys(), true);
        self.replica.poll_state_saved()
    }

    fn list_connected_workers(&self, name: &str) -> Vec<(NodeId, &Follower)> {
        let members = self
            .followers
            .iter_members(self.replica.storage.get_state());
        Vec::from_iter(members.filter(|(_, follower)| &*follower.name == name))
    }
}
