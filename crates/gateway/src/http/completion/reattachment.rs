//! Continues a completion or chat stream whose request is repeated with `Last-Event-ID`.
//!
//! An attachment ends the earlier connection, so it comes last: every choice is looked up first, and those
//! that no worker has are admitted again. See `journal/resumed-streams.md`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::{join_all, try_join_all};
use kvfleet_model::EngineKind;
use kvfleet_protocol::{
    AttachCondition, LeaseQuery, LeaseTerms, RequestId, StreamFence, StreamPosition,
};
use smallvec::smallvec;
use tokio::time::timeout;

use super::RequestHead;
use super::choices::{ChoiceSubmitter, Choices};
use super::versions::PerVersion;
use crate::answer::{EventId, OriginExtension, StreamOrigin};
use crate::clock::{get_time_until, get_unix_time, to_unix_milliseconds};
use crate::driver::{OpenRequest, SubmitMode};
use crate::error::{ApiError, ErrorKind};
use crate::http::record::RequestRecord;
use crate::http::resumption::{Reattachment, refuse_other_deployment};
use crate::models::ServedModel;
use crate::preparation::PreparedRequest;
use crate::requests::{Failure, LeasePresence, ProbeResult, Refusal, Replacement, Resumption};

/// A lease can move or end between its lookup and the attachment, which then starts again.
const MAX_LOOKUP_COUNT: u32 = 3;
/// A regenerated choice exceeds every earlier fencing token by a step in this range. It overtakes the
/// attachments that only a silent worker knows, and two concurrent regenerations get different tokens.
const FENCING_TOKEN_STEPS: std::ops::Range<u32> = 256..768;
/// Workers of 0.5.0 report no tokens, so a token also grows with the age of its stream, at this rate.
const FENCING_TOKENS_PER_MILLISECOND: u64 = 16;
/// These leave room for later tokens below that of a revocation.
const MAX_TOKEN_BY_AGE: u32 = 1 << 30;
const MAX_REPORTED_TOKEN: u32 = 1 << 31;

/// Returns the token of a regeneration, `age_ms` after the stream's first request.
fn draw_fencing_token(reported_token: u32, age_ms: u64) -> u32 {
    let token_by_age = age_ms.saturating_mul(FENCING_TOKENS_PER_MILLISECOND);
    let token_by_age = token_by_age.min(MAX_TOKEN_BY_AGE.into()) as u32;
    reported_token.min(MAX_REPORTED_TOKEN).max(token_by_age)
        + rand::random_range(FENCING_TOKEN_STEPS)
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
        let options = &request.options;
        options.has_event_ids().then(|| {
            let (created_at, time) = (get_unix_time(), self.head.template_time);
            let deadline_ms = to_unix_milliseconds(self.get_failure_time(model, request));
            EventId {
                origin: StreamOrigin {
                    secret: self.stream_secret,
                    request_id: self.id,
                    created_at,
                    deadline_after_ms: deadline_ms.saturating_sub(created_at * 1000),
                    deployment: model.deployment,
                    cache_epoch: None,
                    request_checksum: self.compute_request_checksum(request),
                },
                extension: Some(OriginExtension {
                    is_flex: options.service_tier.is_flex(),
                    choice_count: options.choice_count,
                    cached_tokens: u32::MAX,
                    template_time_after_ms: time.unix_milliseconds - created_at as i64 * 1000,
                    utc_offset_seconds: time.utc_offset_seconds,
                }),
                positions: smallvec![StreamPosition::default(); options.choice_count as usize],
            }
        })
    }

    /// Sets `choices` to started requests that yield the answer from its first token. Returns the version that
    /// answers, and the id of the last event that the client has.
    pub(super) async fn resume_stream(
        &self,
        mut versions: PerVersion<PreparedRequest>,
        reattachment: &Reattachment,
        record: &mut RequestRecord,
        choices: &mut Choices,
    ) -> Result<(Arc<ServedModel>, PreparedRequest, EventId), ApiError> {
        let last_id = &reattachment.last_event_id;
        let origin = &last_id.origin;
        versions.retain(|(model, _)| model.deployment == origin.deployment);
        let (model, request) = versions.pop().ok_or_else(refuse_other_deployment)?;
        let options = &request.options;
        let has_other_terms = |first: OriginExtension| {
            (first.is_flex, first.choice_count)
                != (options.service_tier.is_flex(), options.choice_count)
        };
        if !options.has_event_ids()
            || options.choice_count as usize != last_id.positions.len()
            || last_id.extension.is_some_and(has_other_terms)
            || self.compute_request_checksum(&request) != origin.request_checksum
        {
            return Err(ApiError::reject_value(
                "`Last-Event-ID` is from another request: repeat that request unchanged, with the same tenant's API key",
            ));
        }
        self.set_answer_id(record, origin.request_id, &request);
        self.meter.set_model(&model, options.service_tier);
        choices.model = Some(model.clone());
        let digest = self.compute_lease_digest(origin.request_id, &request);
        let stream = ResumedStream {
            submitter: ChoiceSubmitter {
                head: &RequestHead {
                    resumption: Some(Resumption::WithToken(origin.cache_epoch)),
                    ..self.head.clone()
                },
                ..*self
            },
            model: &model,
            request: &request,
            reattachment,
            leases: (0..options.choice_count)
                .filter_map(|index| self.create_lease_terms(options, origin.secret, digest, index))
                .collect(),
        };
        let continuing = async {
            for _ in 0..MAX_LOOKUP_COUNT {
                if stream.continue_choices(choices).await? {
                    return Ok(());
                }
            }
            Err(ApiError::from(Refusal::Unavailable))
        };
        match stream.get_remaining_time() {
            // A worker may still have the finished answer, or this gateway's wall clock may be fast.
            Duration::ZERO => continuing.await?,
            max_wait => {
                (timeout(max_wait, continuing).await).map_err(|_| Failure::DeadlineExceeded)??
            }
        }
        Ok((model, request, last_id.clone()))
    }
}

