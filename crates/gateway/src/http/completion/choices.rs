//! The choices of one response. Each is a request of its own in the state machine.
//!
//! Several choices hold their reservations, and start only once all are admitted,
//! so a refusal of one still precedes every prefill.
//! The scheduler then computes the blocks of that prompt once, as for any requests with a common prefix.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use kvfleet_model::{EngineKind, build_prompt};
use kvfleet_protocol::{
    AttachCondition, DeploymentState, LeaseKind, LeaseTerms, Namespace, OutputLimits, Prompt,
    RequestId,
};
use smallvec::SmallVec;

use super::versions::PerVersion;
use super::{CompletionHandler, MemoryCharge, RequestHead};
use crate::answer::AnswerText;
use crate::api::Api;
use crate::driver::{OpenRequest, SubmitMode};
use crate::error::{ApiError, ErrorKind};
use crate::http::meter::RequestMeter;
use crate::models::ServedModel;
use crate::parsing::RequestOptions;
use crate::preparation::{Estimate, PreparedRequest};
use crate::requests::{
    Failure, MAX_REFUSAL_CUTOFF, PromptVersion, Resumption, Submission, subtract_delivery_margin,
};
use crate::storage::{ResponseId, derive_stream_key};

#[derive(Default)]
pub(super) struct Choices {
    pub requests: SmallVec<[OpenRequest; 1]>,
    /// The version that answers all of them, once it is known.
    pub model: Option<Arc<ServedModel>>,
    /// How they were submitted.
    mode: Option<SubmitMode>,
    /// The time of the response's admission, if that preceded the submission of some of these.
    first_admitted_after: Option<Duration>,
    /// Their deadline, from the arrival.
    pub timeout: Duration,
    /// The size of the body that is kept for a resubmission.
    pub retained_bytes: usize,
    flex_charge: Option<MemoryCharge>,
}

impl From<OpenRequest> for Choices {
    fn from(request: OpenRequest) -> Self {
        Self {
            requests: [request].into(),
            ..Self::default()
        }
    }
}

impl Choices {
    /// Returns the time from arrival until the last choice was admitted, if all were.
    pub fn get_admission_time(&self) -> Option<Duration> {
        if self.first_admitted_after.is_some() {
            return self.first_admitted_after;
        }
        let mut latest = None;
        for request in &self.requests {
            latest = latest.max(Some(
                request.read_progress(|progress| progress.admitted_after)?,
            ));
        }
        latest
    }

    /// Fails if a choice is refused.
    pub async fn wait_for_admission(&self) -> Result<(), ApiError> {
        try_join_all(self.requests.iter().map(OpenRequest::wait_for_admission))
            .await
            .map(drop)
    }

    /// Waits for the first error, or until `min_count` choices have an outcome or a token of a stream.
    pub async fn wait_until_readable(&self, min_count: usize) -> Result<(), ApiError> {
        let poll_choices = |context: &mut Context<'_>| {
            let mut readable_count = 0;
            for request in &self.requests {
                let outcome = request
                    .poll_progress(context, |progress| progress.outcome.clone().transpose())?;
                readable_count += usize::from(outcome.is_ready());
            }
            match readable_count >= min_count {
                true => Poll::Ready(Ok(())),
                false => Poll::Pending,
            }
        };
        poll_fn(poll_choices).await
    }
}

/// A request as one version would serve it.
struct Candidate<'a> {
    model: &'a Arc<ServedModel>,
    options: &'a RequestOptions,
    limits: OutputLimits,
    prompt: Arc<Prompt>,
    mode: SubmitMode,
    /// Of its leases. A held choice or an estimate gets it when it starts.
    request_digest: Option<u64>,
}

impl<'a> Candidate<'a> {
    fn new(model: &'a Arc<ServedModel>, prepared: &'a PreparedRequest, mode: SubmitMode) -> Self {
        Self {
            model,
            options: &prepared.options,
            limits: prepared.limits,
            prompt: prepared.prompt.clone(),
            mode,
            request_digest: None,
        }
    }

    fn count_prompt_tokens(&self) -> u32 {
        match self.mode {
            SubmitMode::Estimate { token_count, .. } => token_count,
            _ => (self.prompt).get_token_count(self.model.config.model.block_tokens),
        }
    }

    /// Returns the memory for the token ids of all choices, which only a real engine needs.
    fn count_token_id_bytes(&self) -> usize {
        let id_count = self.count_prompt_tokens() as usize * self.options.choice_count as usize;
        id_count
            * size_of::<u32>()
            * usize::from(self.model.config.model.engine != EngineKind::Simulated)
    }

