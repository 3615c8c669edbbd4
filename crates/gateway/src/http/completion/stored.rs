//! Saving a response.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use kvfleet_protocol::{OutputLimits, Prompt};
use tokio_util::task::AbortOnDropHandle;

use super::choices::ChoiceSubmitter;
use super::offloaded_input::OffloadedInput;
use crate::answer::AnswerWriter;
use crate::clock::get_unix_time;
use crate::error::ApiError;
use crate::models::ServedModel;
use crate::parsing::RequestOptions;
use crate::preparation::PreparedRequest;
use crate::requests::Failure;
use crate::storage::{
    CommitGuard, Ownership, ResponseId, ResponseStore, STORE_TIMEOUT, StoredInput,
};

/// A response that must be saved before its client learns that it is complete.
pub(super) struct UnsavedResponse {
    pub id: ResponseId,
    pub store: Arc<ResponseStore>,
    pub tenant: String,
    /// They have a `stored_input`, unless that is offloaded, or the response is a background response that has started.
    pub options: Arc<RequestOptions>,
    /// Present until then for a background response.
    pub prompt: Option<(Arc<Prompt>, OutputLimits)>,
    pub offloaded_input: Option<Box<OffloadedInput>>,
    pub created_at: u64,
    pub deadline: Instant,
}

impl UnsavedResponse {
    /// `writer` must have all its tokens. The save does not wait for the future to be polled, and so for a
    /// client that reads slowly. `guard` is that of a stream.
    pub fn save(
        mut self: Box<Self>,
        writer: &AnswerWriter,
        guard: Option<&mut CommitGuard>,
    ) -> BoxFuture<'static, Result<Bytes, ApiError>> {
        let output = writer
            .build_stored_output()
            .expect("only the Responses API has a stored input");
        let abandonable_at = guard.is_some().then(|| Instant::now() + STORE_TIMEOUT);
        let beginning = guard.map(|guard| guard.begin_save(self.deadline));
        let task = AbortOnDropHandle::new(tokio::spawn(async move {
            if let Some(beginning) = beginning {
                beginning.await?;
            }
            let result = match self.offloaded_input.take() {
                Some(input) => input.save_response(&self, output).await,
                None => {
                    let (tenant, content) = (self.tenant.clone(), (self.get_input(), output));
                    (self.store)
                        .commit_response(tenant, self.id, content, self.deadline)
                        .await
                }
            };
            // The recovery of the guard's entry leaves the same tombstones as a deletion.
            let may_be_abandoned = abandonable_at.is_some_and(|time| Instant::now() >= time);
            result.map_err(
                |error| match may_be_abandoned && error.is_failure(Failure::Revoked) {
                    true => Failure::StoreFailed.into(),
                    false => error,
                },
            )
        }));
        (task.map(|result| result.unwrap_or_else(|_| Err(ApiError::report_unknown_outcome()))))
            .boxed()
    }

    /// The first save of a background response, with the entry of `ownership`.
    pub async fn save_pending(
        &self,
        ownership: &Ownership,
        record: Bytes,
        prompt: Bytes,
    ) -> Result<(), ApiError> {
        let (store, input) = (&self.store, self.get_input());
        let deadline = self.deadline.min(Instant::now() + STORE_TIMEOUT);
        let is_follow_up = !input.ancestors.is_empty();
        let saving_entry = store.save_ownership(ownership, deadline);
        let saving_request = store.save_pending(
            self.tenant.clone(),
            self.id,
            (input, record, prompt),
            deadline,
        );
        // The prompt of a follow-up has the earlier turns. If this gateway is lost, only the entry leads to it.
        if is_follow_up {
            saving_entry.await?;
            return saving_request.await;
        }
        futures::try_join!(saving_request, saving_entry).map(drop)
    }

    pub fn get_input(&self) -> Arc<StoredInput> {
        self.options
            .stored_input
            .clone()
            .expect("the response is stored")
    }
}

impl ChoiceSubmitter<'_> {
    pub(super) fn create_unsaved_response(
        &self,
        model: &ServedModel,
        request: &PreparedRequest,
    ) -> Option<Box<UnsavedResponse>> {
        let (options, tenant) = (&request.options, &self.head.tenant);
        let (input, store) = (options.stored_input.as_ref()?, self.handler.store.clone()?);
        let prompt_tokens = request
            .prompt
            .get_token_count(model.config.model.block_tokens);
        let byte_count = input.items.len() + options.echoed_fields.len();
        let deadline = self.get_failure_time(model, request);
        let id = store.create_id(
            self.stream_secret,
            input,
            (
                model.deployment,
                prompt_tokens,
                request.prompt.chain.first(),
            ),
            byte_count,
            deadline,
            options.is_background,
        );
        Some(Box::new(UnsavedResponse {
            id: id.bind_to_tenant(tenant, options.is_background),
            store,
            tenant: tenant.clone(),
            options: options.clone(),
            prompt: (options.is_background).then(|| (request.prompt.clone(), request.limits)),
            offloaded_input: None,
            created_at: get_unix_time(),
            deadline,
        }))
    }
}
