//! The open-loop load generator of one process.

use std::sync::Arc;
use std::time::{Duration, Instant};

use kvfleet_client::{
    Completion, CompletionClient, CompletionError, CompletionEvent, CompletionRequest,
};
use kvfleet_protocol::FinishReason;
use tokio::task::JoinSet;

use super::verifier::Verifier;
use super::{Corpus, LoadJob};
use crate::{
    DeploymentOptions, Outcome, RequestRecord, RetryPolicy, ScheduledRequest, TenantShare,
    Workload, derive_next_version,
};
use kvfleet_model::ModelConfig;

/// Ended requests are verified together, because each hand-over costs two thread switches.
const VERIFICATION_INTERVAL: Duration = Duration::from_millis(25);

struct EndedRequest {
    arrival: ScheduledRequest,
    record: RequestRecord,
    tokens: Vec<u32>,
    finish_reason: Option<FinishReason>,
}

struct EndedCall {
    result: Result<Completion, CompletionError>,
    ended_at: Duration,
    tokens: Vec<u32>,
    is_retry_forbidden: bool,
}

struct Generator<Sink> {
    client: CompletionClient,
    retry_policy: RetryPolicy,
    corpus: Corpus,
    deployments: DeploymentOptions,
    /// [`DeploymentOptions::list_models`].
    models: Vec<ModelConfig>,
    /// Each tenant entry and its API key.
    tenants: Vec<(TenantShare, Option<String>)>,
    origin: Instant,
    verifier: Verifier,
    handle_record: Sink,
}

/// Sends the arrivals of `job.shard` on their schedule and returns when all have ended.
/// Answers are verified, and `handle_record` is called, on the runtime's blocking threads.
pub async fn generate_load(
    job: &LoadJob,
    handle_record: impl Fn(RequestRecord) + Send + Sync + 'static,
) -> anyhow::Result<()> {
    let workload = Workload::new(&job.workload, &job.config, job.plan.fleet)?;
    let tenants = job.plan.tenants.iter().map(|tenant| {
        let entry = job
            .config
            .security
            .api_keys
            .iter()
            .find(|entry| entry.tenant == tenant.name);
        (tenant.clone(), entry.map(|entry| entry.key.clone()))
    });
    let generator = Arc::new(Generator {
        client: CompletionClient::new(&job.client)?,
        retry_policy: job.plan.retry_policy,
        corpus: Corpus::new(job.config.model.vocab_size),
        deployments: job.workload.deployments.clone(),
        models: job.workload.deployments.list_models(&job.config.model),
        tenants: tenants.collect(),
        origin: job.get_origin()?,
        verifier: Verifier::new(),
        handle_record,
    });
    let (mut requests, mut verifications) = (JoinSet::new(), JoinSet::new());
    let mut verified_at = Instant::now();
    for arrival in workload.filter(|arrival| job.shard.contains_arrival(arrival)) {
        let scheduled_at = generator.origin + arrival.at;
        if scheduled_at > Instant::now() {
            tokio::time::sleep_until(scheduled_at.into()).await;
        }
        requests.spawn(generator.clone().run_request(arrival));
        if verified_at.elapsed() >= VERIFICATION_INTERVAL {
            verified_at = Instant::now();
            let ended = std::iter::from_fn(|| requests.try_join_next());
            generator.spawn_verification(ended.collect::<Result<_, _>>()?, &mut verifications);
            while let Some(result) = verifications.try_join_next() {
                result?;
            }
        }
    }
    while let Some(result) = requests.join_next().await {
        generator.spawn_verification(vec![result?], &mut verifications);
    }
    while let Some(result) = verifications.join_next().await {
        result?;
    }
    Ok(())
}

