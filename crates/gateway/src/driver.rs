//! Runs the request state machine on the control network, and connects it to the HTTP tasks.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use kvfleet_config::{Config, Reloader, TenantConfig};
use kvfleet_protocol::{
    AttachCondition, Clock, DeletionRequest, DeploymentId, FinishReason, LeaseMessage, LeaseTerms,
    Message, NetworkCommand, NetworkEvent, NodeId, OutputLimits, Prompt, RequestId, StreamKey,
    TenantId, Timestamp,
};
use kvfleet_transport::Endpoint;
use parking_lot::{Mutex, MutexGuard};
use slab::Slab;
use tokio::sync::{mpsc, oneshot, watch};

use crate::answer::{AnswerText, Completion, DeltaQueue};
use crate::credentials::warn_of_unknown_tenants;
use crate::error::ApiError;
use crate::mailbox::MailboxAddress;
use crate::models::{ModelCatalog, ModelDiscovery, Tokenizers};
use crate::monitoring::{AttemptSpans, GatewayStatus, REPORT_INTERVAL, Reporter, SpanParent};
use crate::requests::{
    CachedPrefix, DeletedScopes, DeletionOutcome, Failure, LeaseTask, Output, RateStatus,
    RequestEvent, RequestManager, Submission,
};

/// The most inputs of one kind that are handled before the other kinds get a turn.
const BATCH_SIZE: usize = 256;
/// The scans of the token cache in one `pool.max_idle_age`.
const TOKEN_CACHE_SCAN_COUNT: u32 = 100;

pub(crate) type Outcome = Result<Completion, ApiError>;

/// What the state machine has said about one request since its HTTP task last looked. Tokens
/// accumulate while a client does not read, which costs at most 4 bytes for each of `max_tokens`.
#[derive(Default)]
pub(crate) struct Progress {
    pub admitted_after: Option<Duration>,
    /// The deployment that answers, once the request is admitted.
    pub deployment: DeploymentId,
    /// See [`RequestManager::get_fencing_token`].
    pub fencing_token: Option<u64>,
    /// The fencing token of the last claim of a background response.
    pub claimed_token: u32,
    /// The tenant's limits at the admission or the refusal.
    pub rate_statuses: Option<Box<[RateStatus]>>,
    pub first_token_at: Option<Timestamp>,
    /// Present from the first token or the completion on.
    pub cached_tokens: Option<u32>,
    /// All that `tokens` has had.
    pub token_count: u32,
    pub tokens: Vec<u32>,
    pub outcome: Option<Outcome>,
    /// The outcome is [`Failure::NeverStarted`].
    pub has_never_started: bool,
    is_streaming: bool,
    is_finished: bool,
    waker: Option<Waker>,
    /// Admission wakes `waker` too.
    is_admission_awaited: bool,
    /// Set by the HTTP task, and taken by the driver before its next update.
    address: Option<MailboxAddress>,
}

pub(crate) type SharedProgress = Arc<Mutex<Progress>>;

/// Where the driver puts the events of one request.
enum Destination {
    Progress(SharedProgress),
    Mailbox(MailboxAddress),
}

/// What the driver keeps for one request.
struct RequestContext {
    destination: Destination,
    stop_filter: Option<Box<StopFilter>>,
    deltas: Option<Arc<DeltaQueue>>,
}

/// Ends an answer at the client's stop condition. It runs in the driver, so that the work ends
/// even while the client is not reading, and it does not wait for the playout buffer.
struct StopFilter {
    text: AnswerText,
    /// The tokens that `text` has taken. It takes none after the stop.
    checked_count: usize,
    delivered_count: usize,
}

impl StopFilter {
    fn new(text: AnswerText) -> Box<Self> {
        Box::new(Self {
            text,
            checked_count: 0,
            delivered_count: 0,
        })
    }
}

/// How the state machine opens a request.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum SubmitMode {
    Prompt,
    /// No work starts before [`OpenRequest::start_request`].
    Held,
    /// The prompt is a placeholder for `token_count` tokens until [`OpenRequest::start_request`].
    Estimate {
        token_count: u32,
        cached_prefix: Option<CachedPrefix>,
    },
    /// It continues the answer of its lease.
    Attach(AttachCondition),
}

