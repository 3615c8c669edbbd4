//! One completion request, from its body to the status line of its response.

mod answer;
mod inline_budget;
mod memory;
mod stream;
mod upload;

use std::future::poll_fn;
use std::ops::ControlFlow;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use http_body_util::{Either, Full};
use kvfleet_config::Config;
use kvfleet_model::build_prompt;
use kvfleet_protocol::{Namespace, OutputLimits, Prompt, TenantId};
use tokio::sync::{oneshot, watch};
use tokio::time::sleep_until;

use self::answer::AnswerWriter;
pub(super) use self::inline_budget::{has_inline_budget, is_light_tenant, record_inline_step};
pub(super) use self::memory::{BodyMemory, MemoryCharge};
pub(super) use self::stream::EventStream;
use self::stream::build_stream_response;
pub(super) use self::upload::check_body_size;
use self::upload::{measure_poll_time, read_body};
use super::body::{RequestBody, discard_body};
use super::record::RequestRecord;
use super::response::{ADMITTED_AFTER_HEADER, build_json_response, insert_duration_header};
use super::resumption::insert_resumption_headers;
use super::socket::SocketActivity;
use crate::answer_deltas::DeltaQueue;
use crate::answer_text::AnswerText;
use crate::cpu_pool::{CpuPool, Job};
use crate::driver::{OpenRequest, Submitter};
use crate::error::ApiError;
use crate::metrics::Metrics;
use crate::parsing::{Api, RequestOptions};
use crate::preparation::{Estimate, PreparedRequest, Preparer, Stage};
use crate::requests::{REFUSAL_CUTOFF, Resumption, Submission};
use crate::tokenizer::Tokenizer;

/// A request that waited this long for its HTTP thread shows that the gateway is busy.
const BUSY_WAIT: Duration = Duration::from_millis(2);
/// While its tenant has a backlog in the CPU pool, a longer text is refused without being decoded.
const CONGESTED_TEXT_BYTES: usize = 1 << 10;
/// A request that is still being prepared at this age is submitted on an estimate.
const ESTIMATE_AFTER: Duration = Duration::from_millis(20);
/// Decoding its own body ages a request to at most this, which leaves time for a plan before the cutoff.
const MAX_DECODING_AGE: Duration = Duration::from_millis(15);

/// A tenant beyond its share of an HTTP thread still has steps of this size run there.
const ALWAYS_INLINE_BYTES: usize = 4 << 10;
/// Six digits and a comma, in `prompt_token_ids`.
const JSON_BYTES_PER_ID: usize = 7;
/// The same for text whose every byte is a token, with an id of three digits. Prose takes 1.2.
const JSON_BYTES_PER_TEXT_BYTE: usize = 4;

/// What the headers say about a request.
pub(super) struct RequestHead {
    pub api: Api,
    pub tenant: String,
    pub timeout: Option<Duration>,
    pub resumption: Option<Resumption>,
    /// The tokenizer's count when the headers arrived. 0 for a resumption, whose first request may
    /// have preceded any deletion.
    pub deletion_batch_count: u64,
}

pub(super) type Response = http::Response<Either<Full<Bytes>, EventStream>>;

/// A prepared request, and the charge for the memory that it holds.
type Preparation = Result<(PreparedRequest, MemoryCharge), ApiError>;

/// Serves the completion requests whose headers were accepted.
pub(crate) struct CompletionHandler {
    config: Arc<Config>,
    tokenizer: Arc<Tokenizer>,
    cpu_pool: CpuPool,
    pub(super) body_memory: BodyMemory,
    pub(super) submitter: Submitter,
    metrics: Arc<Metrics>,
}

