//! Receives request bodies within limits on size, time and total memory.

use std::future::poll_fn;
use std::pin::pin;
use std::time::Duration;

use http::StatusCode;
use http_body_util::BodyExt;
use hyper::body::Body;
use kvfleet_config::{Config, GatewayConfig};
use kvfleet_protocol::TenantId;
use tokio::time::{Instant, sleep_until};

use super::inline_budget::record_inline_step;
use super::memory::{BodyMemory, LARGE_BODY_BYTES, MemoryCharge};
use crate::error::ApiError;
use crate::http::body::RequestBody;
use crate::http::pace::{MIN_BYTES_PER_SECOND, extend_deadline};
use crate::parsing::{BodyScanner, ScannedBody};
use crate::tokenizer::Decoder;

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
pub(super) async fn read_body(
    incoming: &mut RequestBody,
    config: &Config,
    decoder: &Decoder,
    memory: &BodyMemory,
    charge: &mut MemoryCharge,
    check_text: impl Fn(usize) -> Result<(), ApiError>,
) -> Result<ScannedBody, ApiError> {
    let (model, config) = (&config.model, &config.gateway);
    let declared_bytes = incoming.size_hint().lower();
    let mut scanner = BodyScanner::new(model, (declared_bytes as usize).min(LARGE_BODY_BYTES))
        .with_decoder(decoder);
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
pub(super) async fn measure_poll_time<F: Future>(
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