#[allow(
    clippy::large_enum_variant,
    reason = "the large variant is the usual one"
)]
enum Command {
    Submit(Submission, SubmitMode, RequestContext),
    SetLease(RequestId, LeaseTerms),
    FinishClaim(RequestId, Result<u32, Failure>),
    DeclineOffer(NodeId, StreamKey),
    RevokeStream(StreamKey, Duration),
    StartRequest(
        RequestId,
        Option<Arc<Prompt>>,
        OutputLimits,
        Duration,
        Option<Box<StopFilter>>,
        Option<Arc<DeltaQueue>>,
    ),
    /// It precedes `Submit`.
    Trace(RequestId, SpanParent),
    Cancel(RequestId),
    SetTenants(BTreeMap<String, TenantConfig>),
    Delete(TenantId, DeletionRequest, oneshot::Sender<DeletionOutcome>),
}

/// Submits requests to a [`Driver`].
pub(crate) struct Submitter {
    /// Unbounded, but `gateway.max_connections` limits the requests in progress.
    commands: mpsc::UnboundedSender<Command>,
    pub clock: Clock,
    pub status: Arc<GatewayStatus>,
    pub catalog: watch::Receiver<Arc<ModelCatalog>>,
    pub tokenizers: Arc<Tokenizers>,
}

impl Submitter {
    /// Makes the rate limits follow each reloaded configuration.
    pub fn add_reload_hook(&self, reloader: &Reloader) -> anyhow::Result<()> {
        // A strong sender would keep the driver from ending.
        let commands = self.commands.downgrade();
        reloader.add_hook(move |config| {
            warn_of_unknown_tenants(config);
            let command = Command::SetTenants(config.tenants.clone());
            let commands = commands.upgrade();
            Ok(Box::new(move || {
                _ = commands.map(|commands| commands.send(command).is_ok())
            }))
        })
    }

    pub async fn request_deletion(
        &self,
        tenant: TenantId,
        request: DeletionRequest,
    ) -> DeletionOutcome {
        let (sender, receiver) = oneshot::channel();
        _ = self.commands.send(Command::Delete(tenant, request, sender));
        receiver
            .await
            .unwrap_or_else(|_| DeletionOutcome::Unavailable("the gateway is stopping".to_owned()))
    }

    /// Call it before [`Self::submit`].
    pub fn trace_request(&self, id: RequestId, parent: SpanParent) {
        _ = self.commands.send(Command::Trace(id, parent));
    }

    pub fn finish_claim(&self, id: RequestId, result: Result<u32, Failure>) {
        _ = self.commands.send(Command::FinishClaim(id, result));
    }

    pub fn decline_offer(&self, worker: NodeId, stream: StreamKey) {
        _ = self.commands.send(Command::DeclineOffer(worker, stream));
    }

    pub fn revoke_stream(&self, stream: StreamKey, duration: Duration) {
        _ = self.commands.send(Command::RevokeStream(stream, duration));
    }

    /// `stop_text` is needed if the gateway applies a stop condition, and `deltas` if the engine
    /// formats the answer.
    pub fn submit(
        &self,
        submission: Submission,
        mode: SubmitMode,
        stop_text: Option<AnswerText>,
        deltas: Option<Arc<DeltaQueue>>,
    ) -> OpenRequest {
        let progress = Arc::new(Mutex::new(Progress {
            is_streaming: submission.is_streaming,
            ..Progress::default()
        }));
        let request = OpenRequest {
            id: submission.id,
            deltas: deltas.clone(),
            commands: self.commands.clone(),
            progress,
        };
        request.send(Command::Submit(
            submission,
            mode,
            RequestContext {
                destination: Destination::Progress(request.progress.clone()),
                deltas,
                stop_filter: stop_text.map(StopFilter::new),
            },
        ));
        request
    }
}

/// A submitted request. Dropping it before its outcome cancels the work.
pub(crate) struct OpenRequest {
    pub id: RequestId,
    pub deltas: Option<Arc<DeltaQueue>>,
    commands: mpsc::UnboundedSender<Command>,
    pub progress: SharedProgress,
}

impl OpenRequest {
    fn send(&self, command: Command) {
        // The driver outlives every connection.
        let _ = self.commands.send(command);
    }

