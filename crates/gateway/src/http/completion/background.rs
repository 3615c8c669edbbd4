//! Runs a background response in a task of its own, from its start or from another gateway's lease.
//!
//! Each token has its own events, so their sequence numbers depend only on the tokens, and a gateway that
//! attaches finds them by writing the answer again.

use std::future::poll_fn;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use http_body_util::Either;
use kvfleet_model::build_prompt;
use kvfleet_protocol::{AttachCondition, DeploymentId, Namespace, OutputLimits, RequestId};
use serde::{Deserialize, Serialize};

use super::choices::{ChoiceSubmitter, Choices};
use super::relay::{EventSender, count_events, create_relay};
use super::resubmission::RetainedRequest;
use super::stored::UnsavedResponse;
use super::stream::build_relay_response;
use super::{CompletionHandler, RequestHead, Response};
use crate::answer::{AnswerHead, AnswerWriter, leaves_outcome_open, write_stored_end};
use crate::api::Api;
use crate::clock::{get_time_until, to_unix_milliseconds};
use crate::error::ApiError;
use crate::http::record::{AnswerId, RequestRecord};
use crate::http::response::build_json_response;
use crate::http::resumption::refuse_other_deployment;
use crate::models::ServedModel;
use crate::parsing::SavedOptions;
use crate::preparation::PreparedRequest;
use crate::requests::{Claim, Failure};
use crate::storage::{ResponseId, ResponseStatus, ResponseStore};

const RECORD_VERSION: u32 = 1;

/// What another gateway needs of a background response, besides its input and its lease.
#[derive(Serialize, Deserialize)]
pub(super) struct PendingResponse {
    version: u32,
    /// Since the Unix epoch.
    deadline_ms: u64,
    request_id: RequestId,
    created_at: u64,
    prompt_tokens: u32,
    deployment: DeploymentId,
    model: String,
    options: SavedOptions,
    /// The JSON of the response before its first token.
    pub response: String,
}

impl PendingResponse {
    fn serialize_record(
        request_id: RequestId,
        model: &ServedModel,
        writer: &AnswerWriter,
        unsaved: &UnsavedResponse,
    ) -> Bytes {
        let pending = Self {
            version: RECORD_VERSION,
            deadline_ms: to_unix_milliseconds(unsaved.deadline),
            request_id,
            created_at: unsaved.created_at,
            prompt_tokens: writer.usage.prompt_tokens,
            deployment: model.deployment,
            model: model.config.model.name.clone(),
            options: unsaved.options.to_saved(),
            response: String::from_utf8_lossy(&writer.build_unfinished_response(None)).into(),
        };
        (serde_json::to_vec(&pending).expect("the fields are plain data")).into()
    }

    pub fn parse(record: &[u8]) -> Result<Self, ApiError> {
        match serde_json::from_slice::<Self>(record) {
            Ok(pending) if pending.version == RECORD_VERSION => Ok(pending),
            _ => {
                tracing::warn!("a pending response does not have format {RECORD_VERSION}");
                Err(Failure::StoreFailed.into())
            }
        }
    }

    pub fn get_remaining_time(&self) -> Duration {
        get_time_until(self.deadline_ms)
    }

    /// Returns how long the response may wait for spare capacity, and so have no lease.
    pub fn get_max_queue_time(&self) -> Duration {
        self.get_remaining_time() * u32::from(self.options.service_tier.is_flex())
    }
}

pub(super) struct BackgroundTask {
    /// It has one.
    choices: Choices,
    writer: AnswerWriter,
    unsaved: Box<UnsavedResponse>,
    /// Present for a flex request without a token.
    retained: Option<Box<RetainedRequest>>,
}

impl BackgroundTask {
    pub fn spawn(mut self, mut relay: EventSender, mut record: RequestRecord) {
        record.release_connection();
        tokio::spawn(async move {
            let mut output = Vec::new();
            match self.generate_and_save(&mut relay, &mut record).await {
                Ok((response, status, event_count)) => {
                    // Another gateway may have stored the same answer, with another `completed_at`.
                    write_stored_end(&response, status, event_count, &mut output);
                    record.record_completion(self.writer.usage);
                    relay.send_events(self.writer.finish_output(output), true);
                }
                Err(error) => {
                    let error = self.save_failure(&error).await.err().unwrap_or(error);
                    self.writer.write_error(&error, &mut output);
                    record.record_error(&error);
                    relay.send_error_events(self.writer.finish_output(output));
                }
            }
        });
    }

