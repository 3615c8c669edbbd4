//! Runs a background response in a task of its own, until the response has an outcome or another gateway has it.

use std::convert::Infallible;
use std::future::{pending, poll_fn};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use http_body_util::Either;
use kvfleet_protocol::{Backoff, LEASE_DURATION, OutputLimits, Prompt};
use tokio::sync::{SemaphorePermit, watch};
use tokio::time::{sleep, sleep_until, timeout, timeout_at};

use super::choices::Choices;
use super::pending::{PendingResponse, SavedPrompt};
use super::relay::{
    AnswerLog, EVENT_END, EventSender, RESTARTED_EVENT_END, create_relay, replace_event_ends,
};
use super::resubmission::RetainedRequest;
use super::stored::UnsavedResponse;
use super::stored_operations::StoredResponse;
use super::stream::build_relay_response;
use super::version_change::get_version_wait;
use super::{Answer, CompletionHandler, MemoryCharge, Response};
use crate::answer::{AnswerHead, AnswerTemplate, BackgroundWriter, Usage};
use crate::api::Api;
use crate::error::ApiError;
use crate::http::record::RequestRecord;
use crate::http::response::build_json_response;
use crate::models::ServedModel;
use crate::parsing::RequestOptions;
use crate::requests::{Claim, Failure};
use crate::storage::{MAX_OUTAGE, Ownership, ResponseState, ResponseStatus, STORE_TIMEOUT};

const STORE_BACKOFF: Backoff = Backoff {
    min: Duration::from_millis(100),
    max: Duration::from_secs(2),
};
/// How long an error may wait for the store beyond the failure time. It is half of the least delivery margin.
pub(super) const NOTICE_MARGIN: Duration = Duration::from_millis(12);
/// A stalled stream fails this long before the failure time, so that the store can save its `error` event in time.
const FAILURE_LEAD: Duration = Duration::from_millis(500);
/// The interval of the checks for a stalled stream or store near the deadline.
const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// A stream is stalled after this many checks without a token, in addition to those of one `worker.stream_interval`.
/// A pause of the gateway counts as one.
const MIN_STALLED_CHECK_COUNT: u32 = 20;
/// The time that a gateway has to commit an outcome that it has begun to write.
const COMMIT_WAIT: Duration = Duration::from_secs(2);
/// How long the error of a first save waits for the fence of its response.
const FENCE_WAIT: Duration = Duration::from_secs(1);
/// A first save that fails, or a last one that begins, this long after its deadline shows a pause of the gateway.
const MIN_PAUSE_DELAY: Duration = Duration::from_millis(250);
/// A response without progress looks for another outcome at this interval while it has a reader.
const OUTCOME_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Without a reader, it does so after this many intervals.
const UNREAD_POLL_INTERVALS: u32 = 30;
/// About the size of the events of one token, and of its text in the last events and in the turn.
const SAVED_BYTES_PER_TOKEN: usize = 300;
/// Writing the events of this many tokens takes under a millisecond.
const TOKENS_PER_STEP: usize = 256;

type StoredOutcome = (Bytes, ResponseStatus);

pub(super) struct BackgroundTask {
    /// It has one.
    pub choices: Choices,
    /// Its options have no input, which is in the store.
    pub unsaved: Box<UnsavedResponse>,
    pub template: AnswerTemplate,
    pub ownership: Ownership,
    /// For the fields that the response repeats.
    pub charge: MemoryCharge,
    pub handler: Arc<CompletionHandler>,
    /// Present for a flex request without a token.
    pub retained: Option<Box<RetainedRequest>>,
}

/// The part of a [`BackgroundTask`] that talks to the store and the reader.
struct AnswerSaver {
    unsaved: Box<UnsavedResponse>,
    log: watch::Sender<AnswerLog>,
    handler: Arc<CompletionHandler>,
    /// The store has had the events of this answer.
    has_stored_events: Arc<AtomicBool>,
    /// This gateway has taken the response from another one after its deadline.
    is_attached_late: bool,
}

