//! `DELETE /v1/cache`, and `GET /v1/cache` for the progress of earlier deletions.
//!
//! A salt that is misread deletes nothing, and one that is overlooked deletes the whole tenant. So
//! whatever is not understood, or can be read in two ways, is an error.

use std::time::Duration;

use http::request::Parts;
use http::{Method, StatusCode};
use http_body_util::BodyExt;
use kvfleet_protocol::{CacheScope, DeletionRequest};
use percent_encoding::percent_decode_str;
use serde::Deserialize;
use serde_json::json;

use super::body::RequestBody;
use super::completion::{BodyMemory, MemoryCharge};
use super::response::{JsonResponse, build_json_response};
use crate::driver::Submitter;
use crate::error::ApiError;
use crate::requests::{DeletionOutcome, Refusal};

const MAX_BODY_BYTES: usize = 64 << 10;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct DeletionBody {
    cache_salt: String,
}

pub(super) async fn read_deletion_body(
    head: &Parts,
    body: &mut RequestBody,
    client_timeout: Duration,
    memory: &BodyMemory,
    charge: &mut MemoryCharge,
) -> Result<Vec<u8>, ApiError> {
    body.select_decoder(&head.headers, MAX_BODY_BYTES as u64)?;
    let header_bytes = (head.headers.iter()).map(|(name, value)| name.as_str().len() + value.len());
    let overhead_bytes = header_bytes.sum::<usize>()
        + head.uri.query().map_or(0, str::len)
        + body.get_decoder_bytes();
    memory.grow_charge(charge, overhead_bytes)?;
    let read = async {
        let mut bytes = Vec::new();
        while let Some(frame) = body.frame().await {
            bytes.extend(frame?.into_data().unwrap_or_default());
            if bytes.len() > MAX_BODY_BYTES {
                let message =
                    format!("the body is larger than the limit of {MAX_BODY_BYTES} bytes");
                return Err(ApiError::reject_size(message));
            }
            memory.grow_charge(charge, overhead_bytes + bytes.capacity())?;
        }
        Ok(bytes)
    };
    (tokio::time::timeout(client_timeout, read).await).unwrap_or_else(|_| {
        let message = "the body did not arrive within gateway.client_timeout";
        Err(ApiError::reject(
            StatusCode::REQUEST_TIMEOUT,
            "body_too_slow",
            message,
        ))
    })
}

pub(super) async fn answer_cache_request(
    submitter: &Submitter,
    tenant: &str,
    head: &Parts,
    body: &[u8],
) -> Result<JsonResponse, ApiError> {
    let salt = parse_salt(head.uri.query().unwrap_or_default(), body)?;
    let scope = CacheScope::new(tenant, salt.as_deref());
    let is_deletion = head.method == Method::DELETE;
    let request = match is_deletion {
        true => DeletionRequest::Delete(scope),
        false => DeletionRequest::GetStatus(scope.tenant),
    };
    let confirmations = match submitter.request_deletion(scope.tenant, request).await {
        DeletionOutcome::Accepted(confirmations) => confirmations,
        DeletionOutcome::Unavailable(cause) => {
            return Err(ApiError {
                message: format!("the deletion log is unavailable: {cause}"),
                ..Refusal::Unavailable.into()
            });
        }
        DeletionOutcome::RateLimited => {
            let cause = "the tenant sends more than 100 requests a second to /v1/cache";
            return Err(ApiError::refuse_locally(cause));
        }
    };
    let mut body = json!({
        "pending": !confirmations.is_complete(),
        "confirmed_worker_count": confirmations.confirmed_worker_count,
        "unconfirmed_workers": confirmations.unconfirmed_workers,
        "unconfirmed_schedulers": confirmations.unconfirmed_schedulers,
        "is_roster_unconfirmed": confirmations.is_roster_unconfirmed,
    });
    if let Some(action) = confirmations.get_required_action() {
        body["required_action"] = json!(action);
    }
    if is_deletion {
        tracing::info!(tenant, ?confirmations, "deleted cached blocks");
        body["cache_salt"] = json!(salt);
        body["erased_block_count"] = json!(confirmations.erased_block_count);
    }
    let mut response = build_json_response(body.to_string().into());
    if is_deletion && !confirmations.is_complete() {
        *response.status_mut() = StatusCode::ACCEPTED;
    }
    Ok(response)
}

fn parse_salt(query: &str, body: &[u8]) -> Result<Option<String>, ApiError> {
    let parameters = query.split('&').filter(|parameter| !parameter.is_empty());
    let mut salts = parameters
        .map(parse_parameter)
        .collect::<Result<Vec<_>, _>>()?;
    if !body.is_empty() {
        let salt = parse_body(body)?;
        salts.pop_if(|last| *last == salt);
        salts.push(salt);
    }
    if salts.len() > 1 || salts.iter().any(String::is_empty) {
        return Err(ApiError::reject_value(
            "`cache_salt` must have one value, and not be empty",
        ));
    }
    Ok(salts.pop())
}

fn parse_parameter(parameter: &str) -> Result<String, ApiError> {
    let (name, value) = parameter.split_once('=').unwrap_or((parameter, ""));
    if name != "cache_salt" {
        return Err(ApiError::reject_unsupported(format!(
            "the query has the parameter {name:?}, but only `cache_salt` is known"
        )));
    }
    let is_escape = |rest: &str| rest.bytes().take(2).filter(u8::is_ascii_hexdigit).count() == 2;
    let cause = match percent_decode_str(value).decode_utf8() {
        _ if value.contains('+') => "a `+`, which can mean a space (`%20`) or itself (`%2B`)",
        _ if !value.split('%').skip(1).all(is_escape) => "a `%` that starts no escape (`%25`)",
        Err(_) => "escapes that are not UTF-8",
        Ok(salt) => return Ok(salt.into_owned()),
    };
    Err(ApiError::reject_value(format!(
        "`cache_salt` in the query has {cause}; percent-encode the salt, or send it in a JSON body"
    )))
}

fn parse_body(body: &[u8]) -> Result<String, ApiError> {
    let cause = match serde_json::from_slice::<DeletionBody>(body) {
        // Serde also reads a struct from an array of its fields.
        Ok(_) if !body.trim_ascii_start().starts_with(b"{") => "it is an array".to_owned(),
        Ok(body) => return Ok(body.cache_salt),
        Err(error) => error.to_string(),
    };
    Err(ApiError::reject_json(format!(
        "the body must be absent, or a JSON object with only the string `cache_salt`: {cause}"
    )))
}