    /// `stop_text` and `deltas` replace those of the estimate, which lacks the end of the prompt and may
    /// be another version's.
    /// An estimate needs a `prompt`, and a held request has one.
    pub fn start_request(
        &mut self,
        prompt: Option<Arc<Prompt>>,
        limits: OutputLimits,
        timeout: Duration,
        stop_text: Option<AnswerText>,
        deltas: Option<Arc<DeltaQueue>>,
    ) {
        self.deltas.clone_from(&deltas);
        let stop_filter = stop_text.map(StopFilter::new);
        self.send(Command::StartRequest(
            self.id,
            prompt,
            limits,
            timeout,
            stop_filter,
            deltas,
        ));
    }

    pub fn set_lease(&self, terms: LeaseTerms) {
        self.send(Command::SetLease(self.id, terms));
    }

    /// Sends later tokens and the outcome to `address`. Its reader passes what it does not write
    /// itself to [`Self::append_update`].
    pub fn redirect_updates(&self, address: MailboxAddress) {
        self.progress.lock().address = Some(address);
    }

    pub fn append_update(&self, tokens: &[u32], outcome: Option<Outcome>) {
        append_update(self.progress.lock(), tokens, outcome);
    }

    pub fn read_progress<T>(&self, read: impl FnOnce(&mut Progress) -> T) -> T {
        read(&mut self.progress.lock())
    }

    /// Fails if the request is refused.
    pub async fn wait_for_admission(&self) -> Result<(), ApiError> {
        poll_fn(|context| {
            let mut progress = self.progress.lock();
            match (progress.admitted_after, &progress.outcome) {
                (Some(_), _) => Poll::Ready(Ok(())),
                (None, Some(Err(refusal))) => Poll::Ready(Err(refusal.clone())),
                (None, _) => {
                    progress.is_admission_awaited = true;
                    progress.waker = Some(context.waker().clone());
                    Poll::Pending
                }
            }
        })
        .await
    }

    /// Once there is an outcome, or a token for a stream, returns the result of `read`.
    pub fn poll_progress<T>(
        &self,
        context: &mut Context<'_>,
        read: impl FnOnce(&mut Progress) -> T,
    ) -> Poll<T> {
        let mut progress = self.progress.lock();
        if progress.is_readable() {
            return Poll::Ready(read(&mut progress));
        }
        progress.waker = Some(context.waker().clone());
        Poll::Pending
    }
}

impl Drop for OpenRequest {
    fn drop(&mut self) {
        if !self.progress.lock().is_finished {
            self.send(Command::Cancel(self.id));
        }
    }
}

impl Progress {
    fn is_readable(&self) -> bool {
        self.outcome.is_some() || (self.is_streaming && !self.tokens.is_empty())
    }
}

fn append_update(mut progress: MutexGuard<'_, Progress>, tokens: &[u32], outcome: Option<Outcome>) {
    progress.tokens.extend_from_slice(tokens);
    progress.token_count += tokens.len() as u32;
    progress.is_finished = outcome.is_some();
    progress.outcome = outcome;
    let waker = progress.is_readable().then(|| progress.waker.take());
    drop(progress);
    if let Some(waker) = waker.flatten() {
        waker.wake();
    }
}

impl RequestContext {
    /// Returns whether the work must end, because `event` met a stop condition or lacks its deltas.
    fn deliver_event(
        &mut self,
        now: Timestamp,
        id: RequestId,
        event: RequestEvent<'_>,
        received_tokens: &[u32],
        cached_tokens: Option<u32>,
    ) -> bool {
        let (tokens, outcome) = match event {
            RequestEvent::Admitted { after, deployment } => {
                if let Destination::Progress(progress) = &self.destination {
                    let progress = &mut *progress.lock();
                    (progress.admitted_after, progress.deployment) = (Some(after), deployment);
                    if let Some(waker) = progress.waker.take_if(|_| progress.is_admission_awaited) {
                        waker.wake();
                    }
                }
                return false;
            }
            RequestEvent::Tokens(tokens) => (tokens, None),
            RequestEvent::Completed {
                tokens,
                finish_reason,
                cached_tokens,
                lifetime,
                ..
            } => {
                let completion = Completion {
                    finish_reason,
                    cached_tokens,
                    lifetime,
                    is_stopped_by_client: false,
                };
                (tokens, Some(Ok(completion)))
            }
            RequestEvent::Refused {
                refusal,
                retry_after,
            } => (
                &[][..],
                Some(Err(ApiError::refuse_with_delay(refusal, retry_after))),
            ),
            RequestEvent::Failed(failure) => {
                if let Destination::Progress(progress) = &self.destination {
                    progress.lock().has_never_started = failure == Failure::NeverStarted;
                }
                (&[][..], Some(Err(failure.into())))
            }
        };
        if (self.deltas.as_ref()).is_some_and(|deltas| !deltas.record_tokens(tokens.len())) {
            if outcome.is_some() {
                let failure = Some(Err(Failure::EngineFailed.into()));
                self.destination.deliver_update(now, id, &[], failure);
            }
            return outcome.is_none();
        }
        if let Some(filter) = &mut self.stop_filter {
            filter.checked_count +=
                (filter.text).append_tokens(&received_tokens[filter.checked_count..]);
            if filter.text.get_stop_reason().is_some() {
                if outcome.is_none() {
                    return true;
                }
                // A failure after the stop does not concern the answer.
                let completion = Completion {
                    finish_reason: FinishReason::Stop,
                    cached_tokens: cached_tokens.unwrap_or(0),
                    lifetime: outcome.and_then(|outcome| outcome.ok()?.lifetime),
                    is_stopped_by_client: true,
                };
                let last_tokens = &received_tokens[filter.delivered_count..filter.checked_count];
                self.destination
                    .deliver_update(now, id, last_tokens, Some(Ok(completion)));
                return false;
            }
            filter.delivered_count += tokens.len();
            filter.text.take_text(false, |_| ());
        }
        self.destination.deliver_update(now, id, tokens, outcome);
        false
    }
}