impl BackgroundTask {
    pub fn spawn(self, reader: Option<EventSender>, mut record: RequestRecord) {
        let Self {
            mut choices,
            unsaved,
            template,
            ownership,
            charge,
            handler,
            retained,
        } = self;
        record.release_connection();
        let (log, _) = watch::channel(AnswerLog {
            template: template.into(),
            tokens: Vec::new(),
            completion: None,
            failure: None,
            is_failure_stored: false,
            end: None,
        });
        let charge = Arc::new(charge);
        if let Some(reader) = reader {
            let (relaying, charge) = (reader.relay_answer(log.subscribe()), charge.clone());
            tokio::spawn(async move { (relaying.await, drop(charge)) });
        }
        let saver = AnswerSaver {
            is_attached_late: get_claimed_token(&choices) > 0 && unsaved.deadline <= Instant::now(),
            unsaved,
            log,
            handler,
            has_stored_events: Arc::default(),
        };
        tokio::spawn(async move {
            let failure = tokio::select! {
                result = saver.collect_tokens(&mut choices, retained, &mut record) => result.err(),
                () = saver.wait_for_other_outcome() => Some(Failure::Revoked.into()),
                // Its entry becomes an orphan, whose recovery restarts the response on that version.
                () = saver.wait_for_other_version() => Some(Failure::Superseded.into()),
                () = saver.wait_for_stall_near_deadline() => Some(Failure::DeadlineExceeded.into()),
                never = saver.count_while_waiting() => match never {},
            };
            let fencing_token = get_claimed_token(&choices);
            drop(choices);
            let finishing = saver.finish_response(failure, fencing_token, record);
            let UnsavedResponse {
                store, tenant, id, ..
            } = &*saver.unsaved;
            // After a failed cleanup the entry becomes an orphan, whose recovery repeats that.
            if Box::pin(finishing).await
                && matches!(store.has_prompt(tenant.clone(), *id).await, Ok(false))
            {
                store.end_ownership(ownership).await;
            }
            drop(charge);
        });
    }
}

fn get_claimed_token(choices: &Choices) -> u32 {
    (choices.requests.first()).map_or(0, |request| {
        request.read_progress(|progress| progress.claimed_token)
    })
}

/// Returns whether `error` ends only this gateway's part in the response, whose status is another matter.
fn leaves_outcome_open(error: &ApiError) -> bool {
    [Failure::Superseded, Failure::Revoked, Failure::StoreFailed]
        .into_iter()
        .any(|failure| error.is_failure(failure))
}

/// Repeats `call` while the store fails, for up to [`MAX_OUTAGE`]. This gateway may be the only one that
/// has the answer.
async fn retry_store<T, F: Future<Output = Result<T, ApiError>>>(
    call: impl Fn() -> F,
) -> Result<T, ApiError> {
    let (started_at, mut retry_count) = (Instant::now(), 0);
    loop {
        match call().await {
            Err(error)
                if error.is_failure(Failure::StoreFailed) && started_at.elapsed() < MAX_OUTAGE => {}
            result => return result,
        }
        sleep(STORE_BACKOFF.compute_delay(retry_count, rand::random())).await;
        retry_count += 1;
    }
}

fn remove_input(options: &RequestOptions) -> Arc<RequestOptions> {
    let mut options = options.clone();
    (options.stored_input, options.request_fields) = (None, None);
    options.into()
}

impl AnswerSaver {
    fn get_template(&self) -> Arc<AnswerTemplate> {
        self.log.borrow().template.clone()
    }

