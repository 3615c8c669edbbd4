//! Routes the offers of a departing worker's blocks, and the replies to them.

use kvfleet_model::mix;
use kvfleet_protocol::{HandoverMessage, HandoverReply, HandoverResult, NodeId};

use crate::workers::WorkerTable;

/// Returns the message that follows from one of `sender`, with its receiver.
pub(super) fn route_handover(
    workers: &WorkerTable,
    sender: NodeId,
    message: &HandoverMessage,
) -> Option<(NodeId, HandoverMessage)> {
    let offer = match message {
        HandoverMessage::Offer(offer) => offer,
        HandoverMessage::Reply(reply) => return Some((reply.source, message.clone())),
        HandoverMessage::Decommission => return None,
    };
    let receivers: Vec<_> = (workers.iter())
        .filter(|(_, state)| state.can_take_copies() && state.id != sender)
        .collect();
    let draw = (mix(offer.offer_id) >> 1) + u64::from(offer.attempt_index);
    let Some(position) = draw.checked_rem(receivers.len() as u64) else {
        let reply = HandoverReply {
            source: sender,
            offer_id: offer.offer_id,
            result: HandoverResult::Declined,
        };
        return Some((sender, HandoverMessage::Reply(reply)));
    };
    Some((receivers[position as usize].1.id, message.clone()))
}
