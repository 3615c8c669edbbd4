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
use crate::storage::{CommitGuard, ResponseId, ResponseStore, StoredInput};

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
        let beginning = guard.map(|guard| guard.begin_save(self.deadline));
        let task = AbortOnDropHandle::new(tokio::spawn(async move {
            if let Some(beginning) = beginning {
                beginning.await?;
            }
            if let Some(input) = self.offloaded_input.take() {
                return input.save_response(&self, output).await;
            }
            let (tenant, content) = (self.tenant.clone(), (self.get_input(), output));
            (self
                .store
                .commit_response(tenant, self.id, content, self.deadline))
            .await
        }));
        (task.map(|result| result.unwrap_or_else(|_| Err(ApiError::report_unknown_outcome()))))
            .boxed()
    }

    pub async fn save_pending(&self, record: Bytes, prompt: Bytes) -> Result<(), ApiError> {
        (self.store)
            .save_pending(
                self.tenant.clone(),
                self.id,
                (self.get_input(), record, prompt),
                self.deadline,
            )
            .await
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
