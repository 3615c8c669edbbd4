//! One client's attempts: sending, interruption, retries and the outcome.

use std::sync::Arc;
use std::time::Duration;

use kvfleet_bench::Outcome;
use kvfleet_client::{CompletionError, CompletionState};
use kvfleet_gateway::requests::Submission;
use kvfleet_model::extend_prompt;
use kvfleet_protocol::{
    AttachCondition, CacheScope, FinishReason, LeaseTerms, RequestId, StreamPosition, Timestamp,
};
use rand::Rng;

use super::{
    Client, ClientAction, ClientEvent, ClientKey, Clients, GatewayStatus, MAX_TOKENIZING_TIME,
    SLOT_BITS,
};
use crate::PlantedBug;
use crate::event::ClientInput;
use crate::pipeline::EndedRequest;

impl Clients {
    pub(super) fn start_attempt(&mut self, now: Timestamp, slot: usize) {
        let client = &mut self.clients[slot];
        let attempt = client.state.start_attempt(now, |index| {
            self.gateway_statuses[index] == GatewayStatus::Healthy
        });
        if !attempt.is_attaching {
            self.close_stream(slot);
            self.clients[slot].lease = self
                .scenario
                .has_stream_leases
                .then(|| self.streams.open_stream());
        }
        let client = &mut self.clients[slot];
        client.gateway_index = attempt.gateway_index;
        client
            .record
            .record_attempt(now - self.origin, attempt.gateway_index);
        if matches!(
            self.gateway_statuses[attempt.gateway_index],
            GatewayStatus::Closed | GatewayStatus::Unreachable
        ) {
            return self.interrupt_client(now, slot);
        }
        self.serial_number += 1;
        let id = RequestId(self.serial_number << SLOT_BITS | slot as u64);
        (self.request_ids[slot], client.plan, client.pending_prompt) = (Some(id), None, None);
        if let Some(checker) = &mut self.rate_checker
            && client.record.tenant_index == 0
        {
            if attempt.is_attaching {
                checker.record_attachment(id, client.first_id);
            } else {
                client.first_id = id;
                checker.record_submission(id);
            }
        }
        client.state.handle_sent(now);
        client.record.record_sent(now - self.origin);
        let (continued_tokens, replayed_tokens) =
            client.state.get_tokens().split_at(attempt.continued_count);
        client.replayed_count = replayed_tokens.len();
        let is_pinned = attempt.is_attaching || !continued_tokens.is_empty();
        let has_version_bug =
            self.scenario.planted_bug == Some(PlantedBug::ResumeOnOtherVersion) && is_pinned;
        let version = &client.versions[usize::from(has_version_bug) % client.versions.len()];
        let mut prompt = match continued_tokens {
            [] => version.prompt.clone(),
            tokens => Arc::new(extend_prompt(&version.prompt, tokens, version.block_tokens)),
        };
        if self.scenario.planted_bug == Some(PlantedBug::DropCachePolicy) {
            Arc::make_mut(&mut prompt).cache_policy = Default::default();
        }
        if self.scenario.planted_bug == Some(PlantedBug::DropLifetime) {
            Arc::make_mut(&mut prompt).cache_hints.lifetime = None;
        }
        let tenant = &self.plan.tenants[usize::from(client.record.tenant_index)];
        let submission = Box::new(Submission {
            id,
            choice_index: 0,
            choice_count: 1,
            arrived_at: now,
            deployment: version.deployment,
            block_tokens: version.block_tokens,
            other_versions: if is_pinned {
                Vec::new()
            } else {
                client.versions[1..].to_vec()
            },
            prompt,
            limits: attempt.limits,
            scope: CacheScope::new(&tenant.name, None),
            priority: tenant.priority.into(),
            service_tier: tenant.service_tier,

            timeout: attempt.timeout,
            has_stop_condition: false,
            is_streaming: true,
            resumption: None,
            lease: client.lease.clone(),
            expects_background_lease: false,
            retry_count: match client.state.get_resumed_after(now) {
                Some(_) => Some(0),
                None => (self.plan.retry_policy).get_announced_count(client.record.count_retries()),
            },
        });
        let mut send = |delay, input| {
            self.actions.push_back(ClientAction::Send(
                self.first_gateway + attempt.gateway_index,
                delay,
                input,
            ));
        };
        if attempt.is_attaching {
            // The client of a background response cannot name its tokens.
            let position = match client.lease.as_ref().is_some_and(LeaseTerms::is_background) {
                true => StreamPosition::default(),
                false => StreamPosition::from_tokens(replayed_tokens),
            };
            send(
                Duration::ZERO,
                ClientInput::Attach(submission, AttachCondition::HasPrefix(position)),
            );
        } else if self.random.random_bool(self.scenario.estimate_share) {
            let prompt = ClientInput::ProvidePrompt(
                id,
                submission.prompt.clone(),
                submission.limits,
                submission.timeout,
            );
            send(
                Duration::ZERO,
                ClientInput::SubmitEstimate(submission, client.record.prompt_tokens),
            );
            let delay = MAX_TOKENIZING_TIME.mul_f64(self.random.random::<f64>().powi(3));
            match is_pinned || client.versions.len() == 1 {
                true => send(delay, prompt),
                false => client.pending_prompt = Some((delay, attempt.limits, attempt.timeout)),
            }
        } else {
            send(Duration::ZERO, ClientInput::Submit(submission));
        }
    }

