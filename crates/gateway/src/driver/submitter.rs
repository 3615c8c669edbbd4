//! The handles through which HTTP tasks send commands to the driver.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use kvfleet_config::{Reloader, TenantConfig};
use kvfleet_protocol::{
    AttachCondition, Clock, DeletionRequest, LeaseQuery, LeaseTerms, NodeId, OutputLimits, Prompt,
    RequestId, StreamFence, StreamKey, StreamPosition, TenantId,
};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};

use super::delivery::{Destination, RequestContext, StopFilter};
use super::mailbox::MailboxAddress;
use super::mailbox::Outcome;
use super::progress::{Progress, SharedProgress, append_update};
use crate::answer::{AnswerText, DeltaQueue};
use crate::credentials::warn_of_unknown_tenants;
use crate::error::ApiError;
use crate::models::{ModelCatalog, Tokenizers};
use crate::monitoring::{GatewayStatus, SpanParent};
use crate::requests::{
    CachedPrefix, DeletionOutcome, Failure, ProbeResult, Replacement, Submission,
};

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
    /// It continues the answer of its lease, which has about this much time left.
    Attach(AttachCondition, Duration),
    /// The same for a lease that a probe has found: its worker, its fencing token and the client's position.
    AttachAt(NodeId, u32, StreamPosition, Duration),
    /// Like `Held`, for an answer whose lease is lost.
    Replacement(Replacement),
}

#[allow(
    clippy::large_enum_variant,
    reason = "the large variant is the usual one"
)]
pub(super) enum Command {
    Submit(Submission, SubmitMode, RequestContext),
    SetLease(RequestId, LeaseTerms),
    FinishClaim(RequestId, Result<u32, Failure>),
    DeclineOffer(NodeId, StreamKey),
    RevokeStream(StreamKey, Duration),
    BroadcastFence(StreamFence),
    ProbeLease(LeaseQuery, oneshot::Sender<ProbeResult>),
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

/// Submits requests to a [`super::Driver`].
pub(crate) struct Submitter {
    /// Unbounded, but `gateway.max_connections` limits the requests in progress.
    pub(super) commands: mpsc::UnboundedSender<Command>,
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

    pub fn broadcast_fence(&self, fence: StreamFence) {
        _ = self.commands.send(Command::BroadcastFence(fence));
    }

    /// `query.request` must be random.
    pub async fn probe_lease(&self, query: LeaseQuery) -> ProbeResult {
        let (sender, receiver) = oneshot::channel();
        _ = self.commands.send(Command::ProbeLease(query, sender));
        receiver.await.unwrap_or_default()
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
