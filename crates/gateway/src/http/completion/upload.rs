//! Receives request bodies within limits on size, time and total memory.

use std::future::poll_fn;
use std::pin::pin;
use std::time::Duration;

use http::StatusCode;
use http_body_util::BodyExt;
use hyper::body::Body;
use kvfleet_config::GatewayConfig;
use kvfleet_protocol::TenantId;
use tokio::time::{Instant, sleep_until};

use super::memory::{BodyMemory, LARGE_BODY_BYTES, MemoryCharge};
use super::{CompletionHandler, RequestHead};
use crate::api::Operation;
use crate::error::ApiError;
use crate::http::body::{RequestBody, discard_body};
use crate::http::pace::{MIN_BYTES_PER_SECOND, extend_deadline};
use crate::http::socket::SocketActivity;
use crate::http::thread_share::record_inline_step;
use crate::models::Versions;
use crate::parsing::{BodyScanner, ScannedBody};
use crate::requests::Refusal;

/// While its tenant has a backlog in the CPU pool, a longer text is refused without being decoded.
const CONGESTED_TEXT_BYTES: usize = 1 << 10;
/// Decoding its own body ages a request to at most this, which leaves time for a plan before the cutoff.
const MAX_DECODING_AGE: Duration = Duration::from_millis(15);

pub(super) struct Upload {
    pub body: ScannedBody,
    /// The models that may serve the request. Only one that generates has several.
    pub versions: Versions,
    pub charge: MemoryCharge,
    /// The start of the time to the refusal cutoff.
    pub arrived_at: std::time::Instant,
    /// When the gateway had read the body.
    pub read_at: std::time::Instant,
}

impl CompletionHandler {
    /// Sets `last_byte_at` even if it fails.
    pub(super) async fn receive_body(
        &self,
        head: &RequestHead,
        mut incoming: RequestBody,
        socket: &SocketActivity,
        last_byte_at: &mut std::time::Instant,
    ) -> Result<Upload, ApiError> {
        let (config, memory) = (&self.config.gateway, &self.body_memory);
        let mut charge = memory.create_charge(&head.tenant);
        // Judged once, so that a slow upload is not exposed to every moment of congestion.
        let backlog_result = self.check_backlog(TenantId::from_name(&head.tenant));
        let check_text = |byte_count| match byte_count > CONGESTED_TEXT_BYTES {
            true => backlog_result.clone(),
            false => Ok(()),
        };
        let expected_bytes = (incoming.size_hint().lower() as usize).min(LARGE_BODY_BYTES);
        let catalog = self.get_catalog();
        let scanner = catalog.create_scanner(expected_bytes);
        let scanner = match head.operation {
            Operation::Detokenize => scanner.for_detokenizing(),
            _ => scanner,
        };
        let charged_tenant = incoming.share.as_ref().map(|share| share.tenant);
        let reading = read_body(
            &mut incoming,
            config,
            scanner,
            memory,
            &mut charge,
            check_text,
        );
        let (body, decoding_time) = measure_poll_time(charged_tenant, reading).await;
        *last_byte_at = incoming.arrived_at;
        discard_body(incoming, config).await;
        let now = std::time::Instant::now();

        // Over HTTP/1.1, the socket's wait omits the time for decoding the last frame.
        let age = now - *last_byte_at;
        let wait = socket.get_wait(now).min(age);
        let body = body?;
        let name = body.get_model_name();
        let mut versions = catalog.resolve_name(name.as_deref())?;
        if let Some(resumed_version) = &head.resumed_version {
            resumed_version.filter_versions(&catalog, &mut versions)?;
        }
        if head.operation != Operation::Generate {
            versions.truncate(1);
        }
        // Token ids are those of the oldest version, even if this gateway cannot reach it.
        let vocabulary = match head.resumed_version {
            Some(_) => Some(versions[0].vocabulary_digest),
            None => catalog.find_vocabulary(name.as_deref(), &versions[0]),
        };
        if (versions.iter()).any(|model| Some(model.vocabulary_digest) != vocabulary)
            && (matches!(head.operation, Operation::Tokenize | Operation::Detokenize)
                || body.may_have_token_ids())
        {
            versions.retain(|model| Some(model.vocabulary_digest) == vocabulary);
        }
        if versions.is_empty() {
            let message = "the request was refused: the gateway cannot reach the version whose \
                           vocabulary the model's token ids have; if that version will not return, \
                           run `kvfleet traffic LABEL --release-label`";
            return Err(ApiError {
                message: message.into(),
                ..Refusal::Unavailable.into()
            });
        }
        Ok(Upload {
            body,
            versions,
            charge,
            arrived_at: now - wait + compute_cutoff_extension(wait, decoding_time),
            read_at: now,
        })
    }
}