    /// Returns the stored response, its status, and the number of events before the last.
    async fn generate_and_save(
        &mut self,
        relay: &mut EventSender,
        record: &mut RequestRecord,
    ) -> Result<(Bytes, ResponseStatus, u64), ApiError> {
        let UnsavedResponse {
            store,
            tenant,
            id,
            deadline,
            ..
        } = &*self.unsaved;
        let fencing_token =
            self.choices.requests[0].read_progress(|progress| progress.claimed_token);
        (store.confirm_claim(tenant.clone(), *id, fencing_token, *deadline)).await?;
        let mut events = Vec::new();
        self.writer.write_start(&mut events);
        relay.send_events(Bytes::copy_from_slice(&events), false);
        if let Some(mut retained) = self.retained.take() {
            while let Err(error) = self.choices.wait_until_readable(1).await {
                Box::pin(self.change_version(&mut retained, error, &mut events, record)).await?;
            }
        }
        while !self.writer.usage.is_final() {
            let request = &self.choices.requests[0];
            let (tokens, outcome) = poll_fn(|context| {
                request.poll_progress(context, |progress| {
                    (
                        std::mem::take(&mut progress.tokens),
                        progress.outcome.take(),
                    )
                })
            })
            .await;
            let start = events.len();
            self.writer
                .write_tokens(0, &tokens, outcome.transpose()?, &mut events);
            relay.send_events(Bytes::copy_from_slice(&events[start..]), false);
        }
        let event_count = count_events(&events);
        let response = self.unsaved.save(&self.writer, events.into()).await?;
        let status = ResponseStatus::parse(&response).map_err(|_| Failure::StoreFailed)?;
        Ok((response, status, event_count))
    }

    /// Moves the response to another version, if its own has stopped before any lease or claim existed.
    /// Otherwise it fails with `error`.
    async fn change_version(
        &mut self,
        retained: &mut RetainedRequest,
        error: ApiError,
        events: &mut Vec<u8>,
        record: &mut RequestRecord,
    ) -> Result<(), ApiError> {
        let choices = &mut self.choices;
        if !choices.requests[0].read_progress(|progress| progress.has_never_started) {
            return Err(error);
        }
        let (model, prepared, charge) =
            (retained.resubmit_choices(error, &record.meter, choices)).await?;
        let unsaved = &mut self.unsaved;
        unsaved.options = prepared.options.clone();
        record.prompt_tokens = (prepared.prompt).get_token_count(model.config.model.block_tokens);
        choices.requests[0].set_lease(unsaved.id.create_lease_terms(&unsaved.tenant));
        let head = AnswerHead {
            id: record.id,
            stored_id: Some(unsaved.id),
            created_at: unsaved.created_at,
            prompt_tokens: record.prompt_tokens,
        };
        let submitter = retained.create_submitter(&record.meter);
        submitter.start_choices(choices, &model, &prepared).await?;
        let deltas = std::iter::once(choices.requests[0].deltas.clone());
        let (tokenizer, config) = (&model.tokenizer, &model.config.model);
        self.writer = AnswerWriter::new(head, tokenizer, config, prepared, charge, deltas);
        // The new writer must count the events that the client has, also before an error.
        events.clear();
        self.writer.write_start(events);
        let pending = PendingResponse::serialize_record(record.id, &model, &self.writer, unsaved);
        (unsaved
            .store
            .replace_pending(unsaved.tenant.clone(), unsaved.id, pending))
        .await
    }

    /// Fails unless `error` becomes the outcome, or is none by its nature.
    async fn save_failure(&mut self, error: &ApiError) -> Result<(), ApiError> {
        if leaves_outcome_open(error) {
            return Ok(());
        }
        let UnsavedResponse {
            store, tenant, id, ..
        } = &*self.unsaved;
        let response = self.writer.build_unfinished_response(Some(error));
        // A gateway that is cut off must not fail an answer that another one continues.
        let fencing_token =
            self.choices.requests[0].read_progress(|progress| progress.claimed_token);
        store
            .save_claim(tenant.clone(), *id, Claim::Restart { fencing_token })
            .await?;
        let outcome = store
            .abort_response(tenant.clone(), *id, response.clone())
            .await?;
        (outcome == Some(response))
            .then_some(())
            .ok_or(Failure::Superseded.into())
    }
}

