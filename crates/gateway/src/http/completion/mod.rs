//! One completion request, from its body to the status line of its response.

mod background;
mod choices;
mod memory;
mod offloaded_input;
mod pending;
mod reattachment;
mod recovery;
mod relay;
mod request_digest;
mod resubmission;
mod steps;
mod stored;
mod stored_operations;
mod stream;
mod takeover;
mod tokens;
mod upload;
mod version_change;
mod versions;

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use http_body_util::{Either, Full};
use kvfleet_config::Config;
use kvfleet_protocol::AdmissionCredit;
use tokio::sync::watch;
use tokio::time::sleep_until;

use self::choices::{ChoiceSubmitter, Choices};
pub(super) use self::memory::{BodyMemory, MemoryCharge};
use self::resubmission::RetainedRequest;
use self::steps::{JobHandle, PreparationState, unwrap_job_result};
use self::stored::UnsavedResponse;
pub(super) use self::stream::EventStream;
use self::stream::build_stream_response;
pub(super) use self::upload::check_body_size;
use self::versions::{PerVersion, PreparedVersions, select_valid_versions};
use super::body::RequestBody;
use super::rate_headers::insert_rate_headers;
use super::record::RequestRecord;
use super::response::{ADMITTED_AFTER_HEADER, build_json_response, insert_duration_header};
use super::resumption::{Reattachment, ResumedVersion, insert_resumption_headers};
use super::socket::SocketActivity;
use crate::answer::{AnswerHead, AnswerWriter, EventId};
use crate::api::{Api, Operation};
use crate::clock::{LocalTime, get_unix_time};
use crate::cpu_pool::CpuPool;
use crate::driver::Submitter;
use crate::error::{ApiError, ErrorKind};
use crate::metrics::Metrics;
use crate::models::{ModelCatalog, ServedModel};
use crate::parsing::ScannedBody;
use crate::preparation::{Estimate, PreparedRequest};
use crate::requests::{Failure, REFUSAL_CUTOFF, Refusal, Resumption};
use crate::storage::ResponseStore;

/// A request that is still being prepared at this age is submitted on an estimate.
const ESTIMATE_AFTER: Duration = Duration::from_millis(20);
/// Names the `model.version` that answers, in every API.
const VERSION_HEADER: &str = "x-model-version";

/// What the headers say about a request.
#[derive(Clone, Default)]
pub(super) struct RequestHead {
    pub api: Api,
    pub operation: Operation,
    pub tenant: String,
    pub timeout: Option<Duration>,
    pub resumption: Option<Resumption>,
    pub resumed_version: Option<ResumedVersion>,
    pub retry_count: Option<u32>,
    pub reattachment: Option<Box<Reattachment>>,
    /// The tokenizer's count when the headers arrived. 0 for a resumption, whose first request may
    /// have preceded any deletion.
    pub deletion_batch_count: u64,
    pub template_time: LocalTime,
}

pub(super) type Response = http::Response<Either<Full<Bytes>, EventStream>>;

/// Where the tokens of a submitted request go.
struct Answer {
    writer: AnswerWriter,
    unsaved: Option<Box<UnsavedResponse>>,
    /// Present if the events have ids.
    last_event_id: Option<Box<EventId>>,
    /// Present for a flex request, until its response begins.
    retained: Option<Box<RetainedRequest>>,
}

/// Serves the completion requests whose headers were accepted.
pub(crate) struct CompletionHandler {
    config: Arc<Config>,
    cpu_pool: CpuPool,
    pub(super) body_memory: BodyMemory,
    pub(super) submitter: Submitter,
    store: Option<Arc<ResponseStore>>,
    metrics: Arc<Metrics>,
}

impl CompletionHandler {
    pub fn new(
        config: Arc<Config>,
        cpu_pool: CpuPool,
        submitter: Submitter,
        store: Option<Arc<ResponseStore>>,
        metrics: Arc<Metrics>,
    ) -> Arc<Self> {
        Arc::new(Self {
            body_memory: BodyMemory::new(&config, submitter.status.body_bytes.clone()),
            config,
            cpu_pool,
            submitter,
            store,
            metrics,
        })
    }

