//! Takes from gateways the deletions that no scheduler delivers.
//!
//! A worker may reach only schedulers that are cut off from the majority. Gateways hold only
//! accepted records, so it can apply theirs. They verify nothing.

use std::collections::VecDeque;
use std::time::Duration;

use kvfleet_protocol::{DeletionMessage, LogVersion, NetworkCommand, NodeId, Payload, Timestamp};
use kvfleet_store::Store;

/// The time between two pulls. It also precedes the first, so that a scheduler's batch, which is
/// usually on its way, makes that pull unnecessary.
const PULL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct DeletionRelay {
    /// The gateways that have announced records which the store lacked, the next to ask first.
    sources: VecDeque<(NodeId, LogVersion)>,
    next_pull_at: Timestamp,
}

impl DeletionRelay {
    pub fn handle_message<P: Payload>(
        &mut self,
        now: Timestamp,
        gateway: NodeId,
        message: DeletionMessage,
        store: &mut Store<P>,
    ) {
        let DeletionMessage::Records(batch) = message else {
            return;
        };
        self.remove_gateway(gateway);
        match store.get_identity().cluster {
            None => {}
            cluster if cluster != batch.cluster => return,
            Some(_) => _ = store.merge_log_batch(&batch),
        }
        if self.sources.is_empty() && now >= self.next_pull_at {
            self.next_pull_at = now + PULL_INTERVAL;
        }
        self.sources.push_back((gateway, batch.version));
    }

    pub fn remove_gateway(&mut self, gateway: NodeId) {
        self.sources.retain(|(source, _)| *source != gateway);
    }

    /// Returns the pull that is due. A store without a cluster takes no records from gateways,
    /// because they may be another cluster's, so it drops the blocks that they may cover.
    pub fn poll_pull<P: Payload>(
        &mut self,
        now: Timestamp,
        store: &mut Store<P>,
    ) -> Option<NetworkCommand> {
        let bounds = store.get_deletion_log().get_bounds();
        (self.sources).retain(|(_, version)| !bounds.end.includes(version));
        // The reply queues the gateway again.
        let (gateway, _) = self.sources.pop_front_if(|_| now >= self.next_pull_at)?;
        self.next_pull_at = now + PULL_INTERVAL;
        if store.get_identity().cluster.is_none() {
            self.sources.clear();
            store.invalidate_unwritten_blocks();
            return None;
        }
        Some(DeletionMessage::Pull(bounds.clone()).into_command(gateway))
    }
}