    pub(super) fn interrupt_client(&mut self, now: Timestamp, slot: usize) {
        self.close_connection(slot);
        let client = &mut self.clients[slot];
        client.record.record_interruption();
        let retry = ClientEvent::Retry(ClientKey {
            slot,
            serial_number: client.serial_number,
        });
        let pacer_index = slot % self.resume_pacers.len();
        let cause = "the gateway is down or silent";
        match self.resume_pacers[pacer_index].schedule_retry(now, &mut client.state, cause) {
            Ok(at) => self.actions.push_back(ClientAction::Schedule(at, retry)),
            Err(error) => self.handle_error(now, slot, error, false),
        }
    }

    pub(super) fn close_connection(&mut self, slot: usize) {
        let client = &mut self.clients[slot];
        if let Some(id) = self.request_ids[slot].take() {
            self.abandoned_requests.insert(id);
            let gateway = self.first_gateway + client.gateway_index;
            if let Some(terms) = &client.lease
                && self.streams.detach_request(terms.stream, gateway, id)
            {
                return;
            }
            self.actions.push_back(ClientAction::Send(
                gateway,
                Duration::ZERO,
                ClientInput::Cancel(id),
            ));
        }
    }

    /// Cancels the requests that have outlived the client's connections.
    pub(super) fn close_stream(&mut self, slot: usize) {
        let Some(terms) = self.clients[slot].lease.take() else {
            return;
        };
        for (gateway, id) in self.streams.close_stream(terms.stream) {
            self.actions.push_back(ClientAction::Send(
                gateway,
                Duration::ZERO,
                ClientInput::Cancel(id),
            ));
        }
    }

    /// Retries the request, or ends it with `error`.
    pub(super) fn handle_error(
        &mut self,
        now: Timestamp,
        slot: usize,
        error: CompletionError,
        is_retry_forbidden: bool,
    ) {
        let client = &mut self.clients[slot];
        if client.is_scored && !matches!(error, CompletionError::Refused { .. }) {
            tracing::debug!(time = ?now - self.origin, request_id = ?self.request_ids[slot], %error);
            client.record.message = Some(error.to_string());
        }
        let is_repeatable =
            client.is_scored && client.state.get_tokens().is_empty() && !is_retry_forbidden;
        let (retry_count, outcome) = (client.record.count_retries(), Outcome::from(&error));
        let Some(delay) = self.plan.retry_policy.draw_delay(
            retry_count,
            &error,
            is_repeatable,
            &mut self.retry_random,
        ) else {
            return self.finish_client(now, slot, outcome, None);
        };
        client
            .record
            .record_retried_error(now - self.origin, outcome);
        client.state = CompletionState::new(
            now + delay,
            client.limits,
            Duration::from_secs_f64(client.record.timeout),
            client.gateway_index + 1,
            self.gateway_statuses.len(),
        );
        // A new serial number cancels the timer of the previous deadline.
        self.serial_number += 1;
        (client.serial_number, self.request_ids[slot]) = (self.serial_number, None);
        let retry = ClientEvent::Retry(ClientKey {
            slot,
            serial_number: self.serial_number,
        });
        self.actions
            .push_back(ClientAction::Schedule(now + delay, retry));
    }

    pub(super) fn finish_client(
        &mut self,
        now: Timestamp,
        slot: usize,
        outcome: Outcome,
        finish_reason: Option<FinishReason>,
    ) {
        self.close_stream(slot);
        let Client {
            mut record,
            mut versions,
            session_id,
            limits,
            is_scored,
            ..
        } = self.clients.remove(slot);
        self.request_ids[slot] = None;
        let request = is_scored.then(|| {
            let version = versions.swap_remove(0);
            record.is_served_from_ssd = version
                .prompt
                .chain
                .last()
                .is_some_and(|key| self.ssd_hits.remove(key));
            EndedRequest {
                record,
                version,
                session_id,
                limits,
                outcome,
                ended_at: now - self.origin,
                finish_reason,
            }
        });
        self.checker.add_end(slot, request);
    }
}
