//! `DELETE /v1/cache`.

use http::StatusCode;
use kvfleet_protocol::CacheScope;
use serde_json::json;

use super::response::{JsonResponse, build_json_response};
use crate::driver::Submitter;
use crate::error::ApiError;
use crate::requests::{DeletionOutcome, Refusal};

pub(super) async fn delete_cache(
    submitter: &Submitter,
    tenant: &str,
    query: Option<&str>,
) -> Result<JsonResponse, ApiError> {
    let scope = CacheScope::new(tenant, parse_salt(query.unwrap_or_default())?.as_deref());
    match submitter.delete_scope(scope).await {
        DeletionOutcome::Recorded {
            confirmed_count,
            unconfirmed_workers,
        } => {
            tracing::info!(
                tenant,
                confirmed_count,
                ?unconfirmed_workers,
                "deleted cached blocks"
            );
            let body = json!({
                "confirmed_worker_count": confirmed_count,
                "unconfirmed_workers": unconfirmed_workers,
            });
            let mut response = build_json_response(body.to_string().into());
            if !unconfirmed_workers.is_empty() {
                *response.status_mut() = StatusCode::ACCEPTED;
            }
            Ok(response)
        }
        DeletionOutcome::Unavailable => Err(Refusal::Unavailable.into()),
        DeletionOutcome::RateLimited => Err(ApiError::refuse_locally(
            "the tenant sends more than 100 deletions a second",
        )),
    }
}

/// A misspelled or empty parameter is an error, since ignoring it would delete the whole tenant.
fn parse_salt(query: &str) -> Result<Option<String>, ApiError> {
    let mut salt = None;
    for (name, value) in form_urlencoded::parse(query.as_bytes()) {
        if name != "cache_salt" {
            return Err(ApiError::reject_unsupported(format!(
                "the query has the parameter {name:?}, but only `cache_salt` is known"
            )));
        }
        if value.is_empty() || salt.replace(value.into_owned()).is_some() {
            return Err(ApiError::reject_value(
                "`cache_salt` must be given once, and not be empty",
            ));
        }
    }
    Ok(salt)
}