    /// Returns once the log has the whole answer.
    async fn collect_tokens(
        &self,
        choices: &mut Choices,
        retained: Option<Box<RetainedRequest>>,
        record: &mut RequestRecord,
    ) -> Result<(), ApiError> {
        let fencing_token = get_claimed_token(choices);
        if fencing_token > 0 {
            Box::pin(self.confirm_claim(fencing_token)).await?;
        }
        if let Some(mut retained) = retained {
            while let Err(error) = choices.wait_until_readable(1).await {
                Box::pin(self.change_version(choices, &mut retained, error, record)).await?;
            }
        }
        loop {
            let (tokens, outcome) = poll_fn(|context| {
                choices.requests[0].poll_progress(context, |progress| {
                    (
                        std::mem::take(&mut progress.tokens),
                        progress.outcome.take(),
                    )
                })
            })
            .await;
            self.log.send_modify(|log| {
                log.tokens.extend(tokens);
                log.completion = outcome.clone().and_then(Result::ok);
            });
            if let Some(outcome) = outcome {
                return outcome.map(drop);
            }
        }
    }

    async fn confirm_claim(&self, fencing_token: u32) -> Result<(), ApiError> {
        let UnsavedResponse {
            store, tenant, id, ..
        } = &*self.unsaved;
        let confirming = || store.confirm_claim(tenant.clone(), *id, fencing_token);
        let generation = self.notify_reader_if_late(retry_store(confirming)).await?;
        (self.log).send_modify(|log| Arc::make_mut(&mut log.template).generation = generation);
        Ok(())
    }

    /// A response that waits for workers has no lease, through which another gateway's outcome would reach it.
    async fn wait_for_other_outcome(&self) {
        let UnsavedResponse {
            store, tenant, id, ..
        } = &*self.unsaved;
        let mut idle_count = 0;
        loop {
            idle_count = (idle_count + 1) * u32::from(self.poll_for_stall().await);
            if idle_count > 0
                && (self.log.receiver_count() > 0 || idle_count % UNREAD_POLL_INTERVALS == 0)
                && matches!(store.has_outcome(tenant.clone(), *id).await, Ok(true))
            {
                return;
            }
        }
    }

    /// Returns whether [`OUTCOME_POLL_INTERVAL`] has passed without a token.
    async fn poll_for_stall(&self) -> bool {
        let token_count = self.log.borrow().tokens.len();
        sleep(OUTCOME_POLL_INTERVAL).await;
        self.log.borrow().tokens.len() == token_count
    }

    /// Returns within [`FAILURE_LEAD`] of the deadline, if the response has a reader and is stalled. A prefill
    /// is no stall.
    async fn wait_for_stall_near_deadline(&self) {
        let (deadline, mut idle_count) = (self.unsaved.deadline, 0);
        let stall_duration = (STALL_CHECK_INTERVAL * MIN_STALLED_CHECK_COUNT)
            .saturating_add(self.get_stream_interval());
        sleep(
            (deadline - Instant::now()).saturating_sub(stall_duration.saturating_add(FAILURE_LEAD)),
        )
        .await;
        while Instant::now() < deadline {
            let token_count = self.log.borrow().tokens.len();
            sleep(STALL_CHECK_INTERVAL).await;
            let is_idle = self.log.borrow().tokens.len() == token_count
                && (token_count > 0 || !self.is_version_ready());
            idle_count = (idle_count + 1) * u32::from(is_idle);
            if Instant::now() + FAILURE_LEAD >= deadline && self.log.receiver_count() > 0 {
                // A probe that starts now shows by the deadline whether the store is stalled.
                self.unsaved.store.probe_for_stall();
                if STALL_CHECK_INTERVAL * idle_count >= stall_duration {
                    return;
                }
            }
        }
        pending().await
    }

    /// Returns the `worker.stream_interval` of the response's version.
    fn get_stream_interval(&self) -> Duration {
        let id = self.get_template().model.deployment;
        (self.handler.submitter.status.deployments.lock().iter())
            .find(|state| state.deployment.get_id() == id)
            .and_then(|state| state.deployment.stream_interval)
            .unwrap_or(self.handler.config.worker.stream_interval)
    }

