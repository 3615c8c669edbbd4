//! What any gateway can do with the id of a response: read, resume, adopt, cancel and delete it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use http::StatusCode;
use http_body_util::Either;
use kvfleet_protocol::{
    AttachCondition, Backoff, LEASE_DURATION, LeaseQuery, NodeId, RequestId, ServiceTier,
    StreamPosition,
};
use memchr::memmem;
use serde_json::json;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::background::{NOTICE_MARGIN, parse_status};
use super::pending::PendingResponse;
use super::relay::{EVENT_END, EventSender, RESTARTED_EVENT_END, create_relay, replace_event_ends};
use super::stream::build_relay_response;
use super::{CompletionHandler, MemoryCharge, Response, insert_version_header};
use crate::answer::{
    START_EVENT_COUNT, abort_stored_response, charge_output, check_generation, create_stored_error,
    get_generation, parse_sequence_number, write_final_event, write_numbered_error,
};
use crate::clock::to_unix_milliseconds;
use crate::error::ApiError;
use crate::http::record::RequestRecord;
use crate::http::response::{JsonResponse, build_json_response};
use crate::json::parse_with_literals;
use crate::requests::{Claim, Failure, LeasePresence, Refusal};
use crate::storage::{ResponseId, ResponseState, ResponseStatus, ResponseStore};

/// The wait of a reader between two searches for a lease.
const READER_BACKOFF: Backoff = Backoff {
    min: Duration::from_millis(25),
    max: Duration::from_secs(1),
};
/// How long a read waits for an outcome that is due. The loss of a gateway shows within this time.
const OUTCOME_WAIT: Duration = Duration::from_secs(4);
/// A resumption that is still open this long before the deadline checks whether it is a replay.
const REPLAY_CHECK_LEAD: Duration = Duration::from_secs(1);
/// That check may take this long even if the deadline passes meanwhile.
const MIN_REPLAY_CHECK_WAIT: Duration = Duration::from_millis(125);

/// A response of one tenant, which may not exist.
pub(in crate::http) struct StoredResponse<'a> {
    pub(super) handler: &'a Arc<CompletionHandler>,
    pub(super) store: &'a Arc<ResponseStore>,
    pub(super) tenant: String,
    pub(super) id: ResponseId,
}

enum CurrentState {
    Pending(Box<PendingResponse>),
    Final(Bytes),
}

