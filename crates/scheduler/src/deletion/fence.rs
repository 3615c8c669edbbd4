//! What planning and pool queries read of the log.

use std::time::Duration;

use kvfleet_protocol::{
    CacheScope, LogBatch, LogVersion, LogView, NodeId, PlanRequest, PoolScope, TenantId, Timestamp,
};

use super::DeletionService;

impl DeletionService {
    /// The view includes the records that are not known to be accepted, because another scheduler
    /// may already have answered for them. Followers receive no such record, so the view omits them
    /// once no majority answers. Otherwise their scopes would not be cached until one does.
    pub fn get_log_view(&self) -> LogView<'_> {
        let storage = &self.replica.storage;
        LogView {
            cluster: storage.get_state().get_cluster_id(),
            log: (self.accepted_log.as_ref())
                .filter(|log| log.get_version().includes(storage.get_accepted_version()))
                .unwrap_or(storage.get_log()),
        }
    }

    /// Copies one batch of records to `accepted_log` if a round has been open for over
    /// [`super::STATUS_DELAY`] with unaccepted records, and drops that copy otherwise.
    pub(super) fn update_accepted_log(&mut self) {
        let is_overdue = !self.replica.is_complete(self.recent_rounds[2]);
        let storage = &self.replica.storage;
        if !is_overdue || storage.get_accepted_version() == storage.get_log().get_version() {
            self.accepted_log = None;
            return;
        }
        // Another scheduler may have accepted and delivered records without telling this one.
        let cluster = storage.get_state().get_cluster_id();
        let mut version = storage.get_accepted_version().clone();
        for (_, follower) in self.followers.iter() {
            if let Some(state) = &follower.state
                && state.cluster == cluster
            {
                version.merge(&state.bounds.end);
            }
        }
        let (log, accepted_log) = (storage.get_log(), self.accepted_log.get_or_insert_default());
        for segment in log.list_segments(accepted_log.get_bounds(), &version, LogBatch::MAX_RECORDS)
        {
            accepted_log.merge(&segment);
        }
    }

    /// Returns whether the view is known to lack a deletion, which may be of any scope. No worker
    /// checks a hit in an engine's own cache, so such a scheduler must give no epoch to an engine.
    pub(crate) fn is_behind_followers(&self) -> bool {
        self.replica.has_disk() && self.followers.is_any_ahead_of(self.get_log_view())
    }

    /// See [`kvfleet_protocol::ScopeAnswer::deletion_age`].
    pub fn get_deletion_age(&self, now: Timestamp, scope: CacheScope) -> Option<Duration> {
        let log = self.replica.storage.get_log();
        Some(now - self.history.find_deletion_time(log, scope)?)
    }

    /// Returns whether a deletion that its gateway did not know at admission may cover `request`.
    pub(crate) fn is_obsolete(&self, request: &PlanRequest) -> bool {
        (request.log_position.as_ref()).is_some_and(|position| {
            self.get_log_view()
                .is_obsolete(request.get_owner(), position)
        })
    }

    /// Returns whether a deletion that followed the opening of `scope` may cover it.
    pub(crate) fn is_scope_obsolete(&self, tenant: TenantId, scope: &PoolScope) -> bool {
        let (view, salt) = (self.get_log_view(), scope.salt);
        let mut owner = view.log.get_owner(CacheScope { tenant, salt });
        owner.epoch = scope.epoch;
        let mut position = scope.position.clone();
        view.advance_scope(&mut owner, &mut position);
        view.is_obsolete(owner, &position)
    }

    /// Returns whether `worker` may lack a deletion of `scope`. The keys of pool values have no
    /// epoch, so such a worker would serve deleted values.
    pub(crate) fn lacks_deletion(&self, worker: NodeId, scope: CacheScope) -> bool {
        let (view, empty_version) = (self.get_log_view(), LogVersion::default());
        let version = (self.followers.get_state(worker))
            .filter(|state| {
                !self.replica.has_disk() || state.cluster.is_none() || state.cluster == view.cluster
            })
            .map_or(&empty_version, |state| &state.bounds.end);
        view.log.has_record_after(version, scope)
    }
}
