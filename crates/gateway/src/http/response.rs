//! Responses with one JSON body, errors included.

use std::time::Duration;

use bytes::Bytes;
use http::{HeaderMap, HeaderValue, Response, StatusCode, header};
use http_body_util::Full;

use crate::api::Api;
use crate::error::{ApiError, ErrorKind};
use crate::requests::{Failure, draw_base_retry_delay};

pub(super) const ADMITTED_AFTER_HEADER: &str = "x-admitted-after-ms";

pub(super) type JsonResponse = Response<Full<Bytes>>;

pub(super) fn build_json_response(body: Bytes) -> JsonResponse {
    let mut response = Response::new(Full::new(body));
    response.headers_mut().insert(
        header::CONTENT_TYPE,
        HeaderValue::from_static("application/json"),
    );
    response
}

pub(super) fn build_error_response(api: Api, error: &ApiError) -> JsonResponse {
    let mut response = build_json_response(api.format_error(error).to_string().into());
    *response.status_mut() = error.status;
    let headers = response.headers_mut();
    if let ErrorKind::Refused(retry_after) = error.kind {
        let delay = retry_after.unwrap_or_else(|| draw_base_retry_delay(&mut rand::rng()));
        let milliseconds = (delay.as_millis() as u64).max(1);
        headers.insert(header::RETRY_AFTER, milliseconds.div_ceil(1000).into());
        headers.insert("retry-after-ms", milliseconds.into());
    } else if error.code == Failure::EngineFailed.as_str() {
        // OpenAI's clients repeat a 502 by themselves, which could crash further engines.
        headers.insert("x-should-retry", HeaderValue::from_static("false"));
    } else if error.status == StatusCode::UNAUTHORIZED {
        headers.insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
    }
    response
}

/// The value is in milliseconds, rounded up.
pub(super) fn insert_duration_header(
    headers: &mut HeaderMap,
    name: &'static str,
    duration: Duration,
) {
    headers.insert(name, (duration.as_micros().div_ceil(1000) as u64).into());
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_request_that_engines_failed_under_turns_automatic_retries_off() {
        let [harmful, other] = [Failure::EngineFailed, Failure::RetriesExhausted]
            .map(|failure| build_error_response(Api::Chat, &failure.into()));
        assert_eq!(harmful.headers()["x-should-retry"], "false");
        assert!(!other.headers().contains_key("x-should-retry"));
    }
}
