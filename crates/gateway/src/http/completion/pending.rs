//! What the store keeps of a background response until its outcome, besides its input.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kvfleet_protocol::{DeploymentId, OutputLimits, Prompt, RequestId};
use serde::{Deserialize, Serialize};

use super::stored::UnsavedResponse;
use crate::answer::{AnswerHead, AnswerTemplate};
use crate::clock::{get_time_until, to_unix_milliseconds};
use crate::error::ApiError;
use crate::models::ServedModel;
use crate::parsing::{RequestOptions, SavedOptions};
use crate::requests::Failure;
use crate::storage::{OwnerId, ResponseId};

const RECORD_VERSION: u32 = 1;
/// That of a response with a generation. Release 0.5.0 refuses it, since it would join two generations.
const RESTARTED_RECORD_VERSION: u32 = 2;

/// What another gateway needs to continue the response from its lease.
#[derive(Serialize, Deserialize)]
pub(super) struct PendingResponse {
    version: u32,
    /// Since the Unix epoch.
    deadline_ms: u64,
    request_id: RequestId,
    pub created_at: u64,
    prompt_tokens: u32,
    pub deployment: DeploymentId,
    pub model: String,
    pub options: SavedOptions,
    /// The JSON of the response before its first token.
    pub response: String,
    /// The holder of fencing token 0. Release 0.5.0 names none.
    #[serde(default)]
    pub owner: Option<OwnerId>,
}

/// What another gateway needs to start the response again, without its history or a tokenizer.
#[derive(Serialize, Deserialize)]
pub(super) struct SavedPrompt {
    pub deployment: DeploymentId,
    pub prompt: Arc<Prompt>,
    pub limits: OutputLimits,
    /// Makes a deletion since the request's arrival cover the new attempt.
    pub epoch_token: Option<u64>,
    /// The new attempt can hit the prefill of the first one, so it reports at most this count.
    pub cached_tokens: Option<u32>,
    /// With the stored input, it gives the request for another version. See [`RequestOptions::request_fields`].
    pub request_fields: Option<Arc<str>>,
    /// That of the token ids in `request_fields`.
    pub vocabulary_digest: u64,
    /// See [`ServedModel::compute_preparation_digest`].
    pub preparation_digest: Option<u64>,
}

impl SavedPrompt {
    pub fn serialize_record(&self) -> Bytes {
        (rmp_serde::to_vec_named(self).expect("the fields are plain data")).into()
    }

    pub fn parse(record: &[u8]) -> Result<Self, ApiError> {
        rmp_serde::from_slice(record).map_err(|error| {
            tracing::warn!("the prompt of a pending response is invalid: {error}");
            Failure::StoreFailed.into()
        })
    }
}

impl PendingResponse {
    pub fn serialize_record(template: &AnswerTemplate, unsaved: &UnsavedResponse) -> Bytes {
        let pending = Self {
            version: RECORD_VERSION,
            deadline_ms: to_unix_milliseconds(unsaved.deadline),
            request_id: template.head.id,
            created_at: template.head.created_at,
            prompt_tokens: template.head.prompt_tokens,
            deployment: template.model.deployment,
            model: template.model.config.model.name.clone(),
            options: template.options.to_saved(),
            response: String::from_utf8_lossy(&template.build_initial_response()).into(),
            owner: Some(unsaved.store.get_owner_id()),
        };
        (serde_json::to_vec(&pending).expect("the fields are plain data")).into()
    }

    pub fn parse(record: &[u8]) -> Result<Self, ApiError> {
        match serde_json::from_slice::<Self>(record) {
            Ok(pending)
                if [RECORD_VERSION, RESTARTED_RECORD_VERSION].contains(&pending.version) =>
            {
                Ok(pending)
            }
            _ => {
                tracing::warn!(
                    "a pending response has neither format {RECORD_VERSION} nor {RESTARTED_RECORD_VERSION}"
                );
                Err(Failure::StoreFailed.into())
            }
        }
    }

    /// Returns the record that must replace this one before a new generation starts.
    pub fn serialize_restarted_record(&mut self) -> Bytes {
        self.version = RESTARTED_RECORD_VERSION;
        (serde_json::to_vec(self).expect("the fields are plain data")).into()
    }

    /// [`Self::serialize_restarted_record`] must follow.
    pub fn set_version(&mut self, model: &ServedModel, options: &RequestOptions, prompt: &Prompt) {
        (self.deployment, self.model) = (model.deployment, model.config.model.name.clone());
        self.options = options.to_saved();
        self.prompt_tokens = prompt.get_token_count(model.config.model.block_tokens);
    }

    pub fn get_answer_head(&self, id: ResponseId) -> AnswerHead {
        AnswerHead {
            id: self.request_id,
            stored_id: Some(id),
            created_at: self.created_at,
            prompt_tokens: self.prompt_tokens,
        }
    }

    /// By this gateway's wall clock, which may differ from that of the record's writer.
    pub fn get_remaining_time(&self) -> Duration {
        get_time_until(self.deadline_ms)
    }

    pub fn is_overdue_by(&self, duration: Duration) -> bool {
        get_time_until(self.deadline_ms.saturating_add(duration.as_millis() as u64)).is_zero()
    }

    /// Returns how long the response may wait for spare capacity, and so have no lease.
    pub fn get_max_queue_time(&self) -> Duration {
        self.get_remaining_time() * u32::from(self.options.service_tier.is_flex())
    }
}