impl Destination {
    fn deliver_update(
        &mut self,
        now: Timestamp,
        id: RequestId,
        tokens: &[u32],
        outcome: Option<Outcome>,
    ) {
        let mut progress = match self {
            Self::Mailbox(address) => return address.send_update(id, tokens, outcome),
            Self::Progress(progress) => progress.lock(),
        };
        if let Some(address) = progress.address.take() {
            drop(progress);
            address.send_update(id, tokens, outcome);
            *self = Self::Mailbox(address);
            return;
        }
        if !tokens.is_empty() {
            progress.first_token_at.get_or_insert(now);
        }
        append_update(progress, tokens, outcome);
    }
}

/// Removes idle token ids from the caches, until `tokenizers` is dropped.
async fn expire_token_cache(tokenizers: Weak<Tokenizers>, max_idle_age: Duration) {
    let scan_interval = (max_idle_age / TOKEN_CACHE_SCAN_COUNT).max(Duration::from_millis(1));
    loop {
        tokio::time::sleep(scan_interval).await;
        let Some(tokenizers) = tokenizers.upgrade() else {
            return;
        };
        tokio::task::spawn_blocking(move || tokenizers.expire_segments(TOKEN_CACHE_SCAN_COUNT));
    }
}

pub(crate) struct Driver {
    manager: RequestManager<RequestContext>,
    endpoint: Endpoint,
    commands: mpsc::UnboundedReceiver<Command>,
    clock: Clock,
    status: Arc<GatewayStatus>,
    reporter: Reporter,
    spans: AttemptSpans,
    deletions: Slab<oneshot::Sender<DeletionOutcome>>,
    lease_tasks: Option<mpsc::UnboundedSender<LeaseTask>>,
    models: ModelDiscovery,
}

impl Driver {
    pub fn new(
        config: &Config,
        endpoint: Endpoint,
        status: Arc<GatewayStatus>,
        reporter: Reporter,
        models: ModelDiscovery,
    ) -> (Self, Submitter) {
        let (catalog, tokenizers) = (models.watch_catalog(), models.tokenizers.clone());
        tokio::spawn(expire_token_cache(
            Arc::downgrade(&tokenizers),
            config.pool.max_idle_age,
        ));
        let (sender, commands) = mpsc::unbounded_channel();
        let clock = Clock::start();
        warn_of_unknown_tenants(config);
        let manager = RequestManager::new(config, rand::random());
        (
            Self {
                manager,
                endpoint,
                commands,
                clock,
                status: status.clone(),
                reporter,
                spans: AttemptSpans::default(),
                deletions: Slab::new(),
                lease_tasks: None,
                models,
            },
            Submitter {
                commands: sender,
                clock,
                status,
                catalog,
                tokenizers,
            },
        )
    }

    pub fn subscribe_lease_tasks(&mut self) -> mpsc::UnboundedReceiver<LeaseTask> {
        let (sender, receiver) = mpsc::unbounded_channel();
        self.lease_tasks = Some(sender);
        receiver
    }