/// A repeated request that matches its event id.
struct ResumedStream<'a> {
    submitter: ChoiceSubmitter<'a>,
    model: &'a Arc<ServedModel>,
    request: &'a PreparedRequest,
    reattachment: &'a Reattachment,
    /// One for each choice.
    leases: Vec<LeaseTerms>,
}

impl ResumedStream<'_> {
    /// Returns false if a lease that was found could not be attached.
    async fn continue_choices(&self, choices: &mut Choices) -> Result<bool, ApiError> {
        let results = self.probe_leases().await;
        let timeout = self.get_remaining_time();
        // Its refusal cutoff starts after the lookup, and its deadline is that of the first request.
        let regenerator = ChoiceSubmitter {
            head: &RequestHead {
                timeout: Some(timeout),
                ..self.submitter.head.clone()
            },
            arrived_at: Instant::now(),
            cutoff_extension: Duration::ZERO,
            ..self.submitter
        };
        let (mut regenerated, fences) =
            (self.submit_lost_choices(&regenerator, &results, timeout, choices)).await?;
        let mut attached = Vec::new();
        let expected_timeout = self.submitter.arrived_at.elapsed() + self.get_remaining_time();
        for (index, result) in results.iter().enumerate() {
            if let LeasePresence::Present(worker) = result.presence {
                let position = self.reattachment.last_event_id.positions[index];
                let mode =
                    SubmitMode::AttachAt(worker, result.fencing_token, position, expected_timeout);
                attached.push((index, self.open_choice(&self.submitter, index, mode)));
            }
        }
        match wait_for_admissions(&attached).await {
            Err(error) if error.is_failure(Failure::StreamLost) => return Ok(false),
            result => result?,
        }
        for fence in fences {
            self.submitter.handler.submitter.broadcast_fence(fence);
        }
        for (_, request) in &mut regenerated {
            regenerator.start_choice(request, None, self.model, self.request);
        }
        attached.append(&mut regenerated);
        attached.sort_by_key(|&(index, _)| index);
        for (index, request) in attached {
            self.submitter.meter.add_choice(index as u32, &request);
            choices.requests.push(request);
        }
        Ok(true)
    }

    async fn probe_leases(&self) -> Vec<ProbeResult> {
        let positions = &self.reattachment.last_event_id.positions;
        let probe_lease = |(terms, &position): (&LeaseTerms, _)| {
            self.submitter.handler.submitter.probe_lease(LeaseQuery {
                request: RequestId(rand::random()),
                stream: terms.stream,
                condition: AttachCondition::HasPrefix(position),
                skips_prefill: false,
                skips_saving: false,
                can_repeat_save: true,
                request_digest: terms.request_digest,
            })
        };
        join_all(self.leases.iter().zip(positions).map(probe_lease)).await
    }

    /// Returns the time until the first request's deadline. A forged one gives no more than a new request has.
    fn get_remaining_time(&self) -> Duration {
        let origin = &self.reattachment.last_event_id.origin;
        let deadline_ms =
            (origin.created_at.saturating_mul(1000)).saturating_add(origin.deadline_after_ms);
        let (options, limits) = (&self.request.options, self.request.limits);
        get_time_until(deadline_ms).min(self.submitter.get_timeout(self.model, options, limits))
    }

    /// Returns an admitted and held request for each choice without a lease, and the fences that end its earlier
    /// attempts wherever they still run.
    async fn submit_lost_choices(
        &self,
        regenerator: &ChoiceSubmitter<'_>,
        results: &[ProbeResult],
        timeout: Duration,
        choices: &mut Choices,
    ) -> Result<(Vec<(usize, OpenRequest)>, Vec<StreamFence>), ApiError> {
        let last_id = &self.reattachment.last_event_id;
        let is_lost =
            |&index: &usize| !matches!(results[index].presence, LeasePresence::Present(_));
        let indices = Vec::from_iter((0..results.len()).filter(is_lost));
        // A choice has no lease before its prefill has finished, and then any answer may follow. Only the
        // initial position matches every lease, so only its miss shows that there is none. A prewarm never has one.
        let is_unstarted = self.request.prompt.cache_hints.is_prewarm
            || indices.len() < results.len()
                && (indices.iter())
                    .all(|&index| last_id.positions[index] == StreamPosition::default());
        if indices.is_empty() {
            return Ok(Default::default());
        } else if timeout.is_zero() {
            return Err(Failure::DeadlineExceeded.into());
        } else if (results.iter()).any(|result| result.presence == LeasePresence::Unknown) {
            return Err(Refusal::Unavailable.into());
        } else if !(is_unstarted
            || self.reattachment.may_regenerate && is_repeatable(self.model, self.request))
        {
            return Err(Failure::StreamLost.into());
        }
        let age_ms = to_unix_milliseconds(Instant::now())
            .saturating_sub(last_id.origin.created_at.saturating_mul(1000));
        let submitting = async {
            regenerator.check_request_memory(self.model, self.request, choices)?;
            let submit_choice = |&index: &usize| {
                let fencing_token = draw_fencing_token(results[index].fencing_token, age_ms);
                let mode = SubmitMode::Replacement(Replacement {
                    fencing_token,
                    max_cached_tokens: last_id.extension.map(|first| first.cached_tokens),
                });
                let fence = StreamFence {
                    stream: self.leases[index].stream,
                    fencing_token,
                    duration: timeout,
                };
                ((index, self.open_choice(regenerator, index, mode)), fence)
            };
            let (requests, fences): (Vec<_>, _) = indices.iter().map(submit_choice).unzip();
            wait_for_admissions(&requests).await?;
            Ok((requests, fences))
        };
        submitting
            .await
            .map_err(|error: ApiError| match error.kind {
                // The answer is not lost, so the client should repeat the resumption.
                ErrorKind::Refused(_) if is_unstarted => error,
                // After the lookup, it is too late for a refusal.
                _ => Failure::StreamLost.into(),
            })
    }

    fn open_choice(
        &self,
        submitter: &ChoiceSubmitter<'_>,
        index: usize,
        mode: SubmitMode,
    ) -> OpenRequest {
        let lease = Some(self.leases[index].clone());
        submitter.open_choice(index as u32, self.model, self.request, lease, mode)
    }
}

async fn wait_for_admissions(requests: &[(usize, OpenRequest)]) -> Result<(), ApiError> {
    let admissions = (requests.iter()).map(|(_, request)| request.wait_for_admission());
    try_join_all(admissions).await.map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_regeneration_has_a_higher_token_with_or_without_a_report() {
        for age_ms in (0..10_000).step_by(10) {
            let first_token = draw_fencing_token(0, age_ms);
            assert!(draw_fencing_token(0, age_ms + 50) > first_token);
            assert!(draw_fencing_token(first_token, 0) > first_token);
        }
        assert!(draw_fencing_token(u32::MAX, u64::MAX) < kvfleet_protocol::REVOKED_FENCING_TOKEN);
    }
}
