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
    /// That of each request's last claim of an attachment. The first request has 0. A restart leaves it
    /// unchanged, because the store grants one for any fencing token that the request names.
    fencing_tokens: FxHashMap<RequestId, u32>,
    /// The highest fencing token of a request that has attached.
    attached_token: u32,
}

impl BackgroundStream {
    fn get_fencing_token(&self, id: RequestId) -> u32 {
        self.fencing_tokens.get(&id).copied().unwrap_or(0)
    }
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
        LeaseTerms {
            stream,
            kind,
            request_digest: None,
        }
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

    pub fn find_detached_stream(&self, id: RequestId) -> Option<StreamKey> {
        Some(self.detached_requests.get(&id)?.0)
    }

    /// Attachments are ordered by their claims, because a paused gateway can report one late.
    pub fn record_attachment(&mut self, stream: StreamKey, id: RequestId) {
        if let Some(state) = self.background_streams.get_mut(&stream) {
            state.attached_token = state.attached_token.max(state.get_fencing_token(id));
        }
    }

    /// Returns whether a new attempt of `id` could sample other tokens than another request has delivered.
    pub fn is_superseded(&self, stream: StreamKey, id: RequestId) -> bool {
        (self.background_streams.get(&stream))
            .is_some_and(|state| state.get_fencing_token(id) < state.attached_token)
    }

    pub fn write_claim(
        &mut self,
        stream: StreamKey,
        id: RequestId,
        claim: Claim,
    ) -> Result<u32, Failure> {
        let state = self
            .background_streams
            .get_mut(&stream)
            .ok_or(Failure::Revoked)?;
        let claims = &mut state.claims;
        let (Claim::Attach { fencing_token } | Claim::Restart { fencing_token }) = claim;
        let is_compatible =
            |other: &Claim| matches!((claim, other), (Claim::Attach { .. }, Claim::Attach { .. }));
        if !claims[fencing_token as usize..].iter().all(is_compatible) {
            return Err(Failure::Superseded);
        }
        claims.push(claim);
        if matches!(claim, Claim::Attach { .. }) {
            state.fencing_tokens.insert(id, claims.len() as u32);
        }
        Ok(claims.len() as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_attachment_with_the_last_claim_may_start_an_attempt() {
        let mut streams = Streams::default();
        let terms =
            std::iter::repeat_with(|| streams.open_stream()).find(LeaseTerms::is_background);
        let (stream, ids) = (terms.unwrap().stream, [1, 2, 3].map(RequestId));
        for id in &ids[1..] {
            (streams.write_claim(stream, *id, Claim::Attach { fencing_token: 0 })).unwrap();
        }
        streams.record_attachment(stream, ids[2]);
        streams.record_attachment(stream, ids[1]);
        assert_eq!(
            ids.map(|id| streams.is_superseded(stream, id)),
            [true, true, false]
        );
        // The store cannot tell that this is the fencing token of another request.
        (streams.write_claim(stream, ids[1], Claim::Restart { fencing_token: 2 })).unwrap();
        assert!(streams.is_superseded(stream, ids[1]));
    }
}
