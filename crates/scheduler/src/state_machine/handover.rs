//! Routes the offers of a departing worker's blocks, and the replies to them.

use std::collections::BTreeMap;

use kvfleet_model::mix;
use kvfleet_protocol::{
    HandoverMessage, HandoverOffer, HandoverReply, HandoverResult, Message, NetworkCommand, NodeId,
};

use super::Outputs;
use crate::workers::WorkerTable;

/// The source of an offer does not know its receiver, so the relay replies for a receiver that fails.
#[derive(Default)]
pub(super) struct HandoverRelay {
    /// The receiver of each offer that has no reply yet, by the offer's source and id.
    receivers: BTreeMap<(NodeId, u64), NodeId>,
}

impl HandoverRelay {
    pub fn route_message(
        &mut self,
        workers: &WorkerTable,
        sender: NodeId,
        message: &HandoverMessage,
    ) -> Option<NetworkCommand> {
        match message {
            HandoverMessage::Offer(offer) => {
                let key = (sender, offer.offer_id);
                let Some(receiver) = select_receiver(workers, sender, offer) else {
                    return Some(decline_offer(key));
                };
                self.receivers.insert(key, receiver);
                Some(create_command(receiver, message.clone()))
            }
            HandoverMessage::Reply(reply) => {
                let key = (reply.source, reply.offer_id);
                if self.receivers.get(&key) == Some(&sender) {
                    self.receivers.remove(&key);
                } else if reply.result == HandoverResult::Declined {
                    // The source has already been told, and may be waiting for another receiver.
                    return None;
                }
                Some(create_command(reply.source, message.clone()))
            }
            HandoverMessage::Decommission => None,
        }
    }

    /// Declines the open offers whose receiver is suspended or removed.
    pub fn decline_lost_offers(&mut self, workers: &WorkerTable, outputs: &mut Outputs) {
        self.receivers.retain(|&key, &mut receiver| {
            let is_active =
                (workers.find_index(receiver)).is_some_and(|worker| workers[worker].is_active());
            if !is_active {
                outputs.push_back(decline_offer(key));
            }
            is_active
        });
    }
}

/// Successive attempts of one offer get successive receivers.
fn select_receiver(workers: &WorkerTable, source: NodeId, offer: &HandoverOffer) -> Option<NodeId> {
    let receivers: Vec<_> = (workers.iter())
        .filter(|(_, state)| state.can_take_copies() && state.id != source)
        .collect();
    let draw = (mix(offer.offer_id) >> 1) + u64::from(offer.attempt_index);
    let index = draw.checked_rem(receivers.len() as u64)?;
    Some(receivers[index as usize].1.id)
}

fn decline_offer((source, offer_id): (NodeId, u64)) -> NetworkCommand {
    let reply = HandoverReply {
        source,
        offer_id,
        result: HandoverResult::Declined,
    };
    create_command(source, HandoverMessage::Reply(reply))
}

fn create_command(receiver: NodeId, message: HandoverMessage) -> NetworkCommand {
    NetworkCommand::Send(receiver, Message::Handover(message.into()))
}