impl<Sink: Fn(RequestRecord) + Send + Sync + 'static> Generator<Sink> {
    fn get_model(&self, arrival: &ScheduledRequest) -> &ModelConfig {
        &self.models[self.deployments.select_model(arrival)]
    }

    async fn run_request(self: Arc<Self>, arrival: ScheduledRequest) -> EndedRequest {
        let (tenant, api_key) = &self.tenants[usize::from(arrival.tenant_index)];
        let mut request = CompletionRequest {
            model: self.get_model(&arrival).name.clone(),
            prompt: self.corpus.encode_prompt(&arrival.prompt),
            limits: arrival.limits,
            timeout: arrival.timeout,
            priority: tenant.priority,
            service_tier: tenant.service_tier,
            cache_salt: None,
            api_key: api_key.clone(),
            retry_count: None,
        };
        let mut record = RequestRecord::new(&arrival);
        loop {
            let retry_count = record.count_retries();
            request.retry_count = self.retry_policy.get_announced_count(retry_count);
            let call = self.run_call(&request, &mut record).await;
            match &call.result {
                Ok(completion) => {
                    // A resumed attempt's prompt includes output tokens.
                    record.cached_tokens = completion
                        .cached_tokens
                        .unwrap_or(0)
                        .min(record.prompt_tokens);
                    record.record_outcome(call.ended_at, Outcome::Completed);
                }
                Err(error) => {
                    record.message = Some(error.to_string());
                    let is_repeatable = call.tokens.is_empty() && !call.is_retry_forbidden;
                    let delay = self.retry_policy.draw_delay(
                        retry_count,
                        error,
                        is_repeatable,
                        &mut rand::rng(),
                    );
                    if let Some(delay) = delay {
                        record.record_retried_error(call.ended_at, error.into());
                        tokio::time::sleep(delay).await;
                        continue;
                    }
                    record.record_outcome(call.ended_at, error.into());
                }
            }
            return EndedRequest {
                arrival,
                record,
                tokens: call.tokens,
                finish_reason: call.result.ok().map(|completion| completion.finish_reason),
            };
        }
    }

    async fn run_call(&self, request: &CompletionRequest, record: &mut RequestRecord) -> EndedCall {
        // The streamed tokens are what a caller acts on, so they are the ones to verify.
        let mut tokens = Vec::new();
        let (mut refused_at, mut is_retry_forbidden) = (None, false);
        let handle_event = |event: CompletionEvent<'_>| match event {
            CompletionEvent::Tokens(new_tokens) => {
                record.record_tokens(self.origin.elapsed(), new_tokens.len());
                tokens.extend_from_slice(new_tokens);
            }
            CompletionEvent::AttemptStarted { gateway_index } => {
                refused_at = None;
                record.version.take_if(|_| tokens.is_empty());
                record.record_attempt(self.origin.elapsed(), gateway_index)
            }
            CompletionEvent::Sent(sent_at) => record.record_sent(sent_at - self.origin),
            CompletionEvent::Response(head) => {
                refused_at = head.is_refusal().then_some(head.received_at);
                is_retry_forbidden = head.is_retry_forbidden;
                record.record_refusal_time(head.refused_after);
                record.record_response(head.request_id, head.admitted_after, head.is_refusal())
            }
            // The version of the first token must give the whole answer.
            CompletionEvent::Version(version) if tokens.is_empty() => {
                record.version = Some(version.into())
            }
            CompletionEvent::Version(_) => {}
            CompletionEvent::Interrupted { cause } => {
                record.record_interruption();
                record.message = Some(cause.to_owned());
            }
            CompletionEvent::ExtraChunk => record.extra_event_count += 1,
        };
        let result = self.client.complete_prompt(request, handle_event).await;
        EndedCall {
            result,
            ended_at: refused_at.unwrap_or_else(Instant::now) - self.origin,
            tokens,
            is_retry_forbidden,
        }
    }

    fn spawn_verification(self: &Arc<Self>, requests: Vec<EndedRequest>, tasks: &mut JoinSet<()>) {
        if !requests.is_empty() {
            let generator = self.clone();
            let verify = move |request| generator.verify_request(request);
            tasks.spawn_blocking(|| requests.into_iter().for_each(verify));
        }
    }

    /// The workload chooses only the name. The scheduler chooses the version, and with it the block size.
    fn find_answering_model(&self, request: &EndedRequest) -> ModelConfig {
        let drawn = self.get_model(&request.arrival);
        let version = request.record.version.as_deref().map(str::to_owned);
        let versions = || self.models.iter().filter(|model| model.name == drawn.name);
        let model = (versions().find(|model| model.version == version))
            .or_else(|| versions().find(|model| Some(derive_next_version(model)) == version));
        ModelConfig {
            version,
            ..model.unwrap_or(drawn).clone()
        }
    }

    fn verify_request(&self, mut request: EndedRequest) {
        if !request.tokens.is_empty() || request.finish_reason.is_some() {
            let ScheduledRequest { prompt, limits, .. } = &request.arrival;
            let model = self.find_answering_model(&request);
            let expected = self
                .verifier
                .compute_answer(&model, &self.corpus, prompt, *limits);
            (request.record).check_answer(&request.tokens, request.finish_reason, &expected);
        }
        (self.handle_record)(request.record);
    }
}
