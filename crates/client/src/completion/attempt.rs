//! One HTTP request of a completion.

use std::pin::pin;

use anyhow::anyhow;
use http::{HeaderMap, HeaderValue, Method, header};
use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use kvfleet_protocol::{Clock, FinishReason};
use tokio::time::sleep_until;
use tokio_util::sync::CancellationToken;

use super::gateway::Gateway;
use super::response::{Chunk, ChunkDecoder, MAX_MESSAGE_BYTES, ResponseHead};
use super::timed_stream::ExchangeTimer;
use super::{CompletionError, CompletionEvent, CompletionRequest, CompletionState, GatewayAttempt};

/// Returned to the next gateway, so that a deletion since the first attempt covers the next one.
const EPOCH_HEADER: &str = "x-cache-epoch";

pub(super) enum AttemptEnd {
    Completed {
        finish_reason: FinishReason,
        cached_tokens: Option<u32>,
    },
    Error(CompletionError),
    Interrupted(String),
    /// The gateway did not attach to the interrupted stream.
    NotAttached,
}

impl From<anyhow::Error> for AttemptEnd {
    fn from(error: anyhow::Error) -> Self {
        Self::Interrupted(format!("{error:#}"))
    }
}

/// One completion, across its attempts.
pub(super) struct Call<'a, Handler> {
    request: &'a CompletionRequest,
    api_key: Option<&'a str>,
    clock: Clock,
    cache_epoch: Option<HeaderValue>,
    last_event_id: Vec<u8>,
    pub state: CompletionState,
    pub handle_event: Handler,
}

/// Waits for `future` until the gateway goes `silent` or the time is `expiry`.
async fn wait_within_limits<Output>(
    future: impl Future<Output = anyhow::Result<Output>>,
    silent: &CancellationToken,
    expiry: std::time::Instant,
) -> Result<Output, AttemptEnd> {
    tokio::select! {
        biased;
        result = future => Ok(result?),
        () = silent.cancelled() => Err(anyhow!("the gateway went silent").into()),
        () = sleep_until(expiry.into()) => Err(AttemptEnd::Error(CompletionError::TimedOut)),
    }
}

