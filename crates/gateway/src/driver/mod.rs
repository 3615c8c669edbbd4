//! Runs the request state machine on the control network, and connects it to the HTTP tasks.

mod delivery;
pub(crate) mod mailbox;
mod progress;
mod submitter;

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use kvfleet_config::Config;
use kvfleet_protocol::{
    Clock, Lease, LeaseMessage, Message, NetworkCommand, NetworkEvent, RequestId, Timestamp,
};
use kvfleet_transport::Endpoint;
use slab::Slab;
use tokio::sync::{mpsc, oneshot};

use self::delivery::{Destination, RequestContext};
pub(crate) use self::progress::SharedProgress;
use self::submitter::Command;
pub(crate) use self::submitter::{OpenRequest, SubmitMode, Submitter};
use crate::answer::DeltaQueue;
use crate::credentials::warn_of_unknown_tenants;
use crate::models::{ModelDiscovery, Tokenizers};
use crate::monitoring::{AttemptSpans, GatewayStatus, REPORT_INTERVAL, Reporter};
use crate::requests::{
    DeletedScopes, DeletionOutcome, LeaseTask, Output, ProbeResult, RequestEvent, RequestManager,
};
use crate::storage::StoreDirectory;

/// The most inputs of one kind that are handled before the other kinds get a turn.
const BATCH_SIZE: usize = 256;
/// The scans of the token cache in one `pool.max_idle_age`.
const TOKEN_CACHE_SCAN_COUNT: u32 = 100;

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
    probes: BTreeMap<RequestId, oneshot::Sender<ProbeResult>>,
    models: ModelDiscovery,
    pub store_directory: Option<Arc<StoreDirectory>>,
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
                probes: BTreeMap::new(),
                models,
                store_directory: None,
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
                    self.manager.relay_traffic_rules(self.models.get_rules());
                }
                _ = report_timer.tick() => {
                    self.end_report_interval();
                    self.models.handle_tick(self.clock.now(), &mut self.endpoint);
                    self.manager.relay_traffic_rules(self.models.get_rules());
                    self.report_store_use();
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
        self.end_report_interval();
        self.endpoint.close().await;
    }

    fn end_report_interval(&mut self) {
        let unreachable_count = self.manager.get_unreachable_count();
        (self.reporter.refused_counts).clone_from(self.manager.get_refused_counts());
        (self.reporter).end_interval(self.clock.now(), unreachable_count, &mut self.endpoint);
    }

    /// A scheduler that gets any rule takes it that it has the label bindings, so this one is never sent alone.
    fn report_store_use(&mut self) {
        if self.models.get_rules().iter_bound_labels().next().is_some()
            && let Some(rules) =
                (self.store_directory.as_ref()).and_then(|store| store.create_rules())
        {
            self.manager.relay_traffic_rules(&rules);
        }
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
            && !attachment.lease.deltas.is_empty()
            && let Some(queue) = self.find_deltas(attempt.request)
        {
            queue.insert_deltas(0, std::mem::take(&mut attachment.lease.deltas));
        }
        if let NetworkEvent::Received(peer, message) = &event {
            self.spans.observe_received(*peer, message);
            if let Some(directory) = &self.store_directory {
                directory.observe_message(message);
            }
        }
        self.reporter.observe_event(now, &event, &mut self.endpoint);
        self.models.observe_event(now, &event, &mut self.endpoint);
        self.manager.handle_network_event(now, event);
    }

    fn find_deltas(&mut self, id: RequestId) -> Option<&DeltaQueue> {
        self.manager.find_context_mut(id)?.deltas.as_deref()
    }

    /// The state machine knows no deltas, so a lease gets them here.
    fn execute_command(&mut self, command: NetworkCommand) {
        if let NetworkCommand::Send(worker, Message::Lease(message)) = &command
            && let LeaseMessage::Open(attempt, lease) = &**message
            && let Some(queue) = self.find_deltas(attempt.request)
        {
            let lease = Lease {
                deltas: queue.copy_deltas_once(attempt.number, lease.tokens.len()),
                ..lease.clone()
            };
            for message in lease.split_into_messages(*attempt) {
                self.endpoint
                    .execute(NetworkCommand::Send(*worker, message));
            }
            return;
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
        if let Command::Submit(submission, _, context) = &command {
            let get_epoch_token = || self.manager.get_epoch_token(submission);
            if let Destination::Progress(progress) = &context.destination {
                progress.lock().epoch_token = get_epoch_token();
            }
            if let Some(resumption) = submission.resumption
                && get_epoch_token().is_some()
            {
                (self.models.tokenizers).record_verified_resumption(submission.scope, resumption);
            }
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
            Command::Submit(submission, SubmitMode::Attach(condition, timeout), context) => self
                .manager
                .attach_stream(now, submission, condition, timeout, context),
            Command::Submit(
                submission,
                SubmitMode::AttachAt(worker, token, position, timeout),
                context,
            ) => (self.manager).attach_probed_stream(
                now,
                submission,
                (worker, token),
                position,
                timeout,
                context,
            ),
            Command::Submit(submission, SubmitMode::Replacement(replacement), context) => {
                (self.manager).submit_replacement(now, submission, replacement, context)
            }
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
            Command::BroadcastFence(fence) => self.manager.broadcast_fence(now, fence),
            Command::ProbeLease(query, sender) => {
                self.probes.insert(query.request, sender);
                self.manager.probe_lease(now, query);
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
        while let Some((id, result)) = self.manager.poll_probe_result() {
            _ = self.probes.remove(&id).map(|sender| sender.send(result));
        }
        let deleted = self.manager.take_deleted_scopes();
        if deleted != DeletedScopes::default() {
            let tokenizers = self.models.tokenizers.clone();
            tokio::task::spawn_blocking(move || tokenizers.forget_scopes(&deleted));
        }
        while let Some(output) = self.manager.poll_output() {
            match output {
                Output::Network(command) => self.execute_command(command),
                Output::CacheUsage {
                    context,
                    cached_tokens,
                } => {
                    if let Destination::Progress(progress) = &context.destination {
                        progress.lock().prefill_cached_tokens = Some(cached_tokens);
                    }
                }
                Output::Request {
                    id,
                    context,
                    event,
                    received_tokens,
                    cached_tokens,
                    lifetime,
                    rate_statuses,
                    failure_time,
                    is_credited,
                } => {
                    if (rate_statuses.is_some() || cached_tokens.is_some())
                        && let Destination::Progress(progress) = &context.destination
                    {
                        let progress = &mut *progress.lock();
                        progress.rate_statuses = rate_statuses.or(progress.rate_statuses.take());
                        if let RequestEvent::Admitted { .. } = event {
                            progress.planned_cached_tokens = cached_tokens;
                            progress.failure_time = Some(failure_time);
                            progress.is_credited = is_credited;
                        } else if !received_tokens.is_empty()
                            || matches!(event, RequestEvent::Completed { .. })
                        {
                            progress.cached_tokens = cached_tokens.or(progress.cached_tokens);
                            progress.lifetime = lifetime.or(progress.lifetime);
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
                        && let Some(token_count) = filter.count_tokens_until_stop()
                    {
                        self.manager.refund_discarded_tokens(now, token_count);
                    }
                }
            }
        }
    }
}
