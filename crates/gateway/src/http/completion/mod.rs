//! One completion request, from its body to the status line of its response.

mod answer;
mod stream;
mod upload;

use std::future::poll_fn;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use http_body_util::{Either, Full};
use kvfleet_config::Config;
use kvfleet_model::build_prompt;
use kvfleet_protocol::{Namespace, Prompt, RequestId, TenantId};
use tokio::sync::{oneshot, watch};
use tokio::time::sleep_until;

use self::answer::AnswerWriter;
pub(super) use self::stream::EventStream;
use self::stream::build_stream_response;
use self::upload::{MemoryCharge, read_body};
use super::body::{RequestBody, discard_body};
use super::record::RequestRecord;
use super::response::{build_json_response, insert_duration_header};
use super::socket::SocketActivity;
use crate::cpu_pool::CpuPool;
use crate::driver::{OpenRequest, Submitter};
use crate::error::ApiError;
use crate::metrics::Metrics;
use crate::parsing::{Api, RequestOptions};
use crate::preparation::{Estimate, PreparedRequest, Preparer, Stage};
use crate::requests::{ADMISSION_TIMEOUT, Submission};
use crate::tokenizer::Tokenizer;

const BASE_TIMEOUT: Duration = Duration::from_secs(10);
const TIMEOUT_PER_TOKEN: Duration = Duration::from_millis(50);
/// A request that waited this long for its HTTP thread shows that the gateway is busy.
const BUSY_WAIT: Duration = Duration::from_millis(2);
/// While the CPU pool is congested, a longer text is refused without being decoded.
const CONGESTED_TEXT_BYTES: usize = 1 << 10;
/// A request that is still being prepared at this age is submitted on an estimate.
const ESTIMATE_AFTER: Duration = Duration::from_millis(20);

/// What the headers say about a request.
pub(super) struct RequestHead {
    pub api: Api,
    pub tenant: String,
    pub timeout: Option<Duration>,
}

pub(super) type Response = http::Response<Either<Full<Bytes>, EventStream>>;

/// A prepared request, and the charge for the memory that it holds.
type Preparation = Result<(PreparedRequest, MemoryCharge), ApiError>;

/// Serves the completion requests whose headers were accepted.
pub(crate) struct CompletionHandler {
    config: Arc<Config>,
    tokenizer: Arc<Tokenizer>,
    cpu_pool: CpuPool,
    submitter: Submitter,
    metrics: Arc<Metrics>,
}

impl CompletionHandler {
    pub fn new(
        config: Arc<Config>,
        tokenizer: Tokenizer,
        cpu_pool: CpuPool,
        submitter: Submitter,
        metrics: Arc<Metrics>,
    ) -> Arc<Self> {
        Arc::new(Self {
            config,
            tokenizer: Arc::new(tokenizer),
            cpu_pool,
            submitter,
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
        // Boxed, so that an open stream does not keep the memory of this stage.
        match Box::pin(self.submit_request(head, incoming, socket, &mut record)).await {
            Ok((request, writer)) => self.wait_for_response(request, writer, record).await,
            Err(error) => record.respond_with_error(&error).map(Either::Left),
        }
    }

    async fn submit_request(
        self: &Arc<Self>,
        head: RequestHead,
        mut incoming: RequestBody,
        socket: &SocketActivity,
        record: &mut RequestRecord,
    ) -> Result<(OpenRequest, Option<AnswerWriter>), ApiError> {
        let config = &self.config;
        let mut charge = MemoryCharge::new(self.metrics.body_bytes.clone());
        // Judged once, so that a slow upload is not exposed to every moment of congestion.
        let is_pool_congested = self.cpu_pool.is_congested();
        let check_text = |byte_count| match is_pool_congested && byte_count > CONGESTED_TEXT_BYTES {
            true => Err(ApiError::refuse_for_cpu()),
            false => Ok(()),
        };
        let body = read_body(&mut incoming, config, &mut charge, check_text).await;
        discard_body(incoming, config.gateway.client_timeout).await;
        let now = Instant::now();
        record.arrived_at = now - socket.get_wait(now);
        let body = body?;

        let (id, arrived_at) = (record.id, record.arrived_at);
        let (api, timeout, tenant) = (head.api, head.timeout, TenantId::from_name(&head.tenant));
        let submit = |options: RequestOptions, prompt: Arc<Prompt>, estimated_tokens| {
            let limits = options.limits;
            let submission = Submission {
                id,
                arrived_at: self.submitter.clock.to_timestamp(arrived_at),
                prompt,
                limits,
                tenant,
                priority: options.priority,
                timeout: timeout.unwrap_or(BASE_TIMEOUT + TIMEOUT_PER_TOKEN * limits.max_tokens),
            };
            self.submitter
                .submit(submission, estimated_tokens, options.is_streaming)
        };
        let submit_prepared = |(prepared, charge): (PreparedRequest, _)| {
            let request = submit(prepared.options, prepared.prompt.clone(), None);
            (request, Some(self.create_writer(id, api, prepared, charge)))
        };
        let mut stage = Stage::Parse(body);
        let is_busy = arrived_at.elapsed() > BUSY_WAIT || self.cpu_pool.has_waiting_jobs();
        while stage.is_short(is_busy) {
            let progress = self.create_preparer(&head, &|_| Ok(())).run_stage(stage)?;
            match progress {
                ControlFlow::Break(prepared) => return Ok(submit_prepared((prepared, charge))),
                ControlFlow::Continue(next_stage) => stage = next_stage,
            }
        }
        let (mut preparation, estimates) = self.start_preparation(head, stage, charge, arrived_at);
        let estimate = tokio::select! {
            biased;
            result = &mut preparation => return unwrap_preparation(result).map(submit_prepared),
            Some(estimate) = wait_for_estimate(estimates, arrived_at) => estimate,
            () = sleep_until((arrived_at + ADMISSION_TIMEOUT).into()) => return Err(ApiError::refuse_for_cpu()),
        };

        self.metrics.estimated_requests.inc();
        let placeholder = build_prompt(Namespace::default(), &[], self.config.model.block_tokens);
        let request = submit(
            estimate.options,
            placeholder.into(),
            Some(estimate.prompt_tokens),
        );
        let writer = tokio::select! {
            result = preparation => {
                let (prepared, charge) = unwrap_preparation(result)?;
                request.provide_prompt(prepared.prompt.clone(), prepared.options.limits);
                Some(self.create_writer(id, api, prepared, charge))
            }
            // Without its prompt, a request can only be refused or fail.
            () = poll_fn(|context| request.poll_progress(context, |_| ())) => None,
        };
        Ok((request, writer))
    }

    fn create_preparer<'a>(
        &'a self,
        head: &'a RequestHead,
        report_estimate: &'a dyn Fn(Estimate) -> Result<(), ApiError>,
    ) -> Preparer<'a> {
        Preparer {
            api: head.api,
            tenant: &head.tenant,
            model: &self.config.model,
            tokenizer: &self.tokenizer,
            report_estimate,
        }
    }

