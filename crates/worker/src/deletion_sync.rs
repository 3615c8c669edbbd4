//! Exchanges the deletion log with the schedulers, and tells them what this worker has confirmed.

use std::collections::VecDeque;

use kvfleet_protocol::{
    DeletionMessage, LogBatch, LogState, Message, NetworkCommand, NodeId, Payload,
};
use kvfleet_store::Store;

struct SchedulerLink {
    scheduler: NodeId,
    /// It has sent its whole log once.
    is_synced: bool,
}

#[derive(Default)]
pub(crate) struct DeletionSync {
    links: Vec<SchedulerLink>,
    /// What every scheduler has been sent.
    state: LogState,
    commands: VecDeque<NetworkCommand>,
}

impl DeletionSync {
    pub fn add_scheduler<P: Payload>(&mut self, scheduler: NodeId, store: &Store<P>) {
        self.state.version = store.get_deletion_log().get_version().clone();
        self.links.push(SchedulerLink {
            scheduler,
            is_synced: false,
        });
        self.send(scheduler, DeletionMessage::State(self.state.clone()));
    }

    pub fn remove_scheduler(&mut self, scheduler: NodeId) {
        self.links.retain(|link| link.scheduler != scheduler);
    }

    pub fn list_schedulers(&self) -> impl Iterator<Item = NodeId> {
        self.links.iter().map(|link| link.scheduler)
    }

    /// Returns true when the store first has all deletions that this scheduler knows. No block may
    /// be announced to it before that.
    pub fn handle_message<P: Payload>(
        &mut self,
        scheduler: NodeId,
        message: DeletionMessage,
        store: &mut Store<P>,
    ) -> bool {
        let Some(link) = (self.links.iter_mut()).find(|link| link.scheduler == scheduler) else {
            return false;
        };
        match message {
            DeletionMessage::Records(batch) => {
                store.merge_log_segments(&batch.segments);
                if batch.is_complete {
                    store.apply_deletions();
                    return !std::mem::replace(&mut link.is_synced, true);
                }
            }
            DeletionMessage::RecordRequest(version) => {
                let batch = LogBatch::new(store.get_deletion_log(), &version);
                self.send(scheduler, DeletionMessage::Records(batch));
            }
            _ => {}
        }
        false
    }

    /// Sends the worker's state if it has confirmed more records or has been decommissioned.
    pub fn announce_state<P: Payload>(&mut self, store: &Store<P>, is_decommissioned: bool) {
        let confirmed_version = store.get_confirmed_version();
        if self.state.confirmed_version != *confirmed_version
            || self.state.is_decommissioned != is_decommissioned
        {
            self.state = LogState {
                version: store.get_deletion_log().get_version().clone(),
                confirmed_version: confirmed_version.clone(),
                is_decommissioned,
            };
            for scheduler in Vec::from_iter(self.list_schedulers()) {
                self.send(scheduler, DeletionMessage::State(self.state.clone()));
            }
        }
    }

    #[inline]
    pub fn poll_command(&mut self) -> Option<NetworkCommand> {
        self.commands.pop_front()
    }

    fn send(&mut self, scheduler: NodeId, message: DeletionMessage) {
        let message = Message::Deletion(Box::new(message));
        (self.commands).push_back(NetworkCommand::Send(scheduler, message));
    }
}