/// Returns the part of a request's `age` that does not count toward its cutoff. The end of a large
/// body waits in the socket while its start is decoded, even on an idle gateway.
fn compute_cutoff_extension(age: Duration, decoding_time: Duration) -> Duration {
    age.saturating_sub(MAX_DECODING_AGE).min(decoding_time)
}

pub(in crate::http) fn check_body_size(
    config: &GatewayConfig,
    byte_count: u64,
) -> Result<(), ApiError> {
    let max_bytes = config.max_body_size.as_u64();
    match byte_count > max_bytes {
        true => Err(ApiError::reject_size(format!(
            "the body is larger than the limit of {max_bytes} bytes (gateway.max_body_size)"
        ))),
        false => Ok(()),
    }
}

/// `check_text` receives the length of the long strings so far. An error from it ends the reading.
async fn read_body(
    incoming: &mut RequestBody,
    config: &GatewayConfig,
    mut scanner: BodyScanner<'_>,
    memory: &BodyMemory,
    charge: &mut MemoryCharge,
    check_text: impl Fn(usize) -> Result<(), ApiError>,
) -> Result<ScannedBody, ApiError> {
    let mut byte_count = 0;
    memory.grow_charge(charge, incoming.get_decoder_bytes())?;
    let mut deadline = Instant::now() + config.client_timeout;
    let mut timer = pin!(sleep_until(deadline));
    loop {
        let frame = tokio::select! {
            biased;
            frame = incoming.frame() => frame,
            () = &mut timer => match deadline > Instant::now() {
                true => {
                    timer.as_mut().reset(deadline);
                    continue;
                }
                false => return Err(reject_slow_body(config.client_timeout)),
            },
        };
        let Some(frame) = frame else {
            return Ok(scanner.finish());
        };
        let frame = frame?;
        let Some(data) = frame.data_ref() else {
            continue;
        };
        byte_count += data.len();
        check_body_size(config, byte_count as u64)?;
        scanner.scan_frame(data)?;
        let overhead_bytes = incoming.get_decoder_bytes() + scanner.get_tree_bytes();
        memory.grow_charge(charge, byte_count + overhead_bytes)?;
        check_text(scanner.get_text_bytes())?;
        if incoming.is_end_stream() {
            return Ok(scanner.finish());
        }
        deadline = extend_deadline(deadline, data.len(), config.client_timeout);
        if let Some(share) = &mut incoming.share {
            deadline += share.wait_for_turn(data.len()).await;
        }
    }
}

/// Returns the output of `future`, and the time for which it ran without waiting. That time counts
/// against the budget of `tenant`.
async fn measure_poll_time<F: Future>(
    tenant: Option<TenantId>,
    future: F,
) -> (F::Output, Duration) {
    let (mut future, mut poll_time) = (pin!(future), Duration::ZERO);
    let output = poll_fn(|context| {
        let started_at = std::time::Instant::now();
        let result = future.as_mut().poll(context);
        let duration = started_at.elapsed();
        poll_time += duration;
        if let Some(tenant) = tenant {
            record_inline_step(started_at, tenant, duration);
        }
        result
    })
    .await;
    (output, poll_time)
}

fn reject_slow_body(client_timeout: Duration) -> ApiError {
    let message = format!(
        "the body fell {client_timeout:?} (gateway.client_timeout) behind the minimum rate of \
         {MIN_BYTES_PER_SECOND} bytes/s"
    );
    ApiError::reject(StatusCode::REQUEST_TIMEOUT, "body_too_slow", message)
}
