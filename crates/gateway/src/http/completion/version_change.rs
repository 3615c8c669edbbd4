//! Prepares a background response for another version of its model, when its own has stopped. Any gateway can
//! do so, from the request in the store. See `journal/background-recovery.md`.

use std::sync::Arc;
use std::time::Duration;

use kvfleet_protocol::Prompt;

use super::RequestHead;
use super::pending::{PendingResponse, SavedPrompt};
use super::stored_operations::StoredResponse;
use super::versions::PerVersion;
use crate::api::Api;
use crate::clock::LocalTime;
use crate::error::ApiError;
use crate::models::ServedModel;
use crate::parsing::reject_previous_response;
use crate::preparation::PreparedRequest;
use crate::storage::ResponseState;

/// A version whose workers restart has this long to return. It exceeds the 10 s after which a flex response
/// without a token moves by itself.
const MAX_VERSION_WAIT: Duration = Duration::from_secs(12);

/// Returns how long a running response waits for its version, which leaves most of its time for another one.
pub(super) fn get_version_wait(remaining_time: Duration) -> Duration {
    MAX_VERSION_WAIT.min(remaining_time / 3)
}

/// Returns the request with its stored prompt, for a version that would prepare it alike. Its keys are those of
/// the first version, so it neither reads the cache nor leaves blocks there.
fn reuse_prompt(pending: &PendingResponse, saved: &SavedPrompt) -> PreparedRequest {
    let mut prompt = Prompt::clone(&saved.prompt);
    (
        prompt.cache_policy.max_cached_tokens,
        prompt.cache_hints.lifetime,
    ) = (Some(0), None);
    PreparedRequest {
        options: pending.options.restore_options().into(),
        limits: saved.limits,
        prompt: prompt.into(),
        prompt_token_ids: None,
    }
}

impl StoredResponse<'_> {
    /// Returns `None` if the response's own version is ready, or no other one is. Fails if the others reject
    /// the request, or need the text of an earlier turn that was deleted.
    pub(super) async fn prepare_other_version(
        &self,
        pending: &PendingResponse,
        saved: &SavedPrompt,
    ) -> Result<Option<(Arc<ServedModel>, PreparedRequest)>, ApiError> {
        let handler = self.handler;
        // The two differ after a change of version that was interrupted.
        let is_ready =
            saved.deployment == pending.deployment && handler.is_version_ready(saved.deployment);
        let Some(fields) = saved.request_fields.as_ref().filter(|_| !is_ready) else {
            return Ok(None);
        };
        let catalog = handler.get_catalog();
        let scan_body = |parts: &[&[u8]]| {
            let mut scanner = catalog.create_scanner(0);
            (parts.iter().try_for_each(|part| scanner.scan_frame(part))).map(|()| scanner.finish())
        };
        let body = scan_body(&[fields.as_bytes()])?;
        let versions = handler.list_ready_versions(&body, &pending.model, saved.vocabulary_digest);
        if versions.is_empty() {
            return Ok(None);
        }
        let Some(input) = self.store.load_input(self.tenant.clone(), self.id).await? else {
            return Ok(None);
        };
        let states = handler.submitter.status.deployments.lock().clone();
        let get_share = |model: &ServedModel| {
            let state = (states.iter()).find(|state| state.deployment.get_id() == model.deployment);
            state.map_or(0.0, |state| state.share)
        };
        let open_fields = &fields.as_bytes()[..fields.len() - "}".len()];
        let body = scan_body(&[open_fields, br#","input":"#, &input.items, b"}"])?;
        let head = RequestHead {
            api: Api::Responses,
            tenant: self.tenant.clone(),
            template_time: LocalTime::from_unix_milliseconds(pending.created_at as i64 * 1000),
            ..RequestHead::default()
        };
        let prepared = match handler
            .prepare_versions(&head, body, versions.clone())
            .await
        {
            Err(error) if error.code == reject_previous_response().code => {
                let prepared = PerVersion::from_iter(
                    (versions.into_iter())
                        .filter(|model| {
                            saved.preparation_digest == Some(model.compute_preparation_digest())
                        })
                        .map(|model| (model, reuse_prompt(pending, saved))),
                );
                (!prepared.is_empty()).then_some(prepared).ok_or(error)?
            }
            result => result?,
        };
        Ok((prepared.into_iter()).max_by(|a, b| get_share(&a.0).total_cmp(&get_share(&b.0))))
    }

    /// Returns whether a restart of the response would now choose another version.
    pub(super) async fn can_change_version(&self) -> Result<bool, ApiError> {
        let (ResponseState::Pending(record), Some(prompt)) = futures::try_join!(
            self.store.load_state(self.tenant.clone(), self.id),
            self.store.load_prompt(self.tenant.clone(), self.id)
        )?
        else {
            return Ok(false);
        };
        let (pending, saved) = (
            PendingResponse::parse(&record)?,
            SavedPrompt::parse(&prompt)?,
        );
        Ok(self
            .prepare_other_version(&pending, &saved)
            .await?
            .is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_deadline_leaves_most_of_its_time_for_another_version() {
        for (remaining_seconds, expected_seconds) in [(9, 3), (600, 12)] {
            let wait = get_version_wait(Duration::from_secs(remaining_seconds));
            assert_eq!(wait, Duration::from_secs(expected_seconds));
        }
    }
}
