//! Admits or refuses a request by its cutoff while its body is still being decoded. The options may
//! follow the prompt, so only the headers and the body's size are known. See
//! `journal/bug-slow-body-refused-late.md`.

use std::future::{pending, poll_fn};
use std::time::{Duration, Instant};

use kvfleet_model::build_prompt;
use kvfleet_protocol::{CacheScope, Namespace, OutputLimits, RequestId, TenantId};
use tokio::time::sleep_until;

use super::memory::LARGE_BODY_BYTES;
use super::{BUSY_WAIT, CompletionHandler, ESTIMATE_AFTER, RequestHead};
use crate::driver::OpenRequest;
use crate::error::ApiError;
use crate::requests::{AdmissionMode, Submission};

/// A body that ends later leaves no time for a plan before the cutoff.
const MAX_DECODING_AGE: Duration = Duration::from_millis(25);
/// How long an unfinished upload can hold capacity. The largest body is decoded sooner.
const ADMISSION_LIFETIME: Duration = Duration::from_millis(700);

/// Tells a body that is slow to decode from one that is slow to arrive.
#[derive(Default)]
pub(super) struct DecodingBacklog {
    /// Decoded since the gateway last took input as soon as it arrived.
    byte_count: usize,
}

impl DecodingBacklog {
    /// Returns whether the request must be decided now. The frame's input arrived `age` ago.
    pub fn record_frame(&mut self, byte_count: usize, age: Duration) -> bool {
        self.byte_count = match age < BUSY_WAIT {
            true => 0,
            false => self.byte_count + byte_count,
        };
        age >= MAX_DECODING_AGE && self.byte_count > LARGE_BODY_BYTES
    }
}

pub(super) struct EarlyAdmission<'a> {
    handler: &'a CompletionHandler,
    tenant: TenantId,
    timeout: Option<Duration>,
    /// An admitted estimate, which holds credit or a booking, and its expiry time.
    placeholder: Option<(OpenRequest, Instant)>,
}

impl<'a> EarlyAdmission<'a> {
    pub fn new(handler: &'a CompletionHandler, head: &RequestHead) -> Self {
        Self {
            handler,
            tenant: TenantId::from_name(&head.tenant),
            timeout: head.timeout,
            placeholder: None,
        }
    }

    /// Admits the request as a prompt of `token_count` tokens, unless it is admitted.
    pub async fn admit_request(
        &mut self,
        arrived_at: Instant,
        token_count: u32,
    ) -> Result<(), ApiError> {
        if self.placeholder.is_some() {
            return Ok(());
        }
        let (config, submitter) = (&self.handler.config, &self.handler.submitter);
        let context_limit = self.handler.get_context_limit();
        let longest_timeout = config.requests.get_default_timeout(context_limit);
        let submission = Submission {
            // The request's own attempts start at 1 too, and must not meet a cancelled one.
            id: RequestId(rand::random()),
            arrived_at: submitter.clock.to_timestamp(arrived_at),
            prompt: build_prompt(Namespace::default(), &[], config.model.block_tokens).into(),
            limits: OutputLimits {
                max_tokens: 1,
                ..OutputLimits::default()
            },
            has_stop_condition: false,
            scope: CacheScope {
                tenant: self.tenant,
                salt: 0,
            },
            priority: 0,
            timeout: self.timeout.unwrap_or(longest_timeout),
            is_streaming: false,
            resumption: None,
            admission_mode: AdmissionMode::WithoutKeys,
        };
        self.handler.metrics.estimated_requests.inc();
        let token_count = token_count.min(context_limit - 1);
        let request = submitter.submit(submission, Some(token_count), None, None);
        poll_fn(|context| request.poll_admission(context)).await?;
        self.placeholder = Some((request, Instant::now() + ADMISSION_LIFETIME));
        Ok(())
    }

    /// Releases an admission at the end of its lifetime. Without one, it never returns.
    pub async fn expire_admission(&mut self) {
        match &self.placeholder {
            Some((_, expires_at)) => sleep_until((*expires_at).into()).await,
            None => pending().await,
        }
        self.placeholder = None;
    }

    /// Returns the admitted estimate, unless the request's `age` leaves time for an exact decision.
    pub fn into_placeholder(self, age: Duration) -> Option<OpenRequest> {
        let (request, _) = self.placeholder?;
        (age >= ESTIMATE_AFTER).then_some(request)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_backlog_near_the_cutoff_needs_an_early_decision() {
        // Each frame has its size in KiB and its age in milliseconds.
        for (frames, expected) in [
            ([(600, 10), (600, 25)], true),
            ([(600, 10), (600, 24)], false),
            ([(200, 90), (200, 90)], false),
            ([(9000, 0), (32, 90)], false),
        ] {
            let mut backlog = DecodingBacklog::default();
            let results = frames.map(|(kibibytes, age)| {
                backlog.record_frame(kibibytes << 10, Duration::from_millis(age))
            });
            assert_eq!(results, [false, expected], "{frames:?}");
        }
    }
}
