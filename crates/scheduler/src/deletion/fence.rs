//! What planning and pool queries read of the log.

use kvfleet_protocol::LogView;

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
}
