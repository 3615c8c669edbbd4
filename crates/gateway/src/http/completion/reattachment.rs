//! Continues a completion or chat stream whose request is repeated with `Last-Event-ID`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use kvfleet_model::EngineKind;
use kvfleet_protocol::{AttachCondition, RequestId, StreamPosition};
use sha2::{Digest, Sha256};
use smallvec::smallvec;
use twox_hash::XxHash3_64;

use super::RequestHead;
use super::choices::{ChoiceSubmitter, Choices};
use super::versions::PerVersion;
use crate::answer::{EventId, StreamOrigin};
use crate::clock::{get_time_until, get_unix_time, to_unix_milliseconds};
use crate::error::ApiError;
use crate::http::resumption::{Reattachment, refuse_other_deployment};
use crate::models::ServedModel;
use crate::preparation::PreparedRequest;
use crate::requests::{Failure, Resumption};

/// Returns what decides the tokens and their text.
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

fn compute_request_checksum(tenant: &str, request: &PreparedRequest) -> u32 {
    XxHash3_64::oneshot(&serialize_request(tenant, request)) as u32
}

/// A client can forge an event id and its checksum, but cannot give another request this digest.
pub(super) fn compute_request_digest(
    tenant: &str,
    first_id: RequestId,
    request: &PreparedRequest,
) -> u64 {
    let hasher = Sha256::new_with_prefix(first_id.0.to_le_bytes());
    let digest = hasher
        .chain_update(serialize_request(tenant, request))
        .finalize();
    u64::from_le_bytes(*digest.first_chunk().expect("a digest has 32 bytes"))
}

/// Returns whether a new attempt is likely to repeat the tokens of the first.
fn is_repeatable(model: &ServedModel, request: &PreparedRequest) -> bool {
    let sampling = &request.options.sampling;
    model.config.model.engine == EngineKind::Simulated
        || sampling.temperature == Some(0.0)
        || sampling.seed.is_some()
}

impl ChoiceSubmitter<'_> {
    /// Returns the id before the first event, if the response has event ids.
    pub(super) fn create_event_id(
        &self,
        model: &ServedModel,
        request: &PreparedRequest,
    ) -> Option<EventId> {
        request.options.has_event_ids().then(|| {
            let created_at = get_unix_time();
            let deadline_ms = to_unix_milliseconds(self.get_failure_time(model, request));
            EventId {
                origin: StreamOrigin {
                    secret: self.stream_secret,
                    request_id: self.id,
                    created_at,
                    deadline_after_ms: deadline_ms.saturating_sub(created_at * 1000),
                    deployment: model.deployment,
                    cache_epoch: None,
                    request_checksum: compute_request_checksum(&self.head.tenant, request),
                },
                positions: smallvec![StreamPosition::default(); request.options.choice_count as usize],
            }
        })
    }

    /// Sets `choices` to requests that yield the answer from its first token. Returns the version that answers,
    /// and the id of the last event that the client has.
    pub(super) async fn resume_stream(
        &self,
        mut versions: PerVersion<PreparedRequest>,
        reattachment: &Reattachment,
        choices: &mut Choices,
    ) -> Result<(Arc<ServedModel>, PreparedRequest, EventId), ApiError> {
        let mut last_id = reattachment.last_event_id.clone();
        let origin = &mut last_id.origin;
        versions.retain(|(model, _)| model.deployment == origin.deployment);
        let (model, request) = versions.pop().ok_or_else(refuse_other_deployment)?;
        if !request.options.has_event_ids()
            || request.options.choice_count as usize != last_id.positions.len()
            || compute_request_checksum(&self.head.tenant, &request) != origin.request_checksum
        {
            return Err(ApiError::reject_value(
                "`Last-Event-ID` is from another request: repeat that request unchanged, with the same tenant's API key",
            ));
        }
        let attach_choice = |(index, &position)| {
            let terms = self.create_lease_terms(&request.options, origin.secret, index);
            self.attach_choice(
                index,
                &model,
                &request,
                terms,
                AttachCondition::HasPrefix(position),
            )
        };
        choices.requests = (0..).zip(&last_id.positions).map(attach_choice).collect();
        choices.model = Some(model.clone());
        let Err(error) = choices.wait_for_admission().await else {
            return Ok((model, request, last_id));
        };
        let deadline_ms = origin
            .created_at
            .saturating_mul(1000)
            .saturating_add(origin.deadline_after_ms);
        let timeout = get_time_until(deadline_ms).min(self.get_timeout(
            &model,
            &request.options,
            request.limits,
        ));
        if timeout.is_zero() {
            return Err(Failure::DeadlineExceeded.into());
        }
        if !(error.is_failure(Failure::StreamLost)
            && reattachment.may_regenerate
            && is_repeatable(&model, &request))
        {
            return Err(error);
        }
        // The old keys may be fenced.
        origin.secret = self.stream_secret;
        let head = RequestHead {
            timeout: Some(timeout),
            resumption: Some(Resumption::WithToken(origin.cache_epoch)),
            ..self.head.clone()
        };
        let submitter = ChoiceSubmitter {
            head: &head,
            arrived_at: Instant::now(),
            cutoff_extension: Duration::ZERO,
            ..*self
        };
        *choices = Choices::default();
        let submitting = async {
            let (model, request) = submitter
                .submit_versions(smallvec![(model, request)], choices)
                .await?;
            choices.wait_for_admission().await?;
            Ok::<_, ApiError>((model, request, last_id))
        };
        // After the search, it is too late for a refusal.
        submitting.await.or(Err(error))
    }
}