    /// Returns at `notice_at` or later, once the store is stalled.
    async fn wait_for_store_stall(&self, notice_at: Instant) {
        sleep((notice_at - Instant::now()).saturating_sub(FAILURE_LEAD)).await;
        while !self.unsaved.store.probe_for_stall() || Instant::now() < notice_at {
            let (now, next_check_at) = (Instant::now(), Instant::now() + STALL_CHECK_INTERVAL);
            let wake_at = match now < notice_at {
                true => next_check_at.min(notice_at),
                false => next_check_at,
            };
            sleep_until(wake_at.into()).await;
        }
    }

    fn is_version_ready(&self) -> bool {
        (self.handler).is_version_ready(self.get_template().model.deployment)
    }

    /// Returns once the response's version has stopped, and another one can answer it.
    async fn wait_for_other_version(&self) {
        let response = StoredResponse {
            handler: &self.handler,
            store: &self.unsaved.store,
            tenant: self.unsaved.tenant.clone(),
            id: self.unsaved.id,
        };
        loop {
            let started_at = Instant::now();
            let check_at = started_at + get_version_wait(self.unsaved.deadline - started_at);
            while self.poll_for_stall().await && !self.is_version_ready() {
                if Instant::now() >= check_at {
                    if let Ok(true) = Box::pin(response.can_change_version()).await {
                        return;
                    }
                    break;
                }
            }
        }
    }

    /// Lets a draining gateway exit while the response has no reader, and waits for its version or for flex
    /// capacity. That can take until its deadline, and another gateway restarts it from the stored prompt.
    async fn count_while_waiting(&self) -> Infallible {
        let UnsavedResponse {
            store, tenant, id, ..
        } = &*self.unsaved;
        let (status, mut guard) = (&self.handler.submitter.status, None);
        loop {
            let is_waiting = self.poll_for_stall().await
                && status.is_draining()
                && self.log.receiver_count() == 0
                && (self.unsaved.options.service_tier.is_flex() || !self.is_version_ready())
                // The only gateway continues it after its restart.
                && (status.get_manager_status().gateway_count <= 1 || store.find_successor())
                // A response of release 0.5.0 has no stored prompt.
                && (guard.is_some()
                    || matches!(store.load_prompt(tenant.clone(), *id).await, Ok(Some(_))));
            guard = is_waiting.then(|| status.waiting_responses.create_guard());
        }
    }

    /// Moves the response to another version, if its own has stopped before any lease or claim existed.
    /// Otherwise it fails with `error`.
    async fn change_version(
        &self,
        choices: &mut Choices,
        retained: &mut RetainedRequest,
        error: ApiError,
        record: &mut RequestRecord,
    ) -> Result<(), ApiError> {
        if !choices.requests[0].read_progress(|progress| progress.has_never_started) {
            return Err(error);
        }
        let (model, prepared, _) =
            (retained.resubmit_choices(error, &record.meter, choices)).await?;
        let UnsavedResponse {
            store, tenant, id, ..
        } = &*self.unsaved;
        record.prompt_tokens = (prepared.prompt).get_token_count(model.config.model.block_tokens);
        choices.requests[0].set_lease(id.create_lease_terms(tenant));
        let submitter = retained.create_submitter(&record.meter);
        submitter.start_choices(choices, &model, &prepared).await?;
        let prompt = serialize_prompt(
            choices,
            &prepared.options,
            (prepared.prompt, prepared.limits),
        );
        let template = AnswerTemplate {
            head: AnswerHead {
                prompt_tokens: record.prompt_tokens,
                ..self.get_template().head
            },
            model,
            options: remove_input(&prepared.options),
            deltas: choices.requests[0].deltas.clone(),
            generation: 0,
        };
        let pending = PendingResponse::serialize_record(&template, &self.unsaved);
        self.log.send_modify(|log| log.template = template.into());
        let replace =
            || store.replace_pending(tenant.clone(), *id, pending.clone(), prompt.clone());
        self.notify_reader_if_late(retry_store(replace)).await
    }

