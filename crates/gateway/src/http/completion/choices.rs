//! The choices of one response. Each is a request of its own in the state machine.
//!
//! Several choices are submitted as estimates, which hold their reservations without starting work.
//! They get their prompt once all are admitted, so a refusal of one still precedes every prefill.
//! The scheduler then computes the blocks of that prompt once, as for any requests with a common prefix.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use kvfleet_model::build_prompt;
use kvfleet_protocol::{Namespace, OutputLimits, Prompt, RequestId};
use smallvec::SmallVec;

use super::{CompletionHandler, RequestHead};
use crate::answer::AnswerText;
use crate::driver::OpenRequest;
use crate::error::ApiError;
use crate::parsing::RequestOptions;
use crate::preparation::{Estimate, PreparedRequest};
use crate::requests::{Submission, subtract_delivery_margin};

/// A choice's index is added to this bit of the request's id, which the gateway's counter never reaches.
const CHOICE_INDEX_SHIFT: u32 = 56;

#[derive(Default)]
pub(super) struct Choices {
    pub requests: SmallVec<[OpenRequest; 1]>,
}

impl Choices {
    /// Returns the time from arrival until the last choice was admitted, if all were.
    pub fn get_admission_time(&self) -> Option<Duration> {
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

/// Submits the choices of one request.
pub(super) struct ChoiceSubmitter<'a> {
    pub handler: &'a CompletionHandler,
    pub head: &'a RequestHead,
    pub id: RequestId,
    /// The random [`Prompt::request_nonce`] of every choice.
    pub request_nonce: u64,
    /// Includes `cutoff_extension`.
    pub arrived_at: Instant,
    /// Delays the refusal cutoff, but not the deadline.
    pub cutoff_extension: Duration,
}

impl ChoiceSubmitter<'_> {
    /// `prepared` must have one choice.
    pub fn submit_prompt(&self, prepared: &PreparedRequest) -> Choices {
        self.submit_choices(&prepared.options, prepared.limits, &prepared.prompt, None)
    }

    /// No work starts before [`Self::provide_prompt`].
    pub fn submit_estimate(&self, estimate: Estimate) -> Choices {
        let placeholder = Arc::new(Prompt {
            chain: estimate.chain,
            cache_policy: estimate.cache_policy,
            request_nonce: self.request_nonce,
            ..build_prompt(
                Namespace::default(),
                &[],
                self.handler.config.model.block_tokens,
            )
        });
        let (options, token_count) = (&estimate.options, estimate.prompt_tokens);
        self.submit_choices(
            options,
            options.get_limits(token_count),
            &placeholder,
            Some(token_count),
        )
    }

    pub async fn provide_prompt(
        &self,
        choices: &Choices,
        prepared: &PreparedRequest,
    ) -> Result<(), ApiError> {
        if choices.requests.len() > 1 {
            choices.wait_for_admission().await?;
        }
        let timeout = self.get_timeout(prepared.limits);
        for (index, request) in choices.requests.iter().enumerate() {
            let mut prompt = Prompt::clone(&prepared.prompt);
            prompt.request_nonce = self.request_nonce;
            // As in vLLM, so that seeded choices differ.
            if let Some(input) = &mut prompt.engine_input {
                input.sampling.seed = input
                    .sampling
                    .seed
                    .map(|seed| seed.wrapping_add(index as i64));
            }
            let stop_text = self.create_stop_text(&prepared.options);
            request.provide_prompt(prompt.into(), prepared.limits, timeout, stop_text);
        }
        Ok(())
    }

    fn submit_choices(
        &self,
        options: &RequestOptions,
        limits: OutputLimits,
        prompt: &Arc<Prompt>,
        estimated_tokens: Option<u32>,
    ) -> Choices {
        let submitter = &self.handler.submitter;
        // An estimate that is too high shrinks a default `max_tokens`, but not the deadline.
        let longest_limits = estimated_tokens.map_or(limits, |_| options.get_limits(1));
        let submit_choice = |index: u32| {
            let submission = Submission {
                id: RequestId(
                    self.id
                        .0
                        .wrapping_add(u64::from(index) << CHOICE_INDEX_SHIFT),
                ),
                arrived_at: submitter.clock.to_timestamp(self.arrived_at),
                prompt: prompt.clone(),
                limits,
                scope: options.get_scope(&self.head.tenant),
                priority: options.priority,
                has_stop_condition: options.text.has_stop_condition(),
                is_streaming: options.is_streaming,
                resumption: self.head.resumption,
                lease: None,
                timeout: self.get_timeout(longest_limits),
            };
            let deltas = options.is_engine_formatted.then(Arc::default);
            submitter.submit(
                submission,
                estimated_tokens,
                self.create_stop_text(options),
                deltas,
            )
        };
        Choices {
            requests: (0..options.choice_count).map(submit_choice).collect(),
        }
    }

    /// Returns the latest time at which the request can fail.
    pub fn get_failure_time(&self, limits: OutputLimits) -> Instant {
        self.arrived_at + subtract_delivery_margin(self.get_timeout(limits))
    }

    fn get_timeout(&self, limits: OutputLimits) -> Duration {
        let default_timeout = self
            .handler
            .config
            .requests
            .get_default_timeout(limits.max_tokens);
        (self.head.timeout.unwrap_or(default_timeout)).saturating_sub(self.cutoff_extension)
    }

    fn create_stop_text(&self, options: &RequestOptions) -> Option<AnswerText> {
        (options.text.has_stop_condition() && !options.is_engine_formatted)
            .then(|| AnswerText::new(self.handler.tokenizer.clone(), options.text.clone()))
    }
}