fn reject_id() -> ApiError {
    let message = "the response was not stored, has expired or was deleted";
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
    pub(in crate::http) fn find_stored_response<'a>(
        self: &'a Arc<Self>,
        tenant: &str,
        id: &str,
    ) -> Result<StoredResponse<'a>, ApiError> {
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
        let charge = self.charge_memory(self.id.byte_count as usize)?;
        let (started_at, mut first_heartbeat) = (Instant::now(), None);
        let body = loop {
            match self.load_state().await? {
                CurrentState::Final(response) => break response,
                CurrentState::Pending(pending)
                    if !self.is_outcome_due(&pending, &mut first_heartbeat).await? =>
                {
                    break pending.response.into();
                }
                // Its gateway runs, but has not been able to store the outcome.
                _ if started_at.elapsed() > OUTCOME_WAIT => return Err(Failure::StoreFailed.into()),
                _ => sleep(OUTCOME_WAIT / 40).await,
            }
        };
        self.build_charged_response(body, charge)
    }

    /// `charge` is for the request's part of `body`, and grows by the output.
    fn build_charged_response(
        &self,
        body: Bytes,
        mut charge: MemoryCharge,
    ) -> Result<JsonResponse, ApiError> {
        (self.handler.body_memory).grow_charge(&mut charge, body.len())?;
        Ok(build_json_response(charge_output(body.into(), charge)))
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
        let charge = self.charge_memory(self.id.byte_count as usize)?;
        let outcome = match self.load_state().await? {
            CurrentState::Pending(pending) => self.abort_response(&pending, None).await?,
            CurrentState::Final(response) => response,
        };
        self.build_charged_response(outcome, charge)
    }

    /// Returns the time that remains for the status line of a resumption, or `None` after the deadline. It needs
    /// no store, which may be what delays the resumption.
    fn get_resumption_timeout(&self) -> Option<Duration> {
        let now_ms = to_unix_milliseconds(Instant::now() - NOTICE_MARGIN);
        self.id.get_time_to_deadline(now_ms)
    }

    /// Returns at the deadline, unless that has passed or the response has ended. A replay has no deadline.
    pub async fn wait_for_resumption_deadline(&self) {
        let Some(max_wait) = self.get_resumption_timeout() else {
            return std::future::pending().await;
        };
        let deadline = Instant::now() + max_wait;
        sleep(max_wait.saturating_sub(REPLAY_CHECK_LEAD)).await;
        let checking = self.store.has_final_response(self.tenant.clone(), self.id);
        let check_wait = (deadline - Instant::now()).max(MIN_REPLAY_CHECK_WAIT);
        match timeout(check_wait, checking).await {
            Ok(Ok(true)) => std::future::pending().await,
            _ => sleep(deadline - Instant::now()).await,
        }
    }

    /// Streams the events from the sequence number `first_number` on. Waits while the answer has no token
    /// and another gateway has it, or while it has no lease, unless the client disconnects.
    pub async fn resume_stream(
        &self,
        first_number: u64,
        disconnection: &CancellationToken,
        create_record: impl Fn() -> Result<RequestRecord, ApiError>,
    ) -> Result<Response, ApiError> {
        if !self.id.is_background() {
            return Err(ApiError::reject_unsupported(
                "`stream` must be false: only a response with `background: true` keeps its events",
            ));
        }
        let (sender, receiver) = create_relay(first_number);
        let (mut reader, mut search_count, mut may_have_moved) = (Some(sender), 0, false);
        while let Some(sender) = &reader {
            let max_wait = (self.get_resumption_timeout().unwrap_or_default()).max(OUTCOME_WAIT);
            let state = timeout(max_wait, self.load_state()).await;
            let pending = match state.map_err(|_| ApiError::report_unknown_outcome())?? {
                CurrentState::Pending(pending) => *pending,
                CurrentState::Final(response) => {
                    let is_flex = has_flex_tier(&response);
                    let replaying = self.replay_events(response, sender);
                    let (events, has_restarted) =
                        (disconnection.run_until_cancelled(replaying).await)
                            .ok_or(Failure::StreamLost)??;
                    may_have_moved = is_flex || has_restarted;
                    sender.send_chunk(events, true).await;
                    break;
                }
            };
            let is_flex = pending.options.service_tier.is_flex();
            may_have_moved = is_flex || pending.deployment.to_tag() != self.id.deployment_tag;
            let result = match self.probe_lease(true).await {
                // A later connection may have the stream.
                _ if disconnection.is_cancelled() => return Err(Failure::StreamLost.into()),
                LeasePresence::Present(_) => {
                    let condition = AttachCondition::HasPrefix(StreamPosition::default());
                    (self.attach_answer(pending, condition, &mut reader, create_record()?)).await
                }
                // A waiting response whose version has stopped is about to get another.
                LeasePresence::Unknown if !is_flex => return Err(Refusal::Unavailable.into()),
                _ => Err(Failure::StreamLost.into()),
            };
            match result {
                Err(error) if error.is_failure(Failure::StreamLost) => {
                    let delay = READER_BACKOFF.compute_delay(search_count, rand::random());
                    match self.get_resumption_timeout() {
                        Some(max_wait) if max_wait < READER_BACKOFF.min + NOTICE_MARGIN => {
                            return Err(Failure::DeadlineExceeded.into());
                        }
                        // The searches become more frequent, so that the last one is just before the deadline.
                        Some(max_wait) => sleep(delay.min(max_wait / 2)).await,
                        None => sleep(delay).await,
                    }
                    search_count += 1;
                }
                result => result?,
            }
        }
        let client_timeout = self.handler.config.gateway.client_timeout;
        let mut response = build_relay_response(client_timeout, receiver).map(Either::Right);
        // The id names the first version of the response.
        if !may_have_moved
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
        let (store, tenant, id) = (self.store, &self.tenant, self.id);
        match store.load_state(tenant.clone(), id).await? {
            ResponseState::Pending(record) => {
                let pending = PendingResponse::parse(&record)?;
                if self.is_being_saved(&pending).await? {
                    return Ok(());
                }
                let condition = AttachCondition::IsOffered;
                return (self.attach_answer(pending, condition, &mut None, create_record()?)).await;
            }
            // The attempt starts before its gateway has written the record.
            ResponseState::Absent if !store.has_outcome(tenant.clone(), id).await? => {}
            _ => (self.handler.submitter).decline_offer(worker, id.derive_stream_key(tenant)),
        }
        Ok(())
    }

    /// Returns whether a running gateway has the finished answer, which its worker offers until it is stored.
    /// Each further gateway would only add a task that waits for the same store.
    async fn is_being_saved(&self, pending: &PendingResponse) -> Result<bool, ApiError> {
        if self.store.has_task(self.id) {
            return Ok(true);
        }
        let query = LeaseQuery {
            skips_saving: true,
            ..self.create_lease_query()
        };
        match self.handler.submitter.probe_lease(query).await.presence {
            LeasePresence::Present(_) => Ok(false),
            _ => self.is_holder_alive(pending).await,
        }
    }

    /// See [`LeaseQuery::skips_prefill`].
    pub(super) async fn probe_lease(&self, skips_prefill: bool) -> LeasePresence {
        let query = LeaseQuery {
            skips_prefill,
            ..self.create_lease_query()
        };
        self.handler.submitter.probe_lease(query).await.presence
    }

    fn create_lease_query(&self) -> LeaseQuery {
        LeaseQuery {
            request: RequestId(rand::random()),
            stream: self.id.derive_stream_key(&self.tenant),
            condition: AttachCondition::HasPrefix(StreamPosition::default()),
            skips_prefill: false,
            skips_saving: false,
            can_repeat_save: true,
            request_digest: None,
        }
    }

    pub async fn save_cached_tokens(&self, count: u32) -> Result<(), ApiError> {
        (self
            .store
            .save_cached_tokens(self.tenant.clone(), self.id, count))
        .await
    }

    pub async fn save_claim(&self, claim: Claim) -> Result<u32, Failure> {
        self.store
            .save_claim(self.tenant.clone(), self.id, claim)
            .await
    }

    /// Follows a read that has missed the response, and returns whether to repeat it. Fails if a worker has the
    /// answer of a stream without `background`: this gateway's wall clock is fast, or the id has no deadline.
    pub(super) async fn recheck_miss(&self) -> Result<bool, ApiError> {
        let (store, tenant, id) = (self.store, &self.tenant, self.id);
        if id.is_background() {
            return Ok(false);
        }
        if !store.has_outcome(tenant.clone(), id).await?
            && let LeasePresence::Present(_) = self.probe_lease(false).await
        {
            return Err(ApiError::report_undecided_response());
        }
        store.has_final_response(tenant.clone(), id).await
    }

    /// A response that is pending after its deadline fails here if no gateway and no worker has it.
    async fn load_state(&self) -> Result<CurrentState, ApiError> {
        let mut state = self.store.load_state(self.tenant.clone(), self.id).await?;
        if state == ResponseState::Absent && self.recheck_miss().await? {
            state = self.store.load_state(self.tenant.clone(), self.id).await?;
        }
        let pending = match state {
            ResponseState::Absent => return Err(reject_id()),
            ResponseState::Final(response) => return Ok(CurrentState::Final(response)),
            ResponseState::Pending(record) => PendingResponse::parse(&record)?,
        };
        if !pending.get_remaining_time().is_zero() || self.may_be_running(&pending).await? {
            return Ok(CurrentState::Pending(Box::new(pending)));
        }
        let finishing = (self.store).finish_interrupted_save(self.tenant.clone(), self.id);
        if let Some(response) = finishing.await? {
            return Ok(CurrentState::Final(response));
        }
        let error = Failure::DeadlineExceeded.into();
        self.abort_response(&pending, Some(&error))
            .await
            .map(CurrentState::Final)
    }

    /// Without an `error`, the response is cancelled. Returns the one outcome.
    pub(super) async fn abort_response(
        &self,
        pending: &PendingResponse,
        error: Option<&ApiError>,
    ) -> Result<Bytes, ApiError> {
        let response = abort_stored_response(pending.response.as_bytes(), error)
            .ok_or(Failure::StoreFailed)?;
        let outcome = self
            .store
            .abort_response(
                self.tenant.clone(),
                self.id,
                (response, Bytes::new()),
                || {},
            )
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

    /// Returns the events of the stored `response` that the client of `sender` lacks, and whether they are
    /// of a later generation.
    async fn replay_events(
        &self,
        response: Bytes,
        sender: &EventSender,
    ) -> Result<(Bytes, bool), ApiError> {
        let (status, first_number) = (parse_status(&response)?, sender.first_number);
        let mut output = Vec::new();
        if status == ResponseStatus::Cancelled {
            let error = Failure::Revoked.into();
            write_numbered_error(&error, first_number.saturating_sub(1), &mut output);
            return Ok((output.into(), false));
        }
        let (store, tenant, id) = (self.store, &self.tenant, self.id);
        // A replay keeps nothing while it waits for its turn.
        let response_bytes = response.len();
        drop(response);
        let event_bytes = store.load_events_size(tenant.clone(), id).await?;
        let buffers = &self.handler.body_memory.store_buffers;
        // For the stored events, and for their copy until that is charged.
        let _permit = buffers
            .reserve_bytes(tenant, 2 * event_bytes + response_bytes)
            .await;
        let (events, ResponseState::Final(response)) = futures::try_join!(
            store.load_events(tenant.clone(), id),
            store.load_state(tenant.clone(), id)
        )?
        else {
            return Err(reject_id());
        };
        // The events of an upload have no sequence number of their generation.
        let has_restarted =
            (events.as_ref()).is_some_and(|events| events.ends_with(RESTARTED_EVENT_END));
        let events = events
            .map(|events| replace_event_ends(events, RESTARTED_EVENT_END, EVENT_END))
            .filter(|events| status.is_complete() || ends_with_error(events));
        let next_number = match events {
            Some(events) => copy_missing_events(&events, sender, &mut output)?,
            None if status.is_complete() => return Err(reject_id()),
            // The gateway that had the tokens was lost.
            None => {
                write_numbered_error(&create_stored_error(&response), first_number, &mut output);
                first_number + 1
            }
        };
        if next_number >= first_number {
            write_final_event(&response, status, next_number, &mut output);
        } else if !status.is_complete() && first_number > next_number + 1 {
            // A restarted answer has failed before it reached the client's position.
            write_numbered_error(
                &create_stored_error(&response),
                first_number - 1,
                &mut output,
            );
        }
        output.shrink_to_fit();
        let charge = self.charge_memory(output.len())?;
        Ok((
            charge_output(output, charge),
            has_restarted || get_generation(next_number) > 0,
        ))
    }

    fn charge_memory(&self, byte_count: usize) -> Result<MemoryCharge, ApiError> {
        let memory = &self.handler.body_memory;
        let mut charge = memory.create_charge(&self.tenant);
        memory.grow_charge(&mut charge, byte_count).map(|()| charge)
    }
}

fn find_last_event(events: &[u8]) -> &[u8] {
    let last_end = memmem::rfind_iter(events, EVENT_END).nth(1);
    &events[last_end.map_or(0, |end| end + EVENT_END.len())..]
}

fn ends_with_error(events: &[u8]) -> bool {
    find_last_event(events).starts_with(b"event: error\n")
}

/// Appends those of the stored `events` that the client of `sender` lacks. Returns the number after theirs.
fn copy_missing_events(
    events: &[u8],
    sender: &EventSender,
    output: &mut Vec<u8>,
) -> Result<u64, ApiError> {
    let start_end = memmem::find_iter(events, EVENT_END).nth(START_EVENT_COUNT as usize - 1);
    let (start_events, rest) =
        events.split_at(start_end.ok_or(Failure::StoreFailed)? + EVENT_END.len());
    let number = parse_sequence_number(rest).unwrap_or(START_EVENT_COUNT);
    check_generation(sender.first_number, number)?;
    output.extend_from_slice(sender.skip_received_events(start_events, 0));
    output.extend_from_slice(sender.skip_received_events(rest, number));
    Ok(number + memmem::find_iter(rest, EVENT_END).count() as u64)
}