    /// Ends the reader's stream if the store keeps `call` waiting beyond the deadline.
    async fn notify_reader_if_late<T>(&self, call: impl Future<Output = T>) -> T {
        let mut call = pin!(call);
        if let Ok(result) = timeout_at(self.get_notice_time(None).into(), &mut call).await {
            return result;
        }
        (self.log).send_modify(|log| log.end = Some(Err(ApiError::report_unknown_outcome())));
        call.await
    }

    /// Stores the answer or else its `failure`, and tells the reader. Returns whether that is the outcome.
    async fn finish_response(
        &self,
        failure: Option<ApiError>,
        fencing_token: u32,
        mut record: RequestRecord,
    ) -> bool {
        if failure.is_none() {
            record.record_unsaved_answer().await;
        }
        let mut saving = pin!(self.save_outcome(failure.as_ref(), fencing_token));
        // The reader gets an error by the deadline, even while the store keeps the outcome waiting.
        let notice_at = self.get_notice_time(failure.as_ref());
        let mut result = tokio::select! {
            biased;
            result = timeout_at(notice_at.into(), &mut saving) => result.ok(),
            () = self.wait_for_store_stall(notice_at) => None,
        };
        let _announcement = (result.is_none()).then(|| self.unsaved.store.announce_overdue_save());
        if result.is_none()
            && let Some(error) = failure.as_ref().filter(|error| !leaves_outcome_open(error))
        {
            (self.log).send_modify(|log| log.failure = Some(error.clone()));
            // `response.failed` may follow the deadline, but the stream does not wait for a stalled store.
            result = tokio::select! {
                biased;
                result = timeout(COMMIT_WAIT, &mut saving) => result.ok(),
                () = self.wait_for_store_stall(notice_at) => None,
            };
        }
        let result = match result {
            Some(result) => result,
            None => {
                // `Revoked` stands for any other outcome, until the store has said which.
                let error = (failure
                    .clone()
                    .filter(|error| !error.is_failure(Failure::Revoked)))
                .unwrap_or_else(ApiError::report_unknown_outcome);
                self.log.send_modify(|log| log.end = Some(Err(error)));
                saving.await
            }
        };
        match &result {
            Ok((_, Ok(usage))) => record.record_completion(*usage).await,
            Ok((_, Err(error))) | Err(error) => record.record_error(error),
        }
        drop(record);
        let is_stored = result.is_ok();
        self.log.send_modify(|log| {
            if log.end.is_none() {
                if let Ok((_, Err(error))) = &result {
                    (log.failure, log.is_failure_stored) = (Some(error.clone()), true);
                }
                log.end = Some(result.map(|(outcome, _)| outcome));
            }
        });
        is_stored
    }

    fn get_notice_time(&self, failure: Option<&ApiError>) -> Instant {
        compute_notice_time(
            Instant::now(),
            self.unsaved.deadline,
            failure,
            self.is_attached_late,
        )
    }

    /// Returns the outcome that this gateway has stored, with the answer's usage or error.
    async fn save_outcome(
        &self,
        failure: Option<&ApiError>,
        fencing_token: u32,
    ) -> Result<(StoredOutcome, Result<Usage, ApiError>), ApiError> {
        let input_due_at = Instant::now() + STORE_TIMEOUT;
        let error = match failure {
            Some(error) if error.is_failure(Failure::Revoked) => {
                return Err(self.explain_other_outcome().await);
            }
            Some(error) if leaves_outcome_open(error) => return Err(error.clone()),
            Some(error) => error.clone(),
            None => match retry_store(|| self.save_answer(input_due_at)).await? {
                Some((outcome, usage)) => return Ok((outcome, Ok(usage))),
                // The input is missing, or the events are damaged or those of an earlier gateway's failure.
                None => Failure::RetriesExhausted.into(),
            },
        };
        let UnsavedResponse {
            store, tenant, id, ..
        } = &*self.unsaved;
        // A gateway that is cut off must not fail an answer that another one continues.
        (store.save_claim(tenant.clone(), *id, Claim::Restart { fencing_token })).await?;
        if failure.is_none() {
            // That earlier gateway may still commit its answer.
            sleep(COMMIT_WAIT).await;
        }
        let outcome = retry_store(|| self.save_failure(&error)).await?;
        Ok((outcome, Err(error)))
    }

