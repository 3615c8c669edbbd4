//! The headers with which a client continues an answer on another gateway.

use std::time::Duration;

use http::{HeaderMap, HeaderValue};

use crate::error::ApiError;
use crate::requests::Resumption;

const EPOCH_HEADER: &str = "x-cache-epoch";
const ELAPSED_HEADER: &str = "x-resumed-after-ms";
/// The value of [`EPOCH_HEADER`] for a request that a deletion may cover.
const DELETED_EPOCH: &str = "deleted";

pub(super) fn parse_resumption(headers: &HeaderMap) -> Result<Option<Resumption>, ApiError> {
    let parse_integer = |name: &str, value: &HeaderValue, expected: &str| {
        let integer = value
            .to_str()
            .ok()
            .and_then(|text| text.parse::<u64>().ok());
        integer.ok_or_else(|| {
            ApiError::reject_value(format!("`{name}` is {value:?}, but must be {expected}"))
        })
    };
    Ok(
        match (headers.get(EPOCH_HEADER), headers.get(ELAPSED_HEADER)) {
            (Some(epoch), _) if epoch == DELETED_EPOCH => Some(Resumption::WithToken(None)),
            (Some(epoch), _) => {
                let token = parse_integer(EPOCH_HEADER, epoch, "the value from a response")?;
                Some(Resumption::WithToken(Some(token)))
            }
            (None, Some(elapsed)) => {
                let milliseconds =
                    parse_integer(ELAPSED_HEADER, elapsed, "a non-negative integer")?;
                let elapsed = Duration::from_millis(milliseconds);
                Some(Resumption::WithoutResponse { elapsed })
            }
            (None, None) => None,
        },
    )
}

/// `max_tokens` is the limit that the gateway applies, which may be below the request's.
pub(super) fn insert_resumption_headers(
    headers: &mut HeaderMap,
    fencing_token: Option<u64>,
    max_tokens: u32,
) {
    let deleted = HeaderValue::from_static(DELETED_EPOCH);
    headers.insert(
        EPOCH_HEADER,
        fencing_token.map_or(deleted, HeaderValue::from),
    );
    headers.insert("x-max-tokens", max_tokens.into());
}