    pub(super) async fn serve_request(
        self: &Arc<Self>,
        head: RequestHead,
        incoming: RequestBody,
        socket: &SocketActivity,
        mut record: RequestRecord,
    ) -> Response {
        let mut choices = Choices::default();
        // Boxed, so that an open stream does not keep the memory of this stage.
        let mut result =
            Box::pin(self.submit_request(&head, incoming, socket, &mut record, &mut choices)).await;
        // The good share includes a refused resumption, but no invalid one. The admission can be too late
        // for the schedulers, which count an interrupted request as failed after a timeout.
        let is_invalid = matches!(&result, Err(error) if error.kind == ErrorKind::Invalid);
        if !is_invalid && (head.resumption.is_some() || head.reattachment.is_some()) {
            record.record_resumption();
        }
        while let Ok(Answer {
            writer, retained, ..
        }) = &mut result
        {
            // The status line waits for the first token of a stream, and for every outcome otherwise.
            let min_count = if writer.is_streaming {
                1
            } else {
                choices.requests.len()
            };
            let readiness = match writer.is_background {
                true => choices.wait_for_admission().await,
                false => choices.wait_until_readable(min_count).await,
            };
            let Err(error) = readiness else {
                break;
            };
            result = match retained.take() {
                Some(retained) => {
                    Box::pin(retained.replace_answer(error, &mut record, &mut choices)).await
                }
                None => Err(error),
            };
        }
        let mut admitted_after = choices.get_admission_time();
        if head.reattachment.is_some()
            && result
                .as_ref()
                .is_err_and(|error| error.kind == ErrorKind::Failed)
        {
            // It continues an admitted request.
            admitted_after.get_or_insert_default();
        }
        record.admitted_after = admitted_after;
        let first_token_times = (choices.requests.iter())
            .filter_map(|request| request.read_progress(|progress| progress.first_token_at));
        if let Some(first_token_at) = first_token_times.min()
            && head.reattachment.is_none()
            && !record.meter.is_flex()
        {
            let latency = self.submitter.clock.to_instant(first_token_at) - record.arrived_at;
            self.metrics
                .first_token_seconds
                .observe(latency.as_secs_f64());
        }
        let rate_statuses = (choices.requests.iter().rev())
            .find_map(|request| request.read_progress(|progress| progress.rate_statuses.take()));
        let mut response = match result {
            Ok(answer) => self.build_response(&head, choices, answer, record).await,
            Err(error) => record
                .respond_with_error(head.api, &error)
                .map(Either::Left),
        };
        insert_rate_headers(response.headers_mut(), &rate_statuses.unwrap_or_default());
        if let Some(admitted_after) = admitted_after {
            insert_duration_header(
                response.headers_mut(),
                ADMITTED_AFTER_HEADER,
                admitted_after,
            );
        }
        response
    }

    /// Sets `choices` as soon as they are submitted, so that an error's response can report their admission.
    async fn submit_request(
        self: &Arc<Self>,
        head: &RequestHead,
        incoming: RequestBody,
        socket: &SocketActivity,
        record: &mut RequestRecord,
        choices: &mut Choices,
    ) -> Result<Answer, ApiError> {
        let upload = self
            .receive_body(head, incoming, socket, &mut record.arrived_at)
            .await?;
        let meter = record.meter.clone();
        let tokenizing = (meter.span_parent.as_ref())
            .map(|parent| parent.start_span("tokenize", upload.read_at, []));
        let mut submitter = ChoiceSubmitter {
            meter: &meter,
            handler: self,
            head,
            id: record.id,
            request_nonce: rand::random(),
            stream_secret: rand::random(),
            arrived_at: upload.arrived_at,
            cutoff_extension: upload.arrived_at - record.arrived_at,
        };
        let read_at = upload.read_at;
        let retained_body = (upload.body.may_be_flex()
            && head.resumed_version.is_none()
            && head.reattachment.is_none())
        .then(|| upload.body.clone());
        choices.retained_bytes = retained_body
            .as_ref()
            .map_or(0, ScannedBody::count_clone_bytes);
        let (prepared, charge) = match self.start_preparation(head, upload)? {
            PreparationState::Finished(prepared, charge) => (prepared, charge),
            PreparationState::Queued(job) if head.reattachment.is_some() => {
                unwrap_job_result(job.result.await)?
            }
            PreparationState::Queued(job) => {
                self.wait_for_preparation(job, read_at, &submitter, choices)
                    .await?
            }
        };
        drop(tokenizing);
        let mut last_event_id = None;
        let (model, prepared) = match (&choices.model, &head.reattachment) {
            (None, None) => {
                submitter
                    .submit_versions(select_valid_versions(prepared)?, choices)
                    .await?
            }
            (None, Some(reattachment)) => {
                let resuming = submitter.resume_stream(
                    select_valid_versions(prepared)?,
                    reattachment,
                    record,
                    choices,
                );
                let (model, prepared, last_id) = Box::pin(resuming).await?;
                last_event_id = Some(last_id);
                (model, prepared)
            }
            (Some(model), _) => {
                let mut versions = prepared;
                versions.sort_by_key(|(version, _)| !Arc::ptr_eq(version, model));
                let is_accepted = versions[0].1.is_ok();
                let mut versions = select_valid_versions(versions)?;
                match is_accepted {
                    true => versions.swap_remove(0),
                    false => Box::pin(submitter.resubmit_versions(versions, choices)).await?,
                }
            }
        };
        let is_flex = prepared.options.service_tier.is_flex();
        let charge = match is_flex {
            true => self.body_memory.create_flex_charge(&head.tenant),
            false => charge,
        };
        let starting =
            submitter.start_answer((model, prepared, charge), last_event_id, record, choices);
        Ok(Answer {
            retained: (retained_body.filter(|_| is_flex))
                .map(|body| RetainedRequest::new(self.clone(), &submitter, body)),
            ..starting.await?
        })
    }