    /// Returns once the [`Submitter`] and every [`OpenRequest`] are dropped.
    pub async fn run(mut self) {
        let mut timer = std::pin::pin!(tokio::time::sleep_until(Instant::now().into()));
        let mut timer_at = None;
        let mut report_timer = tokio::time::interval(REPORT_INTERVAL);
        report_timer.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let mut commands = Vec::with_capacity(BATCH_SIZE);
        loop {
            self.manager
                .set_scheduler_count(self.endpoint.count_schedulers());
            tokio::select! {
                count = self.commands.recv_many(&mut commands, BATCH_SIZE) => if count == 0 {
                    break;
                },
                event = self.endpoint.receive() => {
                    self.handle_network_event(self.clock.now(), event);
                }
                () = &mut timer, if timer_at.is_some() => timer_at = None,
                Some((id, result)) = self.models.wait_for_load() => {
                    self.models.finish_load(self.clock.now(), id, result, &mut self.endpoint);
                }
                _ = report_timer.tick() => {
                    self.reporter.end_interval(self.clock.now(), &mut self.endpoint);
                    self.models.handle_tick(self.clock.now(), &mut self.endpoint);
                }
            }
            for command in commands.drain(..) {
                self.handle_command(command);
            }
            // Messages that have already arrived go first: a peer that answered is not late.
            let now = self.clock.now();
            for _ in 0..BATCH_SIZE {
                let Some(event) = self.endpoint.try_receive() else {
                    break;
                };
                self.handle_network_event(now, event);
            }
            if self
                .manager
                .poll_timeout()
                .is_some_and(|timeout_at| timeout_at <= now)
            {
                self.manager.handle_timeout(now);
            }
            self.dispatch_outputs(now);
            self.models
                .set_deployment_states(self.manager.get_deployments());
            let mut status = self.manager.get_status(now);
            status.is_ready &= self.models.update_startup(status.is_ready);
            *self.status.manager.lock() = status;
            self.status
                .deployments
                .lock()
                .clone_from(self.manager.get_deployments());
            // An early wake-up is harmless, so the timer is only reset to an earlier time.
            if let Some(timeout_at) = self.manager.poll_timeout()
                && timer_at.is_none_or(|timer_at| timeout_at < timer_at)
            {
                timer_at = Some(timeout_at);
                timer
                    .as_mut()
                    .reset(self.clock.to_instant(timeout_at).into());
            }
        }
        self.reporter
            .end_interval(self.clock.now(), &mut self.endpoint);
        self.endpoint.close().await;
    }

    fn handle_network_event(&mut self, now: Timestamp, mut event: NetworkEvent) {
        if let NetworkEvent::Received(_, Message::AnswerDeltas(message)) = event {
            let context = self.manager.find_context(message.attempt);
            if let Some(queue) = context.and_then(|context| context.deltas.as_ref()) {
                queue.insert_deltas(message.first_index, message.deltas);
            }
            return;
        }
        if let NetworkEvent::Received(_, Message::Lease(message)) = &mut event
            && let LeaseMessage::Attached(attempt, Some(attachment)) = &mut **message
            && let Some(queue) = self.find_deltas(attempt.request)
        {
            queue.insert_deltas(0, std::mem::take(&mut attachment.lease.deltas));
        }
        if let NetworkEvent::Received(peer, message) = &event {
            self.spans.observe_received(*peer, message);
        }
        self.reporter.observe_event(now, &event, &mut self.endpoint);
        self.models.observe_event(now, &event, &mut self.endpoint);
        self.manager.handle_network_event(now, event);
    }

    fn find_deltas(&mut self, id: RequestId) -> Option<&DeltaQueue> {
        self.manager.find_context_mut(id)?.deltas.as_deref()
    }

    /// The state machine knows no deltas, so a lease gets them here.
    fn execute_command(&mut self, mut command: NetworkCommand) {
        if let NetworkCommand::Send(_, Message::Lease(message)) = &mut command
            && let LeaseMessage::Open(attempt, lease) = &mut **message
            && let Some(queue) = self.find_deltas(attempt.request)
        {
            lease.deltas = queue.copy_deltas(lease.tokens.len());
        }
        if let NetworkCommand::Send(peer, message) = &command
            && let Some(notice) = self.spans.observe_sent(*peer, message)
        {
            self.endpoint.execute(NetworkCommand::Send(*peer, notice));
        }
        self.endpoint.execute(command);
    }

