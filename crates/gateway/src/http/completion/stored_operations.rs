//! What any gateway can do with the id of a response: read, resume, adopt, cancel and delete it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use http::StatusCode;
use http_body_util::Either;
use kvfleet_protocol::{AttachCondition, LEASE_DURATION, NodeId, ServiceTier, StreamPosition};
use serde_json::json;
use tokio::time::sleep;

use super::background::PendingResponse;
use super::relay::{EventSender, count_events, create_relay};
use super::stream::build_relay_response;
use super::{CompletionHandler, MemoryCharge, Response, insert_version_header};
use crate::answer::{abort_stored_response, charge_output, write_stored_end};
use crate::error::ApiError;
use crate::http::record::RequestRecord;
use crate::http::response::{JsonResponse, build_json_response};
use crate::json::parse_with_literals;
use crate::requests::{Claim, Failure, Refusal};
use crate::storage::{ResponseId, ResponseState, ResponseStatus, ResponseStore};

/// A background response has no lease before its attempt starts, so a resumption searches for this long.
const LEASE_WAIT: Duration = Duration::from_secs(2);
const LEASE_SEARCH_INTERVAL: Duration = Duration::from_millis(100);

/// A response of one tenant, which may not exist.
pub(in crate::http) struct StoredResponse<'a> {
    handler: &'a CompletionHandler,
    store: &'a Arc<ResponseStore>,
    tenant: String,
    id: ResponseId,
}

enum CurrentState {
    Pending(Box<PendingResponse>),
    Final(Bytes),
}

fn reject_id() -> ApiError {
    let message = "the response was not stored, has expired or was deleted, or is in progress without `background`";
    ApiError::reject(StatusCode::NOT_FOUND, "response_not_found", message)
}

fn has_flex_tier(response: &[u8]) -> bool {
    #[derive(serde::Deserialize)]
    struct Fields {
        service_tier: ServiceTier,
    }
    parse_with_literals::<Fields>(response).is_ok_and(|fields| fields.service_tier.is_flex())
}

impl CompletionHandler {
    pub(in crate::http) fn find_stored_response(
        &self,
        tenant: &str,
        id: &str,
    ) -> Result<StoredResponse<'_>, ApiError> {
        let id = ResponseId::parse(id).filter(|id| id.is_bound_to_tenant(tenant));
        let (store, id) = self.store.as_ref().zip(id).ok_or_else(reject_id)?;
        Ok(StoredResponse {
            handler: self,
            store,
            tenant: tenant.to_owned(),
            id,
        })
    }
}

