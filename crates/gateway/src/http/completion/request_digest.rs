//! What ties a resumption to the request that began its answer.
//!
//! A client can forge an event id and its checksum, but cannot give another request the same digest.

use kvfleet_protocol::RequestId;
use sha2::{Digest, Sha256};
use twox_hash::XxHash3_64;

use super::choices::ChoiceSubmitter;
use crate::http::record::{AnswerId, RequestRecord};
use crate::preparation::PreparedRequest;

/// Returns what decides the tokens of a choice and their text. The gateways of all releases must agree on it.
fn serialize_request(tenant: &str, request: &PreparedRequest) -> Vec<u8> {
    let PreparedRequest {
        options,
        prompt,
        limits,
        ..
    } = request;
    let fields = (
        tenant,
        prompt.namespace,
        prompt.last_prefix_hash,
        &prompt.tail,
        options.api as u8,
        options.returns_token_ids,
        limits,
        &options.text,
        &options.sampling,
        &options.answer_format,
    );
    rmp_serde::to_vec(&fields).expect("the fields are plain data")
}

fn finish_digest(hasher: Sha256) -> u64 {
    u64::from_le_bytes(
        *hasher
            .finalize()
            .first_chunk()
            .expect("a digest has 32 bytes"),
    )
}

impl ChoiceSubmitter<'_> {
    pub(super) fn compute_request_checksum(&self, request: &PreparedRequest) -> u32 {
        XxHash3_64::oneshot(&serialize_request(&self.head.tenant, request)) as u32
    }

    fn hash_request(&self, first_id: RequestId, request: &PreparedRequest) -> Sha256 {
        Sha256::new_with_prefix(first_id.0.to_le_bytes())
            .chain_update(serialize_request(&self.head.tenant, request))
    }

    /// Returns the digest of all that an answer is billed by, if its events have ids.
    pub(super) fn compute_lease_digest(
        &self,
        first_id: RequestId,
        request: &PreparedRequest,
    ) -> Option<u64> {
        let options = &request.options;
        options.has_event_ids().then(|| {
            let hasher = (self.hash_request(first_id, request))
                .chain_update(options.choice_count.to_le_bytes())
                .chain_update(options.service_tier.as_str());
            finish_digest(hasher)
        })
    }

    /// Makes `record` one of the records of the answer that the request `first_id` began.
    pub(super) fn set_answer_id(
        &self,
        record: &mut RequestRecord,
        first_id: RequestId,
        request: &PreparedRequest,
    ) {
        record.choice_count = Some(request.options.choice_count);
        record.answer_id = Some(AnswerId {
            first_request: first_id,
            request_digest: (request.options.has_event_ids() && record.has_usage_log())
                .then(|| finish_digest(self.hash_request(first_id, request))),
        });
    }
}