    /// Returns `None` if the response has no outcome, and can never have this answer. The first gateway's write
    /// of the input has ended by `input_due_at`.
    async fn save_answer(
        &self,
        input_due_at: Instant,
    ) -> Result<Option<(StoredOutcome, Usage)>, ApiError> {
        let is_input_overdue = Instant::now() > input_due_at;
        let UnsavedResponse {
            store, tenant, id, ..
        } = &*self.unsaved;
        let (writer, events, _permit) = self.write_events().await;
        let mut events = Bytes::from(events);
        if self.get_template().generation > 0 {
            events = replace_event_ends(events, EVENT_END, RESTARTED_EVENT_END);
        }
        let input = store.load_input(tenant.clone(), *id).await?;
        let has_input = input.is_some();
        let mut saved = Err(Failure::Revoked.into());
        if let Some(input) = input {
            let content = (input, writer.build_stored_output(events.clone()));
            let has_stored_events = self.has_stored_events.clone();
            let on_events = move || has_stored_events.store(true, Ordering::Relaxed);
            saved = store
                .save_response(tenant.clone(), *id, content, on_events)
                .await;
        }
        let response = match saved {
            Err(error) if error.is_failure(Failure::Revoked) => {
                match store.load_state(tenant.clone(), *id).await? {
                    ResponseState::Pending(_) if has_input => {
                        return match store.finish_interrupted_save(tenant.clone(), *id).await? {
                            Some(_) => Err(Failure::Superseded.into()),
                            None => Ok(None),
                        };
                    }
                    ResponseState::Pending(_) if is_input_overdue => return Ok(None),
                    // The first gateway may still be writing the input.
                    ResponseState::Pending(_) => return Err(Failure::StoreFailed.into()),
                    // An earlier call or another gateway has stored this answer.
                    ResponseState::Final(response)
                        if parse_status(&response)?.is_complete()
                            && store.load_events(tenant.clone(), *id).await? == Some(events) =>
                    {
                        response
                    }
                    // A client has deleted this answer after a commit whose reply was lost.
                    ResponseState::Absent | ResponseState::Final(_)
                        if self.has_stored_events.load(Ordering::Relaxed)
                            && store.was_completed(tenant.clone(), *id).await? =>
                    {
                        writer.build_stored_output(Bytes::new()).response
                    }
                    _ => return Err(self.explain_other_outcome().await),
                }
            }
            saved => saved?,
        };
        let status = parse_status(&response)?;
        Ok(Some(((response, status), writer.usage)))
    }

    async fn save_failure(&self, error: &ApiError) -> Result<StoredOutcome, ApiError> {
        let UnsavedResponse {
            store, tenant, id, ..
        } = &*self.unsaved;
        let (mut writer, mut events, _permit) = self.write_events().await;
        writer.write_failure(error, &mut events);
        let response = writer.build_failed_response(error);
        let (log, failure) = (self.log.clone(), Some(error.clone()));
        let on_commit = move || {
            log.send_modify(|log| {
                if log.end.is_none() {
                    (log.failure, log.is_failure_stored) = (failure, true);
                }
            })
        };
        let content = (response.clone(), events.into());
        let aborting = store.abort_response(tenant.clone(), *id, content, on_commit);
        match aborting.await? == Some(response.clone()) {
            true => Ok((response, ResponseStatus::Failed)),
            false => Err(self.explain_other_outcome().await),
        }
    }