    /// Runs `stage` and the rest on the CPU pool. Dropping the first receiver stops the work.
    fn start_preparation(
        self: &Arc<Self>,
        head: RequestHead,
        stage: Stage,
        charge: MemoryCharge,
        arrived_at: Instant,
    ) -> (
        oneshot::Receiver<Preparation>,
        watch::Receiver<Option<Estimate>>,
    ) {
        let (result_sender, result) = oneshot::channel();
        let (estimate_sender, estimates) = watch::channel(None);
        let service = self.clone();
        self.cpu_pool.submit(arrived_at, move || {
            let report_estimate = |estimate| {
                estimate_sender.send_replace(Some(estimate));
                if result_sender.is_closed() {
                    Err(ApiError::refuse_for_cpu())
                } else {
                    Ok(())
                }
            };
            let prepared = service
                .create_preparer(&head, &report_estimate)
                .run_to_end(stage);
            let _ = result_sender.send(prepared.map(|prepared| (prepared, charge)));
        });
        (result, estimates)
    }

    fn create_writer(
        &self,
        id: RequestId,
        api: Api,
        prepared: PreparedRequest,
        mut charge: MemoryCharge,
    ) -> AnswerWriter {
        charge.resize(prepared.prompt_token_ids.as_ref().map_or(0, Vec::len));
        AnswerWriter::new(id, api, &self.config.model, prepared, charge)
    }

    /// Holds the status line until the first token of a stream, or the outcome otherwise.
    async fn wait_for_response(
        &self,
        request: OpenRequest,
        writer: Option<AnswerWriter>,
        mut record: RequestRecord,
    ) -> Response {
        let (admitted_after, first_token_at, outcome) = poll_fn(|context| {
            request.poll_progress(context, |progress| {
                (
                    progress.admitted_after,
                    progress.first_token_at,
                    progress.outcome.clone(),
                )
            })
        })
        .await;
        record.admitted_after = admitted_after;
        if let Some(first_token_at) = first_token_at {
            let latency = self.submitter.clock.to_instant(first_token_at) - record.arrived_at;
            self.metrics
                .first_token_seconds
                .observe(latency.as_secs_f64());
        }
        let mut response = match (outcome, writer) {
            (Some(Err(error)), _) => record.respond_with_error(&error).map(Either::Left),
            (_, None) => unreachable!("request {} has tokens but no prompt", record.id),
            (Some(Ok(completion)), Some(mut writer)) if !writer.options.is_streaming => {
                let tokens = request.take_tokens();
                let body: Bytes = writer.write_answer(&self.tokenizer.decoder, &tokens, completion);
                record.record_completion(completion, writer.usage);
                build_json_response(body).map(Either::Left)
            }
            (_, Some(writer)) => {
                let (tokenizer, client_timeout) =
                    (self.tokenizer.clone(), self.config.gateway.client_timeout);
                build_stream_response(tokenizer, client_timeout, request, writer, record)
                    .map(Either::Right)
            }
        };
        if let Some(admitted_after) = admitted_after {
            insert_duration_header(
                response.headers_mut(),
                "x-admitted-after-ms",
                admitted_after,
            );
        }
        response
    }
}

/// Returns `None` if the job ends without an estimate.
async fn wait_for_estimate(
    mut estimates: watch::Receiver<Option<Estimate>>,
    arrived_at: Instant,
) -> Option<Estimate> {
    sleep_until((arrived_at + ESTIMATE_AFTER).into()).await;
    *estimates.wait_for(Option::is_some).await.ok()?
}

/// The sender is dropped when the pool sheds the job.
fn unwrap_preparation(result: Result<Preparation, oneshot::error::RecvError>) -> Preparation {
    result.unwrap_or_else(|_| Err(ApiError::refuse_for_cpu()))
}