    fn handle_command(&mut self, command: Command) {
        let now = self.clock.now();
        if let Command::Submit(submission, _, context) = &command
            && let Destination::Progress(progress) = &context.destination
        {
            progress.lock().fencing_token = self.manager.get_fencing_token(submission);
        }
        match command {
            Command::Submit(submission, SubmitMode::Prompt, context) => {
                self.manager.submit(now, submission, context)
            }
            Command::Submit(
                submission,
                SubmitMode::Estimate {
                    token_count,
                    cached_prefix,
                },
                context,
            ) => {
                self.manager
                    .submit_follow_up(now, submission, token_count, cached_prefix, context);
            }
            Command::StartRequest(id, prompt, limits, timeout, stop_filter, deltas) => {
                if let Some(context) = self.manager.find_context_mut(id) {
                    (context.stop_filter, context.deltas) = (stop_filter, deltas);
                }
                match prompt {
                    Some(prompt) => self
                        .manager
                        .provide_prompt(now, id, prompt, limits, timeout),
                    None => self.manager.release_hold(now, id, limits, timeout),
                }
            }
            Command::Submit(submission, SubmitMode::Held, context) => {
                self.manager.submit_held(now, submission, context)
            }
            Command::Submit(submission, SubmitMode::Attach(condition), context) => self
                .manager
                .attach_stream(now, submission, condition, context),
            Command::SetLease(id, terms) => self.manager.set_lease(id, terms),
            Command::FinishClaim(id, result) => {
                if let (
                    &Ok(token),
                    Some(RequestContext {
                        destination: Destination::Progress(progress),
                        ..
                    }),
                ) = (&result, self.manager.find_context_mut(id))
                {
                    progress.lock().claimed_token = token;
                }
                self.manager.finish_claim(now, id, result);
            }
            Command::DeclineOffer(worker, stream) => {
                self.manager.decline_offer(now, worker, stream)
            }
            Command::RevokeStream(stream, duration) => {
                self.manager.revoke_stream(now, stream, duration)
            }
            Command::SetTenants(tenants) => self.manager.set_tenants(&tenants),
            Command::Trace(id, parent) => self.spans.start_request(id, parent),
            Command::Cancel(id) => {
                self.spans.end_request(id);
                self.manager.cancel(now, id);
            }
            Command::Delete(tenant, request, sender) => {
                let id = self.deletions.insert(sender) as u64;
                self.manager.request_deletion(now, id, tenant, request);
            }
        }
    }

    fn dispatch_outputs(&mut self, now: Timestamp) {
        while let Some((id, outcome)) = self.manager.poll_deletion_outcome() {
            _ = self.deletions.remove(id as usize).send(outcome);
        }
        while let Some((task, sender)) = self
            .manager
            .poll_lease_task()
            .zip(self.lease_tasks.as_ref())
        {
            _ = sender.send(task);
        }
        let deleted = self.manager.take_deleted_scopes();
        if deleted != DeletedScopes::default() {
            let tokenizers = self.models.tokenizers.clone();
            tokio::task::spawn_blocking(move || tokenizers.forget_scopes(&deleted));
        }
        while let Some(output) = self.manager.poll_output() {
            match output {
                Output::Network(command) => self.execute_command(command),
                Output::Request {
                    id,
                    context,
                    event,
                    received_tokens,
                    cached_tokens,
                    rate_statuses,
                } => {
                    if (rate_statuses.is_some() || cached_tokens.is_some())
                        && let Destination::Progress(progress) = &context.destination
                    {
                        let progress = &mut *progress.lock();
                        progress.rate_statuses = rate_statuses.or(progress.rate_statuses.take());
                        if !received_tokens.is_empty()
                            || matches!(event, RequestEvent::Completed { .. })
                        {
                            progress.cached_tokens = cached_tokens.or(progress.cached_tokens);
                        }
                    }
                    let is_terminal = event.is_terminal();
                    if is_terminal {
                        self.spans.end_request(id);
                    }
                    if context.deliver_event(now, id, event, received_tokens, cached_tokens) {
                        self.manager.complete_early(now, id);
                    } else if is_terminal
                        && let Some(filter) = &context.stop_filter
                        && filter.text.get_stop_reason().is_some()
                    {
                        let token_count = filter.checked_count as u32;
                        self.manager.refund_discarded_tokens(now, token_count);
                    }
                }
            }
        }
    }
}
