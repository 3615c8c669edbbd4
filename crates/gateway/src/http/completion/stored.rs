//! Saving a response, and `GET` and `DELETE /v1/responses/{id}`.

use std::sync::Arc;
use std::time::Instant;

use futures::FutureExt;
use futures::future::BoxFuture;
use http::request::Parts;
use http::{Method, StatusCode};
use serde_json::json;

use super::CompletionHandler;
use crate::answer::{AnswerWriter, charge_output};
use crate::error::ApiError;
use crate::http::response::{JsonResponse, build_json_response};
use crate::preparation::PreparedRequest;
use crate::storage::{ResponseId, ResponseStore, StoredInput};

/// A response that must be saved before its client learns that it is complete.
pub(super) struct UnsavedResponse {
    pub id: ResponseId,
    store: Arc<ResponseStore>,
    tenant: String,
    input: Arc<StoredInput>,
    deadline: Instant,
}

impl UnsavedResponse {
    /// `writer` must have all its tokens.
    pub fn save(self, writer: &AnswerWriter) -> BoxFuture<'static, Result<(), ApiError>> {
        let output = writer
            .build_stored_output()
            .expect("only the Responses API has a stored input");
        self.store
            .save_response(self.tenant, self.id, (self.input, output), self.deadline)
            .boxed()
    }
}

impl CompletionHandler {
    pub(super) fn create_unsaved_response(
        &self,
        tenant: &str,
        request: &PreparedRequest,
        block_tokens: u32,
        deadline: Instant,
    ) -> Option<Box<UnsavedResponse>> {
        let (input, store) = (request.options.stored_input.clone()?, self.store.clone()?);
        let prompt_tokens = request.prompt.get_token_count(block_tokens);
        let byte_count = input.items.len() + request.options.echoed_fields.len();
        Some(Box::new(UnsavedResponse {
            id: store.create_id(&input, prompt_tokens, byte_count),
            store,
            tenant: tenant.to_owned(),
            input,
            deadline,
        }))
    }

    pub(in crate::http) async fn serve_stored_response(
        &self,
        tenant: String,
        id: &str,
        head: &Parts,
    ) -> Result<JsonResponse, ApiError> {
        let reject_id = || {
            let message = format!(
                "the response {id:?} is still in progress, was not stored, has expired or was deleted"
            );
            ApiError::reject(StatusCode::NOT_FOUND, "response_not_found", message)
        };
        let mut parameters = head.uri.query().unwrap_or_default().split('&');
        if parameters.any(|parameter| parameter == "stream=true") {
            return Err(ApiError::reject_unsupported(
                "`stream` must be false: a response's events are not stored",
            ));
        }
        let (store, id) = self
            .store
            .as_ref()
            .zip(ResponseId::parse(id))
            .ok_or_else(reject_id)?;
        let body = if head.method == Method::DELETE {
            let body = json!({"id": id.to_string(), "object": "response", "deleted": true});
            store
                .delete_response(tenant, id)
                .await?
                .then(|| body.to_string().into())
        } else {
            let mut charge = self.body_memory.create_charge(&tenant);
            self.body_memory
                .grow_charge(&mut charge, id.byte_count as usize)?;
            store
                .load_response(tenant, id)
                .await?
                .map(|body| charge_output(body.into(), charge))
        };
        body.map(build_json_response).ok_or_else(reject_id)
    }
}
