//! The leases of simulated clients, and the response store's part in them.

use std::sync::Arc;

use kvfleet_gateway::requests::{Claim, Failure};
use kvfleet_protocol::{LeaseKind, LeaseTerms, RequestId, StreamKey};
use rustc_hash::FxHashMap;

use crate::topology::NodeIndex;

/// One stream in this many is that of a background response. Clients take the gateways in turn, so it is
/// coprime to the gateway counts of the seeds.
const BACKGROUND_PERIOD: u128 = 5;

#[derive(Default)]
struct BackgroundStream {
    /// The claim of each fencing token from 1.
    claims: Vec<Claim>,
    /// The requests that its client has left, which continue.
    detached_requests: Vec<RequestId>,
    /// A later request has attached after this many of them.
    superseded_count: usize,
}

#[derive(Default)]
pub(crate) struct Streams {
    stream_count: u128,
    /// Those without an outcome.
    background_streams: FxHashMap<StreamKey, BackgroundStream>,
    /// The stream and the gateway of each detached request.
    detached_requests: FxHashMap<RequestId, (StreamKey, NodeIndex)>,
}

impl Streams {
    pub fn open_stream(&mut self) -> LeaseTerms {
        self.stream_count += 1;
        let stream = StreamKey(self.stream_count.to_le_bytes());
        let mut kind = LeaseKind::Resumable;
        if self.stream_count.is_multiple_of(BACKGROUND_PERIOD) {
            self.background_streams
                .insert(stream, BackgroundStream::default());
            kind = LeaseKind::Background {
                tenant: Arc::default(),
                response_id: Arc::default(),
            };
        }
        LeaseTerms { stream, kind }
    }

    /// Returns the detached requests of `stream`, each with its gateway.
    pub fn close_stream(&mut self, stream: StreamKey) -> Vec<(NodeIndex, RequestId)> {
        let requests = self
            .background_streams
            .remove(&stream)
            .unwrap_or_default()
            .detached_requests;
        requests
            .into_iter()
            .filter_map(|id| Some((self.detached_requests.remove(&id)?.1, id)))
            .collect()
    }

    pub fn is_pending(&self, stream: StreamKey) -> bool {
        self.background_streams.contains_key(&stream)
    }

    /// Returns whether the request `id` continues without its connection.
    pub fn detach_request(&mut self, stream: StreamKey, gateway: NodeIndex, id: RequestId) -> bool {
        let Some(state) = self.background_streams.get_mut(&stream) else {
            return false;
        };
        state.detached_requests.push(id);
        self.detached_requests.insert(id, (stream, gateway));
        true
    }

    pub fn record_attachment(&mut self, stream: StreamKey) {
        if let Some(state) = self.background_streams.get_mut(&stream) {
            state.superseded_count = state.detached_requests.len();
        }
    }

    /// A request that waited in a paused gateway can attach after the one that replaced it, and then has the answer.
    pub fn record_detached_attachment(&mut self, id: RequestId) {
        if let Some((stream, _)) = self.detached_requests.get(&id)
            && let Some(state) = self.background_streams.get_mut(stream)
            && let superseded = &state.detached_requests[..state.superseded_count]
            && let Some(index) = superseded.iter().position(|&other| other == id)
        {
            state.detached_requests[index..].rotate_left(1);
            state.superseded_count -= 1;
        }
    }

    /// Returns whether a new attempt of `id` could sample other tokens than its client gets.
    pub fn is_superseded(&self, id: RequestId) -> bool {
        self.detached_requests.get(&id).is_some_and(|(stream, _)| {
            let state = &self.background_streams[stream];
            state.detached_requests[..state.superseded_count].contains(&id)
        })
    }

    pub fn write_claim(&mut self, stream: StreamKey, claim: Claim) -> Result<u32, Failure> {
        let claims = &mut self
            .background_streams
            .get_mut(&stream)
            .ok_or(Failure::Revoked)?
            .claims;
        let (Claim::Attach { fencing_token } | Claim::Restart { fencing_token }) = claim;
        let is_compatible =
            |other: &Claim| matches!((claim, other), (Claim::Attach { .. }, Claim::Attach { .. }));
        if !claims[fencing_token as usize..].iter().all(is_compatible) {
            return Err(Failure::Superseded);
        }
        claims.push(claim);
        Ok(claims.len() as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_superseded_request_may_start_an_attempt_once_it_has_attached_itself() {
        let mut streams = Streams::default();
        let terms =
            std::iter::repeat_with(|| streams.open_stream()).find(LeaseTerms::is_background);
        let (stream, ids) = (terms.unwrap().stream, [1, 2, 3].map(RequestId));
        for id in ids {
            assert!(streams.detach_request(stream, 0, id));
        }
        streams.record_attachment(stream);
        streams.record_detached_attachment(ids[1]);
        assert_eq!(ids.map(|id| streams.is_superseded(id)), [true, false, true]);
        streams.record_attachment(stream);
        assert!(streams.is_superseded(ids[1]));
    }
}