impl StoredResponse<'_> {
    pub async fn read_response(&self) -> Result<JsonResponse, ApiError> {
        let charge = self.charge_memory()?;
        let body = match self.load_state().await? {
            CurrentState::Pending(pending) => pending.response.into(),
            CurrentState::Final(response) => response.into(),
        };
        Ok(build_json_response(charge_output(body, charge)))
    }

    pub async fn delete_response(&self) -> Result<JsonResponse, ApiError> {
        let mut queue_time = Duration::ZERO;
        // A record that cannot be read must not prevent the deletion.
        if self.id.is_background()
            && let Ok(ResponseState::Pending(record)) =
                self.store.load_state(self.tenant.clone(), self.id).await
            && let Ok(pending) = PendingResponse::parse(&record)
        {
            queue_time = pending.get_max_queue_time();
        }
        if !self
            .store
            .delete_response(self.tenant.clone(), self.id)
            .await?
        {
            return Err(reject_id());
        }
        self.revoke_lease(queue_time);
        let body = json!({"id": self.id.to_string(), "object": "response", "deleted": true});
        Ok(build_json_response(body.to_string().into()))
    }

    /// Returns the outcome, which is an earlier one if the response has ended.
    pub async fn cancel_response(&self) -> Result<JsonResponse, ApiError> {
        if !self.id.is_background() {
            return Err(ApiError::reject_value(
                "only a response with `background: true` can be cancelled; close the connection of any other",
            ));
        }
        let charge = self.charge_memory()?;
        let outcome = match self.load_state().await? {
            CurrentState::Pending(pending) => self.abort_response(&pending, None).await?,
            CurrentState::Final(response) => response,
        };
        Ok(build_json_response(charge_output(outcome.into(), charge)))
    }

    /// Streams the events from the sequence number `first_number` on.
    pub async fn resume_stream(
        &self,
        first_number: u64,
        create_record: impl Fn() -> Result<RequestRecord, ApiError>,
    ) -> Result<Response, ApiError> {
        if !self.id.is_background() {
            return Err(ApiError::reject_unsupported(
                "`stream` must be false: only a response with `background: true` keeps its events",
            ));
        }
        let (sender, receiver) = create_relay(first_number);
        let started_at = Instant::now();
        let mut is_flex;
        loop {
            let pending = match self.load_state().await? {
                CurrentState::Pending(pending) => *pending,
                CurrentState::Final(response) => {
                    is_flex = has_flex_tier(&response);
                    break self.replay_events(&response, first_number, sender).await?;
                }
            };
            let (condition, mut record) = (
                AttachCondition::HasPrefix(StreamPosition::default()),
                create_record()?,
            );
            is_flex = has_flex_tier(pending.response.as_bytes());
            let remaining_time = pending.get_remaining_time();
            let may_be_queued = !pending.get_max_queue_time().is_zero();
            let response = (self.store, self.tenant.as_str(), self.id);
            match self
                .handler
                .attach_background_response(response, pending, condition, &mut record)
                .await
            {
                Ok(task) => break task.spawn(sender, record),
                Err(error)
                    if error.is_failure(Failure::StreamLost)
                        && started_at.elapsed() < LEASE_WAIT =>
                {
                    sleep(LEASE_SEARCH_INTERVAL).await;
                }
                // A waiting response whose version has stopped is about to get another.
                Err(error)
                    if may_be_queued
                        && (error.is_failure(Failure::StreamLost)
                            || error.code == Refusal::Unavailable.as_str()) =>
                {
                    sleep(LEASE_WAIT.min(remaining_time)).await
                }
                Err(error) => return Err(error),
            }
        }
        let client_timeout = self.handler.config.gateway.client_timeout;
        let mut response = build_relay_response(client_timeout, receiver).map(Either::Right);
        // A flex response may have left the version that its id names.
        if !is_flex
            && let Some(model) = self
                .handler
                .get_catalog()
                .find_by_tag(self.id.deployment_tag)
        {
            insert_version_header(&mut response, model);
        }
        Ok(response)
    }

    /// Completes and stores the answer that `worker` offers, or has it dropped. After an error, the worker
    /// offers it again.
    pub async fn adopt_answer(
        &self,
        worker: NodeId,
        create_record: impl Fn() -> Result<RequestRecord, ApiError>,
    ) -> Result<(), ApiError> {
        match self.load_state().await {
            Ok(CurrentState::Pending(pending)) => {
                let (response, mut record) = (
                    (self.store, self.tenant.as_str(), self.id),
                    create_record()?,
                );
                let attaching = self.handler.attach_background_response(
                    response,
                    *pending,
                    AttachCondition::IsOffered,
                    &mut record,
                );
                attaching.await?.spawn(create_relay(0).0, record);
            }
            Err(error) if error.status != StatusCode::NOT_FOUND => return Err(error),
            _ => (self.handler.submitter)
                .decline_offer(worker, self.id.derive_stream_key(&self.tenant)),
        }
        Ok(())
    }

    pub async fn save_claim(&self, claim: Claim) -> Result<u32, Failure> {
        self.store
            .save_claim(self.tenant.clone(), self.id, claim)
            .await
    }

    /// A response that is pending after its deadline fails here, since its gateway may be lost.
    async fn load_state(&self) -> Result<CurrentState, ApiError> {
        let pending = match self.store.load_state(self.tenant.clone(), self.id).await? {
            ResponseState::Absent => return Err(reject_id()),
            ResponseState::Final(response) => return Ok(CurrentState::Final(response)),
            ResponseState::Pending(record) => PendingResponse::parse(&record)?,
        };
        if !pending.get_remaining_time().is_zero() {
            return Ok(CurrentState::Pending(Box::new(pending)));
        }
        let error = Failure::DeadlineExceeded.into();
        self.abort_response(&pending, Some(&error))
            .await
            .map(CurrentState::Final)
    }

    /// Without an `error`, the response is cancelled. Returns the one outcome.
    async fn abort_response(
        &self,
        pending: &PendingResponse,
        error: Option<&ApiError>,
    ) -> Result<Bytes, ApiError> {
        let response = abort_stored_response(pending.response.as_bytes(), error)
            .ok_or(Failure::StoreFailed)?;
        let outcome = self
            .store
            .abort_response(self.tenant.clone(), self.id, response)
            .await?;
        if error.is_none() {
            self.revoke_lease(pending.get_max_queue_time());
        }
        outcome.ok_or_else(reject_id)
    }

    /// This only frees the work early. The store keeps a gateway that it does not reach from saving the answer.
    fn revoke_lease(&self, queue_time: Duration) {
        (self.handler.submitter).revoke_stream(
            self.id.derive_stream_key(&self.tenant),
            LEASE_DURATION.max(queue_time),
        );
    }

    async fn replay_events(
        &self,
        response: &[u8],
        first_number: u64,
        mut sender: EventSender,
    ) -> Result<(), ApiError> {
        let mut charge = self.charge_memory()?;
        let status = ResponseStatus::parse(response).map_err(|_| Failure::StoreFailed)?;
        if !status.is_complete() {
            let mut events = Vec::new();
            write_stored_end(response, status, first_number, &mut events);
            sender.send_error_events(charge_output(events, charge));
            return Ok(());
        }
        let events = self.store.load_events(self.tenant.clone(), self.id).await?;
        let mut events = Vec::from(events.ok_or_else(reject_id)?);
        write_stored_end(response, status, count_events(&events), &mut events);
        self.handler
            .body_memory
            .grow_charge(&mut charge, events.len())?;
        sender.send_events(charge_output(events, charge), true);
        Ok(())
    }

    fn charge_memory(&self) -> Result<MemoryCharge, ApiError> {
        let memory = &self.handler.body_memory;
        let mut charge = memory.create_charge(&self.tenant);
        memory
            .grow_charge(&mut charge, self.id.byte_count as usize)
            .map(|()| charge)
    }
}