    /// Returns the error for the reader of a response that this gateway can no longer store. Unless that was
    /// cancelled or deleted, the reader finds its end by resuming the stream.
    async fn explain_other_outcome(&self) -> ApiError {
        let UnsavedResponse {
            store, tenant, id, ..
        } = &*self.unsaved;
        match store.load_state(tenant.clone(), *id).await {
            Ok(ResponseState::Absent) => Failure::Revoked.into(),
            Ok(ResponseState::Final(response))
                if parse_status(&response).ok() == Some(ResponseStatus::Cancelled) =>
            {
                Failure::Revoked.into()
            }
            Ok(_) => Failure::Superseded.into(),
            Err(error) => error,
        }
    }

    /// Returns the events of all tokens in the log, and the permit for their memory and that of the input.
    async fn write_events(&self) -> (BackgroundWriter, Vec<u8>, SemaphorePermit<'_>) {
        let event_bytes = self.log.borrow().tokens.len() * SAVED_BYTES_PER_TOKEN;
        let byte_count = event_bytes + self.unsaved.id.byte_count as usize;
        let permit = (self.handler.body_memory.store_buffers)
            .reserve_bytes(&self.unsaved.tenant, byte_count)
            .await;
        let mut events = Vec::with_capacity(event_bytes);
        let mut writer = self.get_template().create_writer(&mut events);
        let mut write_step = || {
            let log = self.log.borrow();
            writer.write_next_tokens(&log.tokens, log.completion, TOKENS_PER_STEP, &mut events);
            writer.is_behind(&log.tokens, log.completion)
        };
        while write_step() {
            tokio::task::yield_now().await;
        }
        (writer, events, permit)
    }
}

pub(super) fn parse_status(response: &[u8]) -> Result<ResponseStatus, ApiError> {
    ResponseStatus::parse(response).map_err(|_| Failure::StoreFailed.into())
}

/// Returns when the reader gets an error, unless the store has answered. After a late attachment or a pause of
/// this gateway no outcome can be timely, so the reader waits for the stored one.
fn compute_notice_time(
    now: Instant,
    deadline: Instant,
    failure: Option<&ApiError>,
    is_attached_late: bool,
) -> Instant {
    let has_timed_out = failure.is_some_and(|error| error.is_failure(Failure::DeadlineExceeded));
    match (is_attached_late || now - deadline > MIN_PAUSE_DELAY) && !has_timed_out {
        true => now + STORE_TIMEOUT,
        false => deadline.max(now) + NOTICE_MARGIN,
    }
}

/// The wait must not make a timely error late. After a pause, another gateway is likely to have stored the answer.
fn compute_fence_wait(now: Instant, deadline: Instant) -> Duration {
    match now - deadline > MIN_PAUSE_DELAY {
        true => FENCE_WAIT,
        false => FENCE_WAIT.min(deadline - now),
    }
}

/// `choices` must be admitted.
fn serialize_prompt(
    choices: &Choices,
    options: &RequestOptions,
    (prompt, limits): (Arc<Prompt>, OutputLimits),
) -> Bytes {
    let (deployment, epoch_token) =
        choices.requests[0].read_progress(|progress| (progress.deployment, progress.epoch_token));
    let saved = SavedPrompt {
        deployment,
        prompt,
        limits,
        epoch_token,
        cached_tokens: choices.requests[0].read_progress(|progress| progress.planned_cached_tokens),
        request_fields: options.request_fields.clone(),
        vocabulary_digest: (choices.model.as_ref()).map_or(0, |model| model.vocabulary_digest),
        preparation_digest: (choices.model.as_deref()).map(ServedModel::compute_preparation_digest),
    };
    saved.serialize_record()
}