impl CompletionHandler {
    /// Responds as soon as any gateway can find the response. Its one choice must be admitted.
    pub(super) async fn start_background_response(
        &self,
        model: &ServedModel,
        choices: Choices,
        (writer, unsaved, retained): (
            AnswerWriter,
            Box<UnsavedResponse>,
            Option<Box<RetainedRequest>>,
        ),
        mut record: RequestRecord,
    ) -> Response {
        let response = writer.build_unfinished_response(None);
        let pending = PendingResponse::serialize_record(record.id, model, &writer, &unsaved);
        if let Err(error) = unsaved.save_pending(pending).await {
            return record
                .respond_with_error(Api::Responses, &error)
                .map(Either::Left);
        }
        let (sender, receiver) = create_relay(0);
        let is_polled = unsaved.options.is_polled;
        BackgroundTask {
            choices,
            writer,
            unsaved,
            retained,
        }
        .spawn(sender, record);
        match is_polled {
            true => build_json_response(response).map(Either::Left),
            false => build_relay_response(self.config.gateway.client_timeout, receiver)
                .map(Either::Right),
        }
    }

    /// Takes the response over from whichever gateway has it.
    pub(super) async fn attach_background_response(
        &self,
        (store, tenant, id): (&Arc<ResponseStore>, &str, ResponseId),
        pending: PendingResponse,
        condition: AttachCondition,
        record: &mut RequestRecord,
    ) -> Result<BackgroundTask, ApiError> {
        let mut versions = self
            .get_catalog()
            .resolve_name(Some(&pending.model))
            .into_iter()
            .flatten();
        let model = (versions.find(|model| model.deployment == pending.deployment))
            .ok_or_else(refuse_other_deployment)?;
        let mut charge = self.body_memory.create_charge(tenant);
        self.body_memory
            .grow_charge(&mut charge, id.byte_count as usize)?;
        let input = store
            .load_input(tenant.to_owned(), id)
            .await?
            .ok_or(Failure::StreamLost)?;
        let (arrived_at, timeout) = (Instant::now(), pending.get_remaining_time());
        // The lease has the prompt and the limits.
        let prepared = PreparedRequest {
            options: Arc::new(pending.options.restore_options(input)),
            limits: OutputLimits::default(),
            prompt: Arc::new(build_prompt(
                Namespace::default(),
                &[],
                model.config.model.block_tokens,
            )),
            prompt_token_ids: None,
        };
        let submitter = ChoiceSubmitter {
            handler: self,
            head: &RequestHead {
                api: Api::Responses,
                tenant: tenant.to_owned(),
                timeout: Some(timeout),
                ..RequestHead::default()
            },
            id: record.id,
            meter: &record.meter,
            request_nonce: 0,
            stream_secret: 0,
            arrived_at,
            cutoff_extension: Duration::ZERO,
        };
        let request = submitter.attach_choice(
            0,
            &model,
            &prepared,
            Some(id.create_lease_terms(tenant)),
            condition,
        );
        request.wait_for_admission().await?;
        record.prompt_tokens = pending.prompt_tokens;
        record.answer_id = Some(AnswerId {
            first_request: pending.request_id,
            request_digest: None,
        });
        let unsaved = Box::new(UnsavedResponse {
            id,
            store: store.clone(),
            tenant: tenant.to_owned(),
            options: prepared.options.clone(),
            created_at: pending.created_at,
            deadline: arrived_at + timeout,
        });
        let head = AnswerHead {
            id: pending.request_id,
            stored_id: Some(id),
            created_at: pending.created_at,
            prompt_tokens: pending.prompt_tokens,
        };
        let deltas = std::iter::once(request.deltas.clone());
        let writer = AnswerWriter::new(
            head,
            &model.tokenizer,
            &model.config.model,
            prepared,
            charge,
            deltas,
        );
        Ok(BackgroundTask {
            choices: request.into(),
            writer,
            unsaved,
            retained: None,
        })
    }
}
