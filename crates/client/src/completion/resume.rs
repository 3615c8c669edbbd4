//! The decisions of one completion across gateways, free of I/O and clocks.

use std::time::Duration;

use kvfleet_protocol::{OutputLimits, Timestamp};

/// The client reports a timeout this long before the deadline, so that it arrives in time.
const DEADLINE_MARGIN: Duration = Duration::from_millis(20);
/// Passes over the gateway list without a new token, after which a completion fails.
const MAX_ROUNDS: usize = 4;
const ROUND_DELAY: Duration = Duration::from_millis(250);
/// The spacing of one client's resumes.
const RESUME_INTERVAL: Duration = Duration::from_millis(3);

/// Returns the gateway's timeout for a request that sets none.
pub fn get_default_timeout(max_tokens: u32) -> Duration {
    Duration::from_secs(10) + Duration::from_millis(50) * max_tokens
}

/// Why a completion has no complete answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CompletionError {
    /// No work was done.
    #[error("{message}")]
    Refused {
        message: String,
        retry_after: Option<Duration>,
    },
    /// A gateway reported a failure, or refused to resume.
    #[error("{message}")]
    Failed { message: String },
    #[error("no gateway is reachable: {message}")]
    Unreachable { message: String },
    #[error("the deadline passed without an outcome from a gateway")]
    TimedOut,
    #[error("invalid request: {message}")]
    Invalid { message: String },
}

impl CompletionError {
    pub fn is_retryable(&self) -> bool {
        !matches!(self, Self::Invalid { .. })
    }
}

/// What to send next: the prompt followed by the first `continued_count` of [`CompletionState::get_tokens`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GatewayAttempt {
    pub gateway_index: usize,
    pub continued_count: usize,
    /// It repeats an interrupted request with `Last-Event-ID`, to attach to the answer on its worker.
    pub is_attaching: bool,
    pub limits: OutputLimits,
    pub timeout: Duration,
}

/// One completion. The caller runs one attempt at a time and drops an attempt's connection before
/// it starts the next. The outcome is the first of: a finish reason, an error that a method
/// returns, and [`CompletionError::TimedOut`] at [`Self::get_expiry`].
#[derive(Clone, Debug)]
pub struct CompletionState {
    limits: OutputLimits,
    timeout: Duration,
    /// The last byte of the first attempt that was sent, or the creation until then.
    arrived_at: Timestamp,
    has_arrived: bool,
    tokens: Vec<u32>,
    gateway_count: usize,
    next_gateway_index: usize,
    is_attempt_sent: bool,
    last_attempt: Option<GatewayAttempt>,
    /// The stream of `last_attempt` has an event id, and is not known to be lost.
    can_attach: bool,
    /// An earlier attempt was sent, so it may have been admitted.
    is_resuming: bool,
    interruptions_since_token: usize,
}

impl CompletionState {
    pub fn new(
        now: Timestamp,
        limits: OutputLimits,
        timeout: Duration,
        first_gateway_index: usize,
        gateway_count: usize,
    ) -> Self {
        Self {
            limits,
            timeout,
            arrived_at: now,
            has_arrived: false,
            tokens: Vec::new(),
            gateway_count,
            next_gateway_index: first_gateway_index,
            is_attempt_sent: false,
            last_attempt: None,
            can_attach: false,
            is_resuming: false,
            interruptions_since_token: 0,
        }
    }

    /// Returns the answer so far.
    pub fn get_tokens(&self) -> &[u32] {
        &self.tokens
    }

    pub fn into_tokens(self) -> Vec<u32> {
        self.tokens
    }

    /// Returns when the client stops waiting for a gateway's outcome.
    pub fn get_expiry(&self) -> Timestamp {
        self.arrived_at + (self.timeout - DEADLINE_MARGIN.min(self.timeout / 10))
    }

    /// Picks the next gateway in rotation that `is_healthy`, or the next one if none is.
    pub fn start_attempt(
        &mut self,
        now: Timestamp,
        is_healthy: impl Fn(usize) -> bool,
    ) -> GatewayAttempt {
        let get_index = |offset| (self.next_gateway_index + offset) % self.gateway_count;
        let healthy_index = (0..self.gateway_count)
            .map(get_index)
            .find(|&index| is_healthy(index));
        let gateway_index = healthy_index.unwrap_or(get_index(0));
        self.next_gateway_index = gateway_index + 1;
        self.is_attempt_sent = false;
        let (continued_count, limits) = match self.last_attempt.filter(|_| self.can_attach) {
            Some(attempt) => (attempt.continued_count, attempt.limits),
            None => (
                self.tokens.len(),
                self.limits.subtract_tokens(self.tokens.len() as u32),
            ),
        };
        *self.last_attempt.insert(GatewayAttempt {
            gateway_index,
            continued_count,
            is_attaching: self.can_attach,
            limits,
            timeout: if self.has_arrived {
                self.get_expiry() - now
            } else {
                self.timeout
            },
        })
    }