impl CompletionHandler {
    /// Responds as soon as any gateway can find the response. Its one choice must be admitted.
    pub(super) async fn start_background_response(
        self: &Arc<Self>,
        choices: Choices,
        answer: Answer,
        mut record: RequestRecord,
    ) -> Response {
        let mut unsaved = answer.unsaved.expect("a background response is stored");
        let template = AnswerTemplate {
            head: AnswerHead {
                id: record.id,
                stored_id: Some(unsaved.id),
                created_at: unsaved.created_at,
                prompt_tokens: record.prompt_tokens,
            },
            model: choices.model.clone().expect("an answer has a model"),
            options: remove_input(&unsaved.options),
            deltas: choices.requests[0].deltas.clone(),
            generation: 0,
        };
        let prompt = unsaved.prompt.take().expect("the response has not started");
        let pending = PendingResponse::serialize_record(&template, &unsaved);
        let mut ownership = (unsaved.store).create_ownership(&unsaved.tenant, unsaved.id, true);
        let prompt = serialize_prompt(&choices, &unsaved.options, prompt);
        if let Err(error) = unsaved.save_pending(&ownership, pending, prompt).await
            && !self.withdraw_response(&unsaved).await
        {
            return record
                .respond_with_error(Api::Responses, &error)
                .map(Either::Left);
        }
        ownership.publish_response();
        unsaved.options = template.options.clone();
        let (response, reader) = match unsaved.options.is_polled {
            true => {
                let response = build_json_response(template.build_initial_response());
                (response.map(Either::Left), None)
            }
            false => {
                let (sender, receiver) = create_relay(0);
                let response = build_relay_response(self.config.gateway.client_timeout, receiver);
                (response.map(Either::Right), Some(sender))
            }
        };
        BackgroundTask {
            choices,
            charge: self.charge_echoed_fields(&unsaved),
            handler: self.clone(),
            unsaved,
            template,
            ownership,
            retained: answer.retained,
        }
        .spawn(reader, record);
        response
    }

    /// Follows a first save that has failed. Its record may still exist, and the worker offers the answer to every
    /// gateway. Returns true if one has already stored and billed the outcome, so that the client needs the id.
    async fn withdraw_response(self: &Arc<Self>, unsaved: &UnsavedResponse) -> bool {
        let (store, tenant, id) = (unsaved.store.clone(), unsaved.tenant.clone(), unsaved.id);
        (self.submitter).revoke_stream(id.derive_stream_key(&tenant), LEASE_DURATION);
        // The fence outlives the wait.
        let fencing = tokio::spawn(async move {
            store.abandon_response(tenant.clone(), id, false).await?;
            store.has_final_response(tenant, id).await
        });
        let max_wait = compute_fence_wait(Instant::now(), unsaved.deadline);
        matches!(timeout(max_wait, fencing).await, Ok(Ok(Ok(true))))
    }

    /// It cannot fail, since the response has been accepted.
    pub(super) fn charge_echoed_fields(&self, unsaved: &UnsavedResponse) -> MemoryCharge {
        let mut charge = match unsaved.options.service_tier.is_flex() {
            true => self.body_memory.create_flex_charge(&unsaved.tenant),
            false => self.body_memory.create_charge(&unsaved.tenant),
        };
        charge.resize(unsaved.options.echoed_fields.len());
        charge
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_save_is_awaited_beyond_the_deadline_only_after_a_pause_or_a_late_attachment() {
        let deadline = Instant::now();
        for (delay_ms, is_attached_late, expected_wait) in [
            (2, false, NOTICE_MARGIN),
            (2, true, STORE_TIMEOUT),
            (1000, false, STORE_TIMEOUT),
        ] {
            let now = deadline + Duration::from_millis(delay_ms);
            assert_eq!(
                compute_notice_time(now, deadline, None, is_attached_late) - now,
                expected_wait
            );
        }
    }

    #[test]
    fn a_fence_is_awaited_beyond_the_deadline_only_after_a_pause() {
        let start = Instant::now();
        for (now_ms, expected_ms) in [(0, 1000), (4700, 300), (5010, 0), (6000, 1000)] {
            let [now, deadline] = [now_ms, 5000].map(|time| start + Duration::from_millis(time));
            assert_eq!(compute_fence_wait(now, deadline).as_millis(), expected_ms);
        }
    }
}
