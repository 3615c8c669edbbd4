//! OpenAI's `x-ratelimit-*` headers.

use http::{HeaderMap, HeaderValue};
use kvfleet_protocol::RateKind;

use crate::requests::RateStatus;

macro_rules! list_header_names {
    ($suffix:literal) => {
        [
            concat!("x-ratelimit-limit-", $suffix),
            concat!("x-ratelimit-remaining-", $suffix),
            concat!("x-ratelimit-reset-", $suffix),
        ]
    };
}

/// OpenAI has one limit on tokens, so its names get the token limit with the least share left.
pub(super) fn insert_rate_headers(headers: &mut HeaderMap, statuses: &[RateStatus]) {
    for status in statuses {
        let names = match status.kind {
            RateKind::Requests => list_header_names!("requests"),
            RateKind::UncachedTokens => list_header_names!("uncached-tokens"),
            RateKind::CachedTokens => list_header_names!("cached-tokens"),
            RateKind::OutputTokens => list_header_names!("output-tokens"),
        };
        insert_status(headers, names, status);
    }
    let get_share = |status: &RateStatus| status.remaining as f64 / status.limit as f64;
    let tightest = (statuses.iter())
        .filter(|status| status.kind != RateKind::Requests)
        .min_by(|first, second| get_share(first).total_cmp(&get_share(second)));
    if let Some(status) = tightest {
        insert_status(headers, list_header_names!("tokens"), status);
    }
}

fn insert_status(
    headers: &mut HeaderMap,
    [limit, remaining, reset]: [&'static str; 3],
    status: &RateStatus,
) {
    headers.insert(limit, status.limit.into());
    headers.insert(remaining, status.remaining.into());
    let seconds = status.reset_after.as_micros().div_ceil(1000) as f64 / 1e3;
    let value = HeaderValue::try_from(format!("{seconds}s")).expect("a number is visible ASCII");
    headers.insert(reset, value);
}