    /// The last chunk had an event id, so an attempt after an interruption attaches to its stream.
    pub fn handle_event_id(&mut self) {
        self.can_attach = true;
    }

    pub fn can_attach(&self) -> bool {
        self.can_attach
    }

    /// The attempt got an error before any chunk. Returns whether it was attaching, in which case the
    /// next one starts at once, and continues by token ids.
    pub fn handle_failed_attachment(&mut self) -> bool {
        self.last_attempt
            .is_some_and(|attempt| attempt.is_attaching)
            && std::mem::take(&mut self.can_attach)
    }

    /// The attempt's last byte was sent. The deadline runs from the first such time.
    pub fn handle_sent(&mut self, now: Timestamp) {
        if !self.has_arrived {
            self.arrived_at = now;
        }
        self.has_arrived = true;
        self.is_attempt_sent = true;
    }

    /// The gateway gives this attempt at most `max_tokens`, so later attempts must not exceed that.
    /// It precedes the attempt's tokens.
    pub fn handle_token_limit(&mut self, max_tokens: u32) {
        let continued_count = self
            .last_attempt
            .map_or(0, |attempt| attempt.continued_count);
        let total_count = max_tokens.saturating_add(continued_count as u32);
        self.limits.max_tokens = self.limits.max_tokens.min(total_count);
    }

    /// Returns the time since the first attempt was sent, if the present one resumes it.
    pub fn get_resumed_after(&self, now: Timestamp) -> Option<Duration> {
        self.is_resuming.then(|| now - self.arrived_at)
    }

    /// Appends one whole chunk. If the chunk has a finish reason, the completion ends with it:
    /// a resume after the last token would generate past the end.
    pub fn handle_tokens(&mut self, tokens: &[u32]) {
        self.tokens.extend_from_slice(tokens);
        if !tokens.is_empty() {
            self.interruptions_since_token = 0;
        }
    }

    /// Returns the outcome for a gateway's explicit `error`.
    pub fn handle_error(&self, error: CompletionError) -> CompletionError {
        match error {
            CompletionError::Refused { message, .. } | CompletionError::Invalid { message }
                if self.is_resuming =>
            {
                CompletionError::Failed {
                    message: format!("cannot resume: {message}"),
                }
            }
            error => error,
        }
    }

    /// The attempt ended without an outcome: its connection failed or its gateway went silent.
    /// Returns the delay before the next attempt.
    pub fn handle_interruption(&mut self, cause: &str) -> Result<Duration, CompletionError> {
        self.is_resuming |= self.is_attempt_sent;
        self.interruptions_since_token += 1;
        if self.interruptions_since_token >= MAX_ROUNDS * self.gateway_count {
            return Err(CompletionError::Unreachable {
                message: cause.to_owned(),
            });
        }
        let is_round_complete = self
            .interruptions_since_token
            .is_multiple_of(self.gateway_count);
        Ok(if is_round_complete {
            ROUND_DELAY
        } else {
            Duration::ZERO
        })
    }
}

/// Spaces out the resumes of one client. A lost gateway interrupts all of its streams at once, and
/// the others would refuse such a burst, which is a failure for each request.
#[derive(Debug, Default)]
pub struct ResumePacer {
    next_resume_at: Timestamp,
}

impl ResumePacer {
    /// Records the interruption of `state`'s attempt, and returns when its next attempt starts.
    pub fn schedule_retry(
        &mut self,
        now: Timestamp,
        state: &mut CompletionState,
        cause: &str,
    ) -> Result<Timestamp, CompletionError> {
        let earliest = now + state.handle_interruption(cause)?;
        if earliest >= state.get_expiry() {
            return Err(CompletionError::Unreachable {
                message: cause.to_owned(),
            });
        }
        Ok(self.schedule_attempt(earliest, state))
    }

    /// Returns when the interrupted completion `state` starts its next attempt, no earlier than
    /// `earliest`. It waits for at most half of its remaining time.
    pub fn schedule_attempt(&mut self, earliest: Timestamp, state: &CompletionState) -> Timestamp {
        if !state.is_resuming {
            return earliest;
        }
        let resume_at = self.next_resume_at.max(earliest);
        self.next_resume_at = resume_at + RESUME_INTERVAL;
        resume_at.min(earliest + (state.get_expiry() - earliest) / 2)
    }
}
