//! What planning and pool queries read of the log.

use kvfleet_protocol::{CacheScope, LogVersion, LogView, NodeId, PlanRequest};

use super::DeletionService;

impl DeletionService {
    /// The view includes the records that are not known to be accepted, because another scheduler
    /// may already have answered for them.
    pub fn get_log_view(&self) -> LogView<'_> {
        let storage = &self.replica.storage;
        LogView {
            cluster: storage.get_state().get_cluster_id(),
            log: storage.get_log(),
        }
    }

    /// Returns whether a deletion that its gateway did not know at admission may cover `request`.
    pub(crate) fn is_obsolete(&self, request: &PlanRequest) -> bool {
        (request.log_position.as_ref()).is_some_and(|position| {
            self.get_log_view()
                .is_obsolete(request.get_owner(), position)
        })
    }

    /// Returns whether `worker` may lack a deletion of `scope`. The keys of pool values have no
    /// epoch, so such a worker would serve deleted values.
    pub(crate) fn lacks_deletion(&self, worker: NodeId, scope: CacheScope) -> bool {
        let (view, empty_version) = (self.get_log_view(), LogVersion::default());
        let bounds = (self.followers.get_state(worker))
            .filter(|state| state.cluster.is_none() || state.cluster == view.cluster)
            .and_then(|state| state.bounds.as_ref());
        let version = bounds.map_or(&empty_version, |bounds| &bounds.end);
        view.log.has_record_after(version, scope)
    }
}
