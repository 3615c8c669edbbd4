//! The stored state that a request of the Responses API reads and writes.

use std::sync::Arc;

use http::StatusCode;
use kvfleet_config::Config;
use kvfleet_protocol::CacheScope;
use serde_json::Value;

use super::scanner::BodyScanner;
use crate::error::ApiError;
use crate::json::{parse_with_literals, serialize_with_literals};
use crate::storage::{History, ResponseId, StoredInput};

#[derive(Default)]
pub(super) struct TurnStorage {
    /// The request's `store`.
    pub is_stored: Option<bool>,
    pub previous_id: Option<ResponseId>,
    /// The conversation up to `previous_id`, once it is loaded.
    pub history: Option<History>,
    /// Of a background response. See [`super::RequestOptions::request_fields`].
    pub request_fields: Option<Value>,
}

impl TurnStorage {
    /// Returns the items of the earlier turns. With the `body_bytes` of the request, they have the
    /// limits of one body.
    pub fn parse_earlier_items(
        &self,
        cache_salt: Option<&str>,
        body_bytes: usize,
        config: &Config,
    ) -> Result<Vec<Value>, ApiError> {
        let Some(history) = &self.history else {
            return Ok(Vec::new());
        };
        // Otherwise a deletion of that salt would miss the blocks of this request.
        if history.salt != CacheScope::hash_salt(cache_salt) {
            return Err(ApiError::reject_value(
                "`cache_salt` must equal that of the response `previous_response_id`",
            ));
        }
        let max_bytes = config.gateway.max_body_size.as_u64();
        if (history.count_bytes() + body_bytes) as u64 > max_bytes {
            return Err(ApiError::reject_size(format!(
                "the conversation is larger than the limit of {max_bytes} bytes (gateway.max_body_size)"
            )));
        }
        let (mut scanner, mut items) = (BodyScanner::new(&config.model, 0), Vec::new());
        for turn in &history.turns {
            scanner.count_embedded_json(turn)?;
            items.extend(parse_with_literals::<Vec<Value>>(turn).map_err(|error| {
                ApiError::reject_value(format!(
                    "a turn of `previous_response_id` is damaged: {error}"
                ))
            })?);
        }
        Ok(items)
    }

    /// `items` is the request's `input` as an array.
    pub fn into_stored_input(self, items: &Value, cache_salt: Option<&str>) -> Arc<StoredInput> {
        let history = self.history.unwrap_or_default();
        Arc::new(StoredInput {
            salt: CacheScope::hash_salt(cache_salt),
            history_bytes: history.count_bytes(),
            parent_expires_at: history.expires_at,
            retention_seconds: None,
            ancestors: history.recent_ids,
            items: serialize_with_literals(items).into(),
        })
    }
}

pub(crate) fn reject_previous_response() -> ApiError {
    ApiError::reject(
        StatusCode::BAD_REQUEST,
        "previous_response_not_found",
        "`previous_response_id` names a response that was not stored or has expired, or a turn of \
         its conversation was deleted",
    )
}