impl<'a, Handler: FnMut(CompletionEvent<'_>)> Call<'a, Handler> {
    pub fn new(
        request: &'a CompletionRequest,
        api_key: Option<&'a str>,
        clock: Clock,
        state: CompletionState,
        handle_event: Handler,
    ) -> Self {
        Self {
            request,
            api_key,
            clock,
            cache_epoch: None,
            last_event_id: Vec::new(),
            state,
            handle_event,
        }
    }

    pub async fn run_attempt(&mut self, gateway: &Gateway, attempt: GatewayAttempt) -> AttemptEnd {
        (self.handle_event)(CompletionEvent::AttemptStarted {
            gateway_index: attempt.gateway_index,
        });
        self.exchange_messages(gateway, attempt)
            .await
            .unwrap_or_else(|end| end)
    }

    fn get_expiry(&self) -> std::time::Instant {
        self.clock.to_instant(self.state.get_expiry())
    }

    /// Returns whether the last byte was sent since the previous call.
    fn update_sent_time(&mut self, timer: &ExchangeTimer) -> bool {
        let Some(sent_at) = timer.take_sent_time() else {
            return false;
        };
        self.state.handle_sent(self.clock.to_timestamp(sent_at));
        (self.handle_event)(CompletionEvent::Sent(sent_at));
        true
    }

    fn start_request(
        &self,
        gateway: &Gateway,
        attempt: GatewayAttempt,
    ) -> Result<http::request::Builder, AttemptEnd> {
        let mut builder = (gateway
            .endpoint
            .start_request(Method::POST, "/v1/completions"))
        .header(header::CONTENT_TYPE, "application/json")
        .header(
            "x-request-timeout-ms",
            attempt.timeout.as_millis().max(1) as u64,
        );
        if let Some(retry_count) = self.request.retry_count {
            builder = builder.header("x-stainless-retry-count", retry_count);
        }
        if attempt.is_attaching {
            // Continuing by token ids is quicker than generating a lost answer again.
            builder = builder
                .header("last-event-id", &self.last_event_id[..])
                .header("x-regenerate", "false");
        }
        if let Some(epoch) = &self.cache_epoch {
            builder = builder.header(EPOCH_HEADER, epoch);
        } else if let Some(elapsed) = self.state.get_resumed_after(self.clock.now()) {
            builder = builder.header("x-resumed-after-ms", elapsed.as_millis() as u64);
        }
        let Some(api_key) = self.api_key else {
            return Ok(builder);
        };
        let mut value = HeaderValue::try_from(format!("Bearer {api_key}")).map_err(|_| {
            let message = "the API key has a character that a header cannot carry".to_owned();
            AttemptEnd::Error(CompletionError::Invalid { message })
        })?;
        value.set_sensitive(true);
        Ok(builder.header(header::AUTHORIZATION, value))
    }

    /// `Err` is an end that did not come from the gateway.
    async fn exchange_messages(
        &mut self,
        gateway: &Gateway,
        attempt: GatewayAttempt,
    ) -> Result<AttemptEnd, AttemptEnd> {
        let silent = gateway.get_silence_token();
        let builder = self.start_request(gateway, attempt)?;
        // Boxed, so that a TLS handshake's state does not enlarge every open stream's future.
        let connect = Box::pin(gateway.take_connection());
        let mut connection = wait_within_limits(connect, &silent, self.get_expiry()).await?;
        let timer = connection.timer.clone();
        let (response, received_at) = {
            let body = self.request.encode_body(
                &self.state.get_tokens()[..attempt.continued_count],
                attempt.limits,
            );
            let mut pending = pin!(connection.send_request(builder, body));
            loop {
                let result = wait_within_limits(&mut pending, &silent, self.get_expiry()).await;
                // The last byte moves the deadline.
                if !(self.update_sent_time(&timer) && matches!(result, Err(AttemptEnd::Error(_)))) {
                    break result?;
                }
            }
        };
        gateway.mark_received();
        self.record_resumption_headers(response.headers());
        let head = ResponseHead::new(response.status(), response.headers(), received_at);
        (self.handle_event)(CompletionEvent::Response(head));
        if let Some(Ok(version)) = response
            .headers()
            .get("x-model-version")
            .map(HeaderValue::to_str)
        {
            (self.handle_event)(CompletionEvent::Version(version));
        }
        let (expiry, body) = (self.get_expiry(), response.into_body());
        // The gateway's outcome stands, whatever its connection does next.
        let mut end = None;
        let result = if head.status.is_success() {
            wait_within_limits(self.read_stream(gateway, body, &mut end), &silent, expiry).await
        } else {
            end = Some(AttemptEnd::Error(head.create_error(None)));
            wait_within_limits(read_error(head, body, &mut end), &silent, expiry).await
        };
        if result.is_ok() {
            gateway.return_connection(connection);
        }
        if !head.status.is_success() && self.state.handle_failed_attachment() {
            return Ok(AttemptEnd::NotAttached);
        }
        end.ok_or_else(|| {
            result
                .err()
                .unwrap_or_else(|| anyhow!("the stream ended without an outcome").into())
        })
    }

    fn record_resumption_headers(&mut self, headers: &HeaderMap) {
        if let Some(epoch) = headers.get(EPOCH_HEADER) {
            // A clone would keep the connection's read buffer.
            self.cache_epoch = HeaderValue::from_bytes(epoch.as_bytes()).ok();
        }
        let limit = headers.get("x-max-tokens");
        if let Some(max_tokens) = limit.and_then(|value| value.to_str().ok()?.parse().ok()) {
            self.state.handle_token_limit(max_tokens);
        }
    }

    async fn read_stream(
        &mut self,
        gateway: &Gateway,
        mut body: Incoming,
        end: &mut Option<AttemptEnd>,
    ) -> anyhow::Result<()> {
        let mut decoder = ChunkDecoder::default();
        while let Some(frame) = body.frame().await {
            if let Some(bytes) = frame?.data_ref() {
                gateway.mark_received();
                decoder.decode_chunks(bytes, |chunk, id| self.handle_chunk(chunk, id, end))?;
            }
        }
        Ok(())
    }

    fn handle_chunk(&mut self, chunk: Chunk, event_id: &[u8], end: &mut Option<AttemptEnd>) {
        if end.is_some() && (chunk.error.is_some() || !chunk.choices.is_empty()) {
            (self.handle_event)(CompletionEvent::ExtraChunk);
        } else if let Some(error) = chunk.error {
            *end = Some(AttemptEnd::Error(CompletionError::Failed {
                message: error.message,
            }));
        } else if let Some(choice) = chunk.choices.first() {
            self.state.handle_tokens(&choice.token_ids);
            if !event_id.is_empty() {
                event_id.clone_into(&mut self.last_event_id);
                self.state.handle_event_id();
            }
            if !choice.token_ids.is_empty() {
                (self.handle_event)(CompletionEvent::Tokens(&choice.token_ids));
            }
            *end = (choice.finish_reason).map(|finish_reason| AttemptEnd::Completed {
                finish_reason,
                cached_tokens: None,
            });
        }
        if let (Some(usage), Some(AttemptEnd::Completed { cached_tokens, .. })) = (chunk.usage, end)
        {
            *cached_tokens = Some(usage.prompt_tokens_details.cached_tokens);
        }
    }
}

async fn read_error(
    head: ResponseHead,
    body: Incoming,
    end: &mut Option<AttemptEnd>,
) -> anyhow::Result<()> {
    let body = Limited::new(body, MAX_MESSAGE_BYTES)
        .collect()
        .await
        .map_err(anyhow::Error::from_boxed)?;
    let detail = serde_json::from_slice::<Chunk>(&body.to_bytes())?.error;
    *end = Some(AttemptEnd::Error(head.create_error(detail)));
    Ok(())
}
