//! Starts a worker's departure, and relays the offers of its blocks.

use kvfleet_model::mix;
use kvfleet_protocol::{HandoverMessage, HandoverReply, HandoverResult, Message, NodeId};

use super::Scheduler;
use crate::deletion::DeletionService;

impl Scheduler {
    pub fn get_deletions(&self) -> &DeletionService {
        &self.deletions
    }

    pub fn get_deletions_mut(&mut self) -> &mut DeletionService {
        &mut self.deletions
    }

    /// Asks a connected worker to hand over its blocks and leave. Repeating this has no effect.
    pub fn decommission_worker(&mut self, worker_name: &str) {
        if let Some(worker) = self.deletions.find_connected_worker(worker_name) {
            self.send_handover(worker, HandoverMessage::Decommission);
        }
    }

    pub(super) fn relay_handover(&mut self, sender: NodeId, message: &HandoverMessage) {
        let receiver = match message {
            HandoverMessage::Offer(offer) => {
                let workers = self.fleet.workers.iter().map(|(_, worker)| worker);
                let receivers: Vec<_> = workers
                    .filter(|worker| {
                        worker.is_active() && !worker.is_draining && worker.id != sender
                    })
                    .map(|worker| worker.id)
                    .collect();
                if receivers.is_empty() {
                    let reply = HandoverReply {
                        source: sender,
                        offer_id: offer.offer_id,
                        result: HandoverResult::Declined,
                    };
                    return self.send_handover(sender, HandoverMessage::Reply(reply));
                }
                let draw = (mix(offer.offer_id) >> 1) + u64::from(offer.attempt_index);
                receivers[(draw % receivers.len() as u64) as usize]
            }
            HandoverMessage::Reply(reply) => reply.source,
            HandoverMessage::Decommission => return,
        };
        self.send_handover(receiver, message.clone());
    }

    fn send_handover(&mut self, worker: NodeId, message: HandoverMessage) {
        self.send(worker, Message::Handover(Box::new(message)));
    }
}