    /// Fails if even idle decode workers could not hold all choices at their expected length.
    fn check_decode_memory(&self, deployments: &[DeploymentState]) -> Result<(), ApiError> {
        let (model, options) = (&self.model.config.model, self.options);
        let limits = self
            .limits
            .apply_stop_condition(options.text.has_stop_condition());
        let output_tokens = match limits.ignore_eos {
            true => limits.max_tokens,
            false => model
                .mean_output_tokens
                .max(limits.min_tokens)
                .min(limits.max_tokens),
        };
        let prompt_tokens = self.count_prompt_tokens();
        let token_count = u64::from(prompt_tokens + output_tokens);
        let state = deployments
            .iter()
            .find(|state| state.deployment.get_id() == self.model.deployment);
        // The choices on one worker hold the prompt's whole blocks once, unless one of those is transient.
        let block_end = prompt_tokens - prompt_tokens % model.block_tokens;
        let is_shared = self.model.config.hardware.decode_prefix_sharing
            && !state.is_some_and(|state| state.lacks_prefix_sharing)
            && (self.prompt.cache_policy.max_cached_tokens).is_none_or(|limit| block_end <= limit);
        let shared_tokens = u64::from(if is_shared { block_end } else { 0 });
        let own_tokens = (token_count - shared_tokens).max(1);
        let memories = state.map_or(&[][..], |state| &state.decode_memories);
        let max_count: u64 = (memories.iter())
            .map(|memory| memory.saturating_sub(shared_tokens) / own_tokens)
            .sum();
        if memories.is_empty() || u64::from(options.choice_count) <= max_count {
            return Ok(());
        }
        Err(ApiError::reject_value(format!(
            "`n` is {}, but the decode workers can hold only {max_count} choices of {token_count} tokens",
            options.choice_count
        )))
    }
}

/// Submits the choices of one request.
pub(super) struct ChoiceSubmitter<'a> {
    pub handler: &'a CompletionHandler,
    pub head: &'a RequestHead,
    pub id: RequestId,
    pub meter: &'a RequestMeter,
    /// The random [`Prompt::request_nonce`] of every choice.
    pub request_nonce: u64,
    /// Random. See [`derive_stream_key`].
    pub stream_secret: u64,
    /// Includes `cutoff_extension`.
    pub arrived_at: Instant,
    /// Delays the refusal cutoff, but not the deadline.
    pub cutoff_extension: Duration,
}