    /// Submits `choices` on an estimate if `job` takes too long. `read_at` is when the body was read.
    async fn wait_for_preparation(
        &self,
        mut job: JobHandle,
        read_at: Instant,
        submitter: &ChoiceSubmitter<'_>,
        choices: &mut Choices,
    ) -> Result<(PreparedVersions, MemoryCharge), ApiError> {
        let mut cutoff = submitter.arrived_at + REFUSAL_CUTOFF;
        if self.submitter.status.get_manager_status().has_credit {
            // Credit can admit a request that a stall has made late, once it has an estimate.
            cutoff = cutoff.max(read_at + ESTIMATE_AFTER);
            if job.has_several_versions && submitter.head.timeout.is_none() {
                cutoff = cutoff.max(submitter.arrived_at + AdmissionCredit::MAX_STALL / 2);
            }
        }
        let estimates = tokio::select! {
            biased;
            result = &mut job.result => return unwrap_job_result(result).map_err(convert_to_refusal),
            Some(estimates) = wait_for_estimate(job.estimates, submitter.arrived_at) => estimates,
            () = sleep_until(cutoff.into()) => return Err(ApiError::refuse_for_cpu()),
        };
        // Its reservations would be useless, and would keep other requests out.
        if estimates[0].1.needs_history
            && self
                .store
                .as_deref()
                .is_some_and(ResponseStore::probe_for_stall)
        {
            return Err(refuse_for_store());
        }
        self.metrics.estimated_requests.inc();
        submitter.submit_estimates(&estimates, choices).await?;
        let result = tokio::select! {
            result = job.result => unwrap_job_result(result),
            // Without its prompt, a choice can only be refused or fail.
            Err(error) = choices.wait_until_readable(1) => return Err(error),
        };
        if result
            .as_ref()
            .is_err_and(|error| error.kind == ErrorKind::Failed)
        {
            choices.wait_for_admission().await?;
        }
        result
    }

    pub(super) fn get_context_limit(&self, model: &ServedModel) -> u32 {
        self.submitter.catalog.borrow().get_context_limit(model)
    }

    pub(super) fn get_catalog(&self) -> Arc<ModelCatalog> {
        self.submitter.catalog.borrow().clone()
    }

    /// Unless the response is a stream, every choice must be complete.
    async fn build_response(
        self: &Arc<Self>,
        head: &RequestHead,
        choices: Choices,
        mut answer: Answer,
        mut record: RequestRecord,
    ) -> Response {
        let max_tokens = answer.writer.max_tokens;
        let model = choices.model.clone().expect("an answer has a model");
        let is_version_final = !answer.writer.is_background || answer.retained.is_none();
        let mut epoch_token = choices.requests[0].read_progress(|progress| progress.epoch_token);
        if let Some(mut last_id) = answer.last_event_id.take() {
            match head.reattachment {
                Some(_) => epoch_token = last_id.origin.cache_epoch,
                None => last_id.origin.cache_epoch = epoch_token,
            }
            answer.writer.set_last_event_id(*last_id);
        }
        let mut response = if answer.writer.is_background {
            Box::pin(self.start_background_response(choices, answer, record)).await
        } else if answer.writer.is_streaming {
            let client_timeout = self.config.gateway.client_timeout;
            build_stream_response(client_timeout, choices, answer, record).map(Either::Right)
        } else {
            match write_whole_answer(&choices, answer, &mut record).await {
                Ok(body) => build_json_response(body).map(Either::Left),
                Err(error) => {
                    return record
                        .respond_with_error(head.api, &error)
                        .map(Either::Left);
                }
            }
        };
        insert_resumption_headers(response.headers_mut(), &model, epoch_token, max_tokens);
        if is_version_final {
            insert_version_header(&mut response, &model);
        }
        response
    }
}

