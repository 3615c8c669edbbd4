//! What planning and pool queries read of the log.

use kvfleet_protocol::{LogView, PlanRequest};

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
}