impl ChoiceSubmitter<'_> {
    /// Returns the one of `versions` that answers. [`Self::start_choices`] must follow.
    pub async fn submit_versions(
        &self,
        mut versions: PerVersion<PreparedRequest>,
        choices: &mut Choices,
    ) -> Result<(Arc<ServedModel>, PreparedRequest), ApiError> {
        let (model, first) = &versions[0];
        let ends_like_first = |(other_model, other): &(Arc<ServedModel>, PreparedRequest)| {
            other.limits == first.limits
                && other_model.config.requests == model.config.requests
                && other.options.is_engine_formatted == first.options.is_engine_formatted
                && (!first.options.text.has_stop_condition()
                    || (other.options.text == first.options.text
                        && Arc::ptr_eq(&other_model.tokenizer, &model.tokenizer)))
        };
        // A lease needs the id of its background response or the digest of its request, which depend on the version.
        let needs_hold = first.options.choice_count > 1
            || first.options.is_background
            || (first.options.has_event_ids() && versions.len() > 1)
            || !versions[1..].iter().all(ends_like_first);
        let mode = match needs_hold {
            true => SubmitMode::Held,
            false => SubmitMode::Prompt,
        };
        let candidates: SmallVec<[_; 2]> = (versions.iter())
            .map(|(model, prepared)| Candidate {
                request_digest: (!needs_hold)
                    .then(|| self.compute_lease_digest(self.id, prepared))
                    .flatten(),
                ..Candidate::new(model, prepared, mode)
            })
            .collect();
        let index = self.submit_choices(&candidates, choices).await?;
        drop(candidates);
        Ok(versions.swap_remove(index))
    }

    /// Replaces `choices`, which were admitted on an estimate for a version that has then rejected the
    /// request. The new ones are admitted too, and wait for the other version's workers.
    pub async fn resubmit_versions(
        &mut self,
        versions: PerVersion<PreparedRequest>,
        choices: &mut Choices,
    ) -> Result<(Arc<ServedModel>, PreparedRequest), ApiError> {
        choices.wait_for_admission().await?;
        // A deletion since the first admission must cover the blocks of the new version too.
        let epoch_token = choices.requests[0].read_progress(|progress| progress.epoch_token);
        let head = RequestHead {
            resumption: Some(Resumption::Resubmitted(epoch_token)),
            ..self.head.clone()
        };
        *choices = Choices {
            first_admitted_after: choices.get_admission_time(),
            retained_bytes: choices.retained_bytes,
            ..Choices::default()
        };
        let delay = self.arrived_at.elapsed();
        self.arrived_at += delay;
        self.cutoff_extension += delay;
        let submitter = ChoiceSubmitter {
            head: &head,
            ..*self
        };
        let submitting = async {
            let version = submitter.submit_versions(versions, choices).await?;
            choices.wait_for_admission().await.map(|()| version)
        };
        submitting.await.map_err(|error| match error.kind {
            ErrorKind::Refused(_) => ApiError {
                message: "the request failed: the version that admitted it cannot serve its prompt, and the others have no capacity".into(),
                ..Failure::RetriesExhausted.into()
            },
            _ => error,
        })
    }

    /// Returns the index of the version that answers. No work starts before [`Self::start_choices`].
    pub async fn submit_estimates(
        &self,
        estimates: &PerVersion<Estimate>,
        choices: &mut Choices,
    ) -> Result<usize, ApiError> {
        let candidates = Vec::from_iter(estimates.iter().map(|(model, estimate)| {
            Candidate {
                model,
                options: &estimate.options,
                limits: estimate.options.get_limits(estimate.prompt_tokens),
                prompt: Arc::new(Prompt {
                    chain: estimate.chain.clone(),
                    cache_policy: estimate.cache_policy,
                    request_nonce: self.request_nonce,
                    ..build_prompt(Namespace::default(), &[], model.config.model.block_tokens)
                }),
                mode: SubmitMode::Estimate {
                    token_count: estimate.prompt_tokens,
                    cached_prefix: estimate
                        .options
                        .previous_id
                        .and_then(ResponseId::get_cached_prefix),
                },
                request_digest: None,
            }
        }));
        self.submit_choices(&candidates, choices).await
    }

    /// Gives held choices and estimates the limits of their version, and estimates their prompt.
    pub async fn start_choices(
        &self,
        choices: &mut Choices,
        model: &ServedModel,
        prepared: &PreparedRequest,
    ) -> Result<(), ApiError> {
        if choices.requests.len() > 1 {
            choices.wait_for_admission().await?;
        }
        let timeout = self.get_timeout(model, &prepared.options, prepared.limits);
        choices.timeout = timeout;
        if !matches!(
            choices.mode,
            Some(SubmitMode::Estimate { .. } | SubmitMode::Held)
        ) {
            return Ok(());
        }
        let digest = self.compute_lease_digest(self.id, prepared);
        for (index, request) in (0..).zip(&mut choices.requests) {
            if digest.is_some()
                && let Some(terms) =
                    self.create_lease_terms(&prepared.options, self.stream_secret, digest, index)
            {
                request.set_lease(terms);
            }
            let prompt = (choices.mode != Some(SubmitMode::Held))
                .then(|| self.derive_choice_prompt(&prepared.prompt, index));
            self.start_choice(request, prompt, model, prepared);
        }
        Ok(())
    }

    /// `request` must be held, or an estimate that gets `prompt`.
    pub fn start_choice(
        &self,
        request: &mut OpenRequest,
        prompt: Option<Arc<Prompt>>,
        model: &ServedModel,
        prepared: &PreparedRequest,
    ) {
        let timeout = self.get_timeout(model, &prepared.options, prepared.limits);
        let stop_text = create_stop_text(model, &prepared.options);
        let deltas =
            (self.handler.body_memory).create_delta_queue(&self.head.tenant, &prepared.options);
        request.start_request(prompt, prepared.limits, timeout, stop_text, deltas);
    }

    fn derive_choice_prompt(&self, prompt: &Prompt, choice_index: u32) -> Arc<Prompt> {
        let mut prompt = Prompt {
            request_nonce: self.request_nonce,
            ..prompt.clone()
        };
        // As in vLLM, so that seeded choices differ.
        if let Some(input) = &mut prompt.engine_input
            && let Some(seed) = &mut input.sampling.seed
        {
            *seed = seed.wrapping_add(choice_index.into());
        }
        Arc::new(prompt)
    }

    pub fn create_lease_terms(
        &self,
        options: &RequestOptions,
        secret: u64,
        request_digest: Option<u64>,
        choice_index: u32,
    ) -> Option<LeaseTerms> {
        let kind = match options.api {
            _ if options.has_event_ids() && options.choice_count > 1 => LeaseKind::ResumableChoice,
            _ if options.has_event_ids() => LeaseKind::Resumable,
            Api::Responses if options.is_streaming && self.handler.store.is_some() => {
                LeaseKind::Revocable
            }
            _ => return None,
        };
        Some(LeaseTerms {
            stream: derive_stream_key(&self.head.tenant, secret, choice_index),
            kind,
            request_digest,
        })
    }

    pub fn attach_choice(
        &self,
        choice_index: u32,
        model: &Arc<ServedModel>,
        prepared: &PreparedRequest,
        lease: Option<LeaseTerms>,
        condition: AttachCondition,
        expected_timeout: Duration,
    ) -> OpenRequest {
        let mode = SubmitMode::Attach(condition, expected_timeout);
        self.open_choice(choice_index, model, prepared, lease, mode)
    }

    pub fn open_choice(
        &self,
        choice_index: u32,
        model: &Arc<ServedModel>,
        prepared: &PreparedRequest,
        lease: Option<LeaseTerms>,
        mode: SubmitMode,
    ) -> OpenRequest {
        self.open_request(
            choice_index,
            &[Candidate::new(model, prepared, mode)],
            lease,
        )
    }

    /// Precedes [`Self::open_choice`] for choices that are generated from their start.
    pub fn check_request_memory(
        &self,
        model: &Arc<ServedModel>,
        prepared: &PreparedRequest,
        choices: &mut Choices,
    ) -> Result<(), ApiError> {
        self.check_memory(
            &[Candidate::new(model, prepared, SubmitMode::Held)],
            choices,
        )
    }

    /// Charges a flex request for what it keeps while it waits, and fails if the choices can never run together.
    fn check_memory(
        &self,
        candidates: &[Candidate<'_>],
        choices: &mut Choices,
    ) -> Result<(), ApiError> {
        if candidates[0].options.service_tier.is_flex() && choices.flex_charge.is_none() {
            let byte_count = choices.retained_bytes + candidates[0].count_token_id_bytes();
            let memory = &self.handler.body_memory;
            choices.flex_charge = Some(memory.charge_flex_request(&self.head.tenant, byte_count)?);
        }
        if candidates[0].options.choice_count > 1 {
            let deployments = self.handler.submitter.status.deployments.lock().clone();
            let results = candidates
                .iter()
                .map(|candidate| candidate.check_decode_memory(&deployments));
            results.reduce(Result::or).transpose()?;
        }
        Ok(())
    }

    /// Returns the index of the candidate that answers. The first choice selects it for all.
    async fn submit_choices(
        &self,
        candidates: &[Candidate<'_>],
        choices: &mut Choices,
    ) -> Result<usize, ApiError> {
        if candidates[0].options.is_engine_formatted
            && !matches!(
                self.head.resumption,
                Some(Resumption::Resubmitted(_) | Resumption::Restarted(_))
            )
        {
            (self.handler.body_memory).check_delta_memory(&self.head.tenant)?;
        }
        self.check_memory(candidates, choices)?;
        choices.requests.push(self.submit_choice(0, candidates));
        let mut index = 0;
        let mut admitted_head = None;
        if candidates.len() > 1 {
            choices.wait_for_admission().await?;
            admitted_head = self.admit_late_choices(candidates[0].options, choices);
            let deployment = choices.requests[0].read_progress(|progress| progress.deployment);
            index = (candidates.iter())
                .position(|candidate| candidate.model.deployment == deployment)
                .expect("a request is admitted for one of its versions");
        }
        (self.meter).set_model(
            candidates[index].model,
            candidates[index].options.service_tier,
        );
        choices.mode = Some(candidates[index].mode);
        choices.model = Some(candidates[index].model.clone());
        let submitter = ChoiceSubmitter {
            head: admitted_head.as_ref().unwrap_or(self.head),
            ..*self
        };
        let submit_choice =
            |choice_index| submitter.submit_choice(choice_index, &candidates[index..=index]);
        (choices.requests).extend((1..candidates[index].options.choice_count).map(submit_choice));
        Ok(index)
    }

    /// A first choice that is admitted on credit gets its version only with its plan. If that is too late for a
    /// refusal, its credit covers the other choices, and this returns the head with which to submit them. A plan
    /// books only the first, so without credit the others need their own admission, however late they are.
    fn admit_late_choices(
        &self,
        options: &RequestOptions,
        choices: &mut Choices,
    ) -> Option<RequestHead> {
        if options.choice_count == 1
            || options.service_tier.is_flex()
            || self.arrived_at.elapsed() <= MAX_REFUSAL_CUTOFF
            || !choices.requests[0].read_progress(|progress| progress.is_credited)
        {
            return None;
        }
        choices.first_admitted_after = choices.get_admission_time();
        let epoch_token = choices.requests[0].read_progress(|progress| progress.epoch_token);
        Some(RequestHead {
            resumption: Some(Resumption::Resubmitted(epoch_token)),
            ..self.head.clone()
        })
    }

    fn submit_choice(&self, choice_index: u32, candidates: &[Candidate<'_>]) -> OpenRequest {
        let (options, digest) = (candidates[0].options, candidates[0].request_digest);
        let lease = self.create_lease_terms(options, self.stream_secret, digest, choice_index);
        self.open_request(choice_index, candidates, lease)
    }

    /// The first candidate's limits hold until [`Self::start_choices`].
    fn open_request(
        &self,
        choice_index: u32,
        candidates: &[Candidate<'_>],
        lease: Option<LeaseTerms>,
    ) -> OpenRequest {
        let submitter = &self.handler.submitter;
        let Candidate {
            model,
            options,
            limits,
            mode,
            ..
        } = candidates[0];
        // An estimate that is too high shrinks a default `max_tokens`, but not the deadline.
        let longest_limits = match mode {
            SubmitMode::Estimate { .. } => options.get_limits(1),
            _ => limits,
        };
        let get_prompt = |candidate: &Candidate| match mode {
            SubmitMode::Held | SubmitMode::Replacement(_) | SubmitMode::AttachAt(..) => {
                self.derive_choice_prompt(&candidate.prompt, choice_index)
            }
            _ => candidate.prompt.clone(),
        };
        let submission = Submission {
            id: self.meter.allocate_choice_id(self.id, choice_index),
            choice_index,
            choice_count: candidates[0].options.choice_count,
            arrived_at: submitter.clock.to_timestamp(self.arrived_at),
            deployment: model.deployment,
            block_tokens: model.config.model.block_tokens,
            prompt: get_prompt(&candidates[0]),
            other_versions: Vec::from_iter(candidates[1..].iter().map(|candidate| PromptVersion {
                deployment: candidate.model.deployment,
                block_tokens: candidate.model.config.model.block_tokens,
                prompt: get_prompt(candidate),
            })),
            limits,
            scope: options.get_scope(&self.head.tenant),
            priority: options.priority,
            service_tier: options.service_tier,

            has_stop_condition: options.text.has_stop_condition(),
            is_streaming: options.is_streaming,
            resumption: self.head.resumption,
            retry_count: self.head.retry_count,
            lease,
            expects_background_lease: options.is_background,
            timeout: self.get_timeout(model, options, longest_limits),
        };
        let deltas = (self.handler.body_memory).create_delta_queue(&self.head.tenant, options);
        if let Some(parent) = self.meter.span_parent.as_deref() {
            submitter.trace_request(submission.id, parent.clone());
        }
        let request = submitter.submit(submission, mode, create_stop_text(model, options), deltas);
        self.meter.set_model(model, options.service_tier);
        self.meter.add_choice(choice_index, &request);
        request
    }

    /// Returns the latest time at which the request can fail.
    pub fn get_failure_time(&self, model: &ServedModel, request: &PreparedRequest) -> Instant {
        self.arrived_at
            + subtract_delivery_margin(self.get_timeout(model, &request.options, request.limits))
    }

    pub fn get_timeout(
        &self,
        model: &ServedModel,
        options: &RequestOptions,
        limits: OutputLimits,
    ) -> Duration {
        let default_timeout = model
            .config
            .requests
            .get_default_timeout(options.service_tier, limits.max_tokens);
        (self.head.timeout.unwrap_or(default_timeout)).saturating_sub(self.cutoff_extension)
    }
}

fn create_stop_text(model: &ServedModel, options: &RequestOptions) -> Option<AnswerText> {
    (options.text.has_stop_condition() && !options.is_engine_formatted)
        .then(|| AnswerText::new(model.tokenizer.clone(), options.text.clone()))
}