impl CompletionHandler {
    pub fn new(
        config: Arc<Config>,
        tokenizer: Arc<Tokenizer>,
        cpu_pool: CpuPool,
        submitter: Submitter,
        metrics: Arc<Metrics>,
    ) -> Arc<Self> {
        Arc::new(Self {
            body_memory: BodyMemory::new(&config, submitter.status.body_bytes.clone()),
            config,
            tokenizer,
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
        let tenant = TenantId::from_name(&head.tenant);
        let mut charge = self.body_memory.create_charge(&head.tenant);
        // Judged once, so that a slow upload is not exposed to every moment of congestion.
        let backlog_result = self.check_backlog(tenant);
        let check_text = |byte_count| match byte_count > CONGESTED_TEXT_BYTES {
            true => backlog_result.clone(),
            false => Ok(()),
        };
        let charged_tenant = incoming.share.as_ref().map(|share| share.tenant);
        let (body, decoding_time) = measure_poll_time(
            charged_tenant,
            read_body(
                &mut incoming,
                config,
                &self.tokenizer.decoder,
                &self.body_memory,
                &mut charge,
                check_text,
            ),
        )
        .await;
        record.arrived_at = incoming.arrived_at;
        discard_body(incoming, &config.gateway).await;
        let now = Instant::now();
        let body = body?;

        // Over HTTP/1.1, the socket's wait omits the time for decoding the last frame.
        let age = now - record.arrived_at;
        let wait = socket.get_wait(now).min(age);
        let cutoff_extension = age - wait + compute_cutoff_extension(wait, decoding_time);
        let (id, arrived_at) = (record.id, record.arrived_at + cutoff_extension);
        let (timeout, tenant_name) = (head.timeout, head.tenant.clone());
        let resumption = head.resumption;
        let deltas = LazyLock::<Arc<DeltaQueue>>::default();
        let get_deltas =
            |options: &RequestOptions| options.is_engine_formatted.then(|| deltas.clone());
        let create_writer = |prepared: PreparedRequest, mut charge: MemoryCharge| {
            charge.resize(prepared.prompt_token_ids.as_ref().map_or(0, Vec::len));
            let (tokenizer, deltas) = (self.tokenizer.clone(), get_deltas(&prepared.options));
            AnswerWriter::new(id, tokenizer, &config.model, prepared, charge, deltas)
        };
        let get_timeout = |limits: OutputLimits| {
            let default_timeout = config.requests.get_default_timeout(limits.max_tokens);
            (timeout.unwrap_or(default_timeout)).saturating_sub(cutoff_extension)
        };
        let create_stop_text = |options: &RequestOptions| {
            (options.text.has_stop_condition() && !options.is_engine_formatted)
                .then(|| AnswerText::new(self.tokenizer.clone(), options.text.clone()))
        };
        let submit = |options: &RequestOptions,
                      limits: OutputLimits,
                      prompt: Arc<Prompt>,
                      estimated_tokens: Option<u32>| {
            // An estimate that is too high shrinks a default `max_tokens`, but not the deadline.
            let longest_limits = estimated_tokens.map_or(limits, |_| options.get_limits(1));
            let submission = Submission {
                id,
                arrived_at: self.submitter.clock.to_timestamp(arrived_at),
                prompt,
                limits,
                scope: options.get_scope(&tenant_name),
                priority: options.priority,
                has_stop_condition: options.text.has_stop_condition(),
                is_streaming: options.is_streaming,
                resumption,
                timeout: get_timeout(longest_limits),
            };
            let stop_text = create_stop_text(options);
            self.submitter
                .submit(submission, estimated_tokens, stop_text, get_deltas(options))
        };
        let submit_prepared = |(prepared, charge): (PreparedRequest, _)| {
            let request = submit(
                &prepared.options,
                prepared.limits,
                prepared.prompt.clone(),
                None,
            );
            (request, Some(create_writer(prepared, charge)))
        };
        let mut stage = Stage::Parse(body);
        let is_busy = arrived_at.elapsed() > BUSY_WAIT || self.cpu_pool.has_waiting_jobs();
        while stage.is_short(is_busy) {
            let started_at = Instant::now();
            if stage.get_remaining_bytes() > ALWAYS_INLINE_BYTES
                && !has_inline_budget(started_at, tenant)
                && self.body_memory.has_several_tenants()
            {
                break;
            }
            let progress = self.run_charged_step(&head, stage, &mut charge);
            record_inline_step(started_at, tenant, started_at.elapsed());
            match progress? {
                ControlFlow::Break(prepared) => return Ok(submit_prepared((prepared, charge))),
                ControlFlow::Continue(next_stage) => stage = next_stage,
            }
        }
        self.check_backlog(tenant)?;
        let (result_sender, mut preparation) = oneshot::channel();
        let (estimate_sender, estimates) = watch::channel(stage.get_estimate());
        let job = PreparationJob {
            handler: self.clone(),
            head,
            stage,
            charge,
            estimate_sender,
            result_sender,
        };
        self.cpu_pool.submit(tenant, Box::new(job));
        let mut cutoff = arrived_at + REFUSAL_CUTOFF;
        if self.submitter.status.get_manager_status().has_credit {
            // Credit can admit a request that a stall has made late, once it has an estimate.
            cutoff = cutoff.max(now + ESTIMATE_AFTER);
        }
        let estimate = tokio::select! {
            biased;
            result = &mut preparation => return unwrap_preparation(result).map(submit_prepared),
            Some(estimate) = wait_for_estimate(estimates, arrived_at) => estimate,
            () = sleep_until(cutoff.into()) => return Err(ApiError::refuse_for_cpu()),
        };

        self.metrics.estimated_requests.inc();
        let placeholder = Prompt {
            chain: estimate.chain,
            cache_policy: estimate.cache_policy,
            ..build_prompt(Namespace::default(), &[], self.config.model.block_tokens)
        };
        let request = submit(
            &estimate.options,
            estimate.options.get_limits(estimate.prompt_tokens),
            placeholder.into(),
            Some(estimate.prompt_tokens),
        );
        let writer = tokio::select! {
            result = preparation => {
                let (prepared, charge) = unwrap_preparation(result)?;
                let (timeout, stop_text) = (get_timeout(prepared.limits), create_stop_text(&prepared.options));
                request.provide_prompt(prepared.prompt.clone(), prepared.limits, timeout, stop_text);
                Some(create_writer(prepared, charge))
            }
            // Without its prompt, a request can only be refused or fail.
            () = poll_fn(|context| request.poll_progress(context, |_| ())) => None,
        };
        Ok((request, writer))
    }

    /// Returns the most tokens of a prompt and its answer that both the model and the workers allow.
    pub(super) fn get_context_limit(&self) -> u32 {
        match self
            .submitter
            .status
            .get_manager_status()
            .max_context_tokens
        {
            0 => self.config.model.context_limit,
            max_tokens => self.config.model.context_limit.min(max_tokens),
        }
    }

    pub(super) fn count_deletion_batches(&self) -> u64 {
        self.tokenizer.prompt_builder.count_deletion_batches()
    }

    fn check_backlog(&self, tenant: TenantId) -> Result<(), ApiError> {
        self.cpu_pool
            .check_backlog(tenant)
            .map_err(|backlog| match backlog.is_over_share {
                true => ApiError::refuse_over_share("the gateway's CPU time"),
                false => ApiError::refuse_for_cpu(),
            })
    }

    /// Runs one step, and charges the memory that it adds. Only the parsing step can refuse for
    /// memory, because the request may be admitted on an estimate after it.
    fn run_charged_step(
        &self,
        head: &RequestHead,
        stage: Stage,
        charge: &mut MemoryCharge,
    ) -> Result<ControlFlow<PreparedRequest, Stage>, ApiError> {
        let preparer = self.create_preparer(head);
        let progress = preparer.run_step(stage)?;
        match &progress {
            ControlFlow::Continue(Stage::Render(request)) if request.options.returns_token_ids => {
                let id_bytes = (request.body.get_total_bytes() * JSON_BYTES_PER_TEXT_BYTE)
                    .min(preparer.context_limit as usize * JSON_BYTES_PER_ID);
                let byte_count = charge.get_amount() + id_bytes;
                self.body_memory.grow_charge(charge, byte_count)?;
            }
            ControlFlow::Continue(Stage::Tokenize(_, text)) => {
                charge.resize(charge.get_amount().max(text.get_total_bytes()));
            }
            _ => {}
        }
        Ok(progress)
    }

    fn create_preparer<'a>(&'a self, head: &'a RequestHead) -> Preparer<'a> {
        Preparer {
            api: head.api,
            tenant: &head.tenant,
            config: &self.config,
            context_limit: self.get_context_limit(),
            tokenizer: &self.tokenizer,
            deletion_batch_count: head.deletion_batch_count,
        }
    }

    /// Holds the status line until the first token of a stream, or the outcome otherwise.
    async fn wait_for_response(
        &self,
        request: OpenRequest,
        writer: Option<AnswerWriter>,
        mut record: RequestRecord,
    ) -> Response {
        let (admitted_after, fencing_token, first_token_at, outcome) = poll_fn(|context| {
            request.poll_progress(context, |progress| {
                (
                    progress.admitted_after,
                    progress.fencing_token,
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
        let max_tokens = writer.as_ref().map(|writer| writer.max_tokens);
        let mut response = match (outcome, writer) {
            (Some(Err(error)), _) => record.respond_with_error(&error).map(Either::Left),
            (_, None) => unreachable!("request {} has tokens but no prompt", record.id),
            (Some(Ok(completion)), Some(mut writer)) if !writer.options.is_streaming => {
                let tokens = request.take_tokens();
                let body: Bytes = writer.write_answer(&tokens, completion);
                record.record_completion(completion, writer.usage);
                build_json_response(body).map(Either::Left)
            }
            (_, Some(writer)) => {
                let client_timeout = self.config.gateway.client_timeout;
                build_stream_response(client_timeout, request, writer, record).map(Either::Right)
            }
        };
        if let Some(max_tokens) = max_tokens.filter(|_| response.status().is_success()) {
            insert_resumption_headers(response.headers_mut(), fencing_token, max_tokens);
        }
        if let Some(admitted_after) = admitted_after {
            insert_duration_header(
                response.headers_mut(),
                ADMITTED_AFTER_HEADER,
                admitted_after,
            );
        }
        response
    }
}

/// The rest of a request's preparation, on the CPU pool. Dropping the result's receiver ends it.
struct PreparationJob {
    handler: Arc<CompletionHandler>,
    head: RequestHead,
    stage: Stage,
    charge: MemoryCharge,
    estimate_sender: watch::Sender<Option<Estimate>>,
    result_sender: oneshot::Sender<Preparation>,
}

impl Job for PreparationJob {
    fn get_remaining_bytes(&self) -> usize {
        self.stage.get_remaining_bytes()
    }

    fn is_urgent(&self) -> bool {
        self.stage.is_urgent()
    }

    fn is_long(&self) -> bool {
        self.stage.is_long() && !self.result_sender.is_closed()
    }

    fn run_step(mut self: Box<Self>) -> Option<Box<dyn Job>> {
        if self.result_sender.is_closed() {
            return None;
        }
        let result = match (self.handler).run_charged_step(&self.head, self.stage, &mut self.charge)
        {
            Ok(ControlFlow::Continue(stage)) => {
                self.estimate_sender.send_replace(stage.get_estimate());
                self.stage = stage;
                return Some(self);
            }
            Ok(ControlFlow::Break(prepared)) => Ok((prepared, self.charge)),
            Err(error) => Err(error),
        };
        let _ = self.result_sender.send(result);
        None
    }
}

/// Returns the part of a request's `age` that does not count toward its cutoff. The end of a large
/// body waits in the socket while its start is decoded, even on an idle gateway.
fn compute_cutoff_extension(age: Duration, decoding_time: Duration) -> Duration {
    age.saturating_sub(MAX_DECODING_AGE).min(decoding_time)
}

/// Returns `None` if the job ends without an estimate.
async fn wait_for_estimate(
    mut estimates: watch::Receiver<Option<Estimate>>,
    arrived_at: Instant,
) -> Option<Estimate> {
    sleep_until((arrived_at + ESTIMATE_AFTER).into()).await;
    estimates.wait_for(Option::is_some).await.ok()?.clone()
}

/// The sender is dropped only when the pool stops.
fn unwrap_preparation(result: Result<Preparation, oneshot::error::RecvError>) -> Preparation {
    result.unwrap_or_else(|_| Err(ApiError::refuse_for_cpu()))
}
