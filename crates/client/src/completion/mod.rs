//! The completion client: streams one answer from a list of gateways, keeps the deadline itself,
//! and resumes on another gateway when one dies or goes silent.

mod attempt;
mod connection;
mod deletion;
mod gateway;
mod request;
mod response;
mod resume;
mod timed_stream;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use kvfleet_protocol::{Clock, FinishReason};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio_util::task::AbortOnDropHandle;

use attempt::{AttemptEnd, Call};
use connection::{Endpoint, create_tls_connector};
pub use deletion::Deletion;
use gateway::Gateway;
pub use request::{CompletionRequest, EncodedTokens, TokenTable};
pub use response::ResponseHead;
pub use resume::{
    CompletionError, CompletionState, GatewayAttempt, ResumePacer, get_default_timeout,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClientOptions {
    /// Such as `http://127.0.0.1:8000`. Requests rotate over the healthy ones.
    pub gateway_urls: Vec<String>,
    pub api_key: Option<String>,
    /// The PEM certificates to trust for `https` gateways.
    pub ca_file: Option<PathBuf>,
    /// The time without a byte from a gateway, probes included, after which its requests move.
    pub silence_timeout: Duration,
    /// Multiplexes requests over HTTP/2, which takes less CPU at thousands of open streams. It is
    /// off because not every proxy accepts it without TLS. See `journal/load-generator.md`.
    pub is_http2: bool,
}

impl ClientOptions {
    pub fn new(gateway_urls: Vec<String>) -> Self {
        Self {
            gateway_urls,
            api_key: None,
            ca_file: None,
            silence_timeout: Duration::from_secs(1),
            is_http2: false,
        }
    }
}

/// The progress of a completion. Most callers need only `Tokens`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CompletionEvent<'a> {
    /// The next tokens of the answer. No token comes twice.
    Tokens(&'a [u32]),
    AttemptStarted {
        gateway_index: usize,
    },
    /// The attempt's last byte was written at this earlier time.
    Sent(Instant),
    Response(ResponseHead),
    /// Follows a response that names the `model.version` that answers.
    Version(&'a str),
    /// The attempt ended with no outcome from its gateway.
    Interrupted {
        cause: &'a str,
    },
    /// The gateway sent a chunk after the outcome, and the client dropped it.
    ExtraChunk,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Completion {
    pub tokens: Vec<u32>,
    pub finish_reason: FinishReason,
    /// From the last attempt's usage. Absent if the gateway was lost after the last token.
    pub cached_tokens: Option<u32>,
}

/// Share one client among concurrent requests: it pools connections and probes each gateway.
pub struct CompletionClient {
    gateways: Vec<Arc<Gateway>>,
    api_key: Option<String>,
    clock: Clock,
    request_count: AtomicUsize,
    resume_pacer: Mutex<ResumePacer>,
    _monitors: Vec<AbortOnDropHandle<()>>,
}

impl CompletionClient {
    /// Needs a Tokio runtime.
    pub fn new(options: &ClientOptions) -> anyhow::Result<Self> {
        ensure!(!options.gateway_urls.is_empty(), "gateway_urls is empty");
        ensure!(
            !options.silence_timeout.is_zero(),
            "silence_timeout is 0, but must be positive"
        );
        let tls = (options.ca_file.as_deref())
            .map(|path| {
                create_tls_connector(path, options.is_http2)
                    .with_context(|| format!("invalid CA file {}", path.display()))
            })
            .transpose()?;
        let mut gateways = Vec::new();
        for url in &options.gateway_urls {
            let endpoint = Endpoint::new(url, tls.as_ref(), options.is_http2)
                .with_context(|| format!("invalid gateway URL {url:?}"))?;
            gateways.push(Arc::new(Gateway::new(endpoint)));
        }
        let start_monitor = |gateway: &Arc<Gateway>| {
            AbortOnDropHandle::new(tokio::spawn(
                gateway.clone().monitor_health(options.silence_timeout),
            ))
        };
        Ok(Self {
            _monitors: gateways.iter().map(start_monitor).collect(),
            gateways,
            api_key: options.api_key.clone(),
            clock: Clock::start(),
            request_count: AtomicUsize::new(0),
            resume_pacer: Mutex::default(),
        })
    }

    /// Streams the answer to `handle_event` and returns its one outcome before the deadline.
    /// Dropping the future cancels the request.
    pub async fn complete_prompt(
        &self,
        request: &CompletionRequest,
        handle_event: impl FnMut(CompletionEvent<'_>),
    ) -> Result<Completion, CompletionError> {
        let gateway_count = self.gateways.len();
        let first_index = self.request_count.fetch_add(1, Ordering::Relaxed) % gateway_count;
        let state = CompletionState::new(
            self.clock.now(),
            request.limits,
            request.timeout,
            first_index,
            gateway_count,
        );
        let api_key = request.api_key.as_deref().or(self.api_key.as_deref());
        let mut call = Call::new(request, api_key, self.clock, state, handle_event);
        loop {
            let attempt = call
                .state
                .start_attempt(self.clock.now(), |index| self.gateways[index].is_healthy());
            let gateway = &self.gateways[attempt.gateway_index];
            match call.run_attempt(gateway, attempt).await {
                AttemptEnd::Completed {
                    finish_reason,
                    cached_tokens,
                } => {
                    return Ok(Completion {
                        tokens: call.state.into_tokens(),
                        finish_reason,
                        cached_tokens,
                    });
                }
                AttemptEnd::Error(error) => return Err(call.state.handle_error(error)),
                AttemptEnd::NotAttached => {}
                AttemptEnd::Interrupted(cause) => {
                    gateway.mark_unhealthy();
                    (call.handle_event)(CompletionEvent::Interrupted { cause: &cause });
                    let now = self.clock.now();
                    let start =
                        (self.resume_pacer.lock()).schedule_retry(now, &mut call.state, &cause)?;
                    tokio::time::sleep_until(self.clock.to_instant(start).into()).await;
                }
            }
        }
    }
}