fn insert_version_header(response: &mut Response, model: &ServedModel) {
    if let Some(version) = &model.config.model.version {
        let value = version
            .try_into()
            .expect("a valid version is visible ASCII");
        response.headers_mut().insert(VERSION_HEADER, value);
    }
}

impl ChoiceSubmitter<'_> {
    /// Starts the submitted `choices`. `last_event_id` is present if they continue a stream.
    async fn start_answer(
        &self,
        (model, mut prepared, charge): (Arc<ServedModel>, PreparedRequest, MemoryCharge),
        last_event_id: Option<EventId>,
        record: &mut RequestRecord,
        choices: &mut Choices,
    ) -> Result<Answer, ApiError> {
        let mut unsaved = self.create_unsaved_response(&model, &prepared);
        if let Some(unsaved) = unsaved
            .as_ref()
            .filter(|unsaved| unsaved.id.is_background())
        {
            choices.requests[0].set_lease(unsaved.id.create_lease_terms(&self.head.tenant));
        }
        self.start_choices(choices, &model, &prepared).await?;
        let last_event_id = last_event_id
            .or_else(|| self.create_event_id(&model, &prepared))
            .map(Box::new);
        let (id, created_at) = match (&last_event_id, &unsaved) {
            (Some(last_id), _) => (last_id.origin.request_id, last_id.origin.created_at),
            (_, Some(unsaved)) => (record.id, unsaved.created_at),
            _ => (record.id, get_unix_time()),
        };
        let ServedModel {
            config: Config { model, .. },
            tokenizer,
            ..
        } = &*model;
        record.prompt_tokens = prepared.prompt.get_token_count(model.block_tokens);
        record.options_charge =
            (self.handler.body_memory).charge_options(&self.head.tenant, &prepared.options);
        self.set_answer_id(record, id, &prepared);
        if let Some(unsaved) = &mut unsaved {
            record.record_response_id(unsaved.id);
            unsaved.offload_input(&self.handler.body_memory);
            prepared.options = unsaved.options.clone();
        }
        let answer_head = AnswerHead {
            id,
            stored_id: unsaved.as_ref().map(|unsaved| unsaved.id),
            created_at,
            prompt_tokens: record.prompt_tokens,
        };
        let delta_queues = choices
            .requests
            .iter()
            .map(|request| request.deltas.clone());
        let writer = AnswerWriter::new(
            answer_head,
            tokenizer,
            model,
            prepared,
            charge,
            delta_queues,
        );
        Ok(Answer {
            writer,
            unsaved,
            last_event_id,
            retained: None,
        })
    }
}

async fn write_whole_answer(
    choices: &Choices,
    Answer {
        mut writer,
        unsaved,
        ..
    }: Answer,
    record: &mut RequestRecord,
) -> Result<Bytes, ApiError> {
    let mut output = Vec::new();
    for (index, request) in choices.requests.iter().enumerate() {
        let (tokens, Some(Ok(completion))) = request.read_progress(|progress| {
            (
                std::mem::take(&mut progress.tokens),
                progress.outcome.take(),
            )
        }) else {
            unreachable!("request {} is not complete", request.id);
        };
        writer.write_tokens(index, &tokens, Some(completion), &mut output);
    }
    if let Some(unsaved) = unsaved {
        unsaved.save(&writer, None).await?;
    }
    writer.write_end(&mut output);
    record.record_completion(writer.usage).await;
    Ok(writer.finish_output(output))
}

fn refuse_for_store() -> ApiError {
    ApiError {
        message: "the request was refused: the response store is unavailable".into(),
        ..Refusal::Unavailable.into()
    }
}

/// Only an admitted request can fail, so a failure of the store before admission is a refusal.
fn convert_to_refusal(error: ApiError) -> ApiError {
    match error.kind {
        ErrorKind::Failed if error == Failure::StoreFailed.into() => refuse_for_store(),
        // Its message names the cause.
        ErrorKind::Failed => ApiError {
            message: error.message,
            ..refuse_for_store()
        },
        _ => error,
    }
}

/// Returns `None` if the job ends without an estimate.
async fn wait_for_estimate(
    mut estimates: watch::Receiver<Option<PerVersion<Estimate>>>,
    arrived_at: Instant,
) -> Option<PerVersion<Estimate>> {
    sleep_until((arrived_at + ESTIMATE_AFTER).into()).await;
    estimates.wait_for(Option::is_some).await.ok()?.clone()
}
