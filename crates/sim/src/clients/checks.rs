//! Compares the nodes' plans and events with what their clients asked for.

use kvfleet_bench::ViolationKind;
use kvfleet_gateway::requests::{GrantedLifetime, RequestEvent};
use kvfleet_protocol::{BlockKey, DeploymentId, RequestId, Reservation, Timestamp};

use super::{Client, Clients, get_slot};
use crate::PlantedBug;

impl Clients {
    #[inline]
    pub fn check_rate_limits(
        &mut self,
        now: Timestamp,
        id: RequestId,
        event: &RequestEvent,
        output_tokens: usize,
    ) {
        if let Some(checker) = &mut self.rate_checker
            && self.request_ids[get_slot(id)] == Some(id)
        {
            let prompt_tokens = self.clients[get_slot(id)].record.prompt_tokens;
            let token_counts = [prompt_tokens.into(), output_tokens as u64];
            checker.record_event(now - self.origin, id, event, token_counts);
        }
    }

    pub fn check_start(&mut self, id: RequestId, deployment: DeploymentId) {
        // The workers abort such an attempt, so no answer would show the gateway's defect.
        if self.request_ids[get_slot(id)] == Some(id)
            && self.clients[get_slot(id)].reserved_deployment != deployment
        {
            self.violations
                .add_violation(ViolationKind::WrongToken, || {
                    format!(
                        "request {id} started on workers of another deployment than {deployment}"
                    )
                });
        }
        let stream = match self.request_ids[get_slot(id)] == Some(id) {
            true => self.clients[get_slot(id)]
                .lease
                .as_ref()
                .map(|terms| terms.stream),
            false => self.streams.find_detached_stream(id),
        };
        if stream.is_some_and(|stream| self.streams.is_superseded(stream, id)) {
            let describe = || {
                format!("request {id} started an attempt after another had attached to its answer")
            };
            self.violations
                .add_violation(ViolationKind::DuplicateOutcome, describe);
        }
    }

    /// `tokens` are the last of the completed request `id`.
    pub(super) fn check_hints(
        &mut self,
        now: Timestamp,
        id: RequestId,
        tokens: &[u32],
        cached_tokens: u32,
        mut lifetime: Option<GrantedLifetime>,
    ) {
        let Client {
            versions,
            opened_at,
            ..
        } = &self.clients[get_slot(id)];
        let version = &versions[0];
        let (times, hints) = (*opened_at..now, version.prompt.cache_hints);
        if self.scenario.planted_bug == Some(PlantedBug::DropLifetime) {
            lifetime = hints.lifetime.map(|lifetime| GrantedLifetime {
                tokens: lifetime.block_count * version.block_tokens,
                seconds: lifetime.duration.as_secs() as u32,
            });
        }
        let promised_tokens = self.cache_hints.count_promised_tokens(&times, version);
        if (self.scenario.requires_granted_hits && cached_tokens < promised_tokens)
            || !(self.cache_hints).record_grant(&times, version, lifetime.unwrap_or_default())
            || lifetime.is_some() != hints.lifetime.is_some()
            || (hints.is_prewarm && !tokens.is_empty())
        {
            self.violations.add_violation(ViolationKind::Leak, || {
                format!(
                    "request {id} with {hints:?} hit {cached_tokens} of {promised_tokens} promised tokens, \
                     was granted {lifetime:?} and ended with {tokens:?}"
                )
            });
        }
    }

    pub fn record_plan(&mut self, reservation: &Reservation) {
        let id = reservation.attempt.request;
        if self.request_ids[get_slot(id)] == Some(id) {
            let Client {
                record,
                plan,
                reserved_deployment,
                versions,
                ..
            } = &mut self.clients[get_slot(id)];
            for version in versions
                .iter()
                .filter(|version| version.deployment == reservation.deployment)
            {
                (self.cache_policies).record_attempt(
                    version.prompt.cache_policy,
                    &reservation.prompt.chain,
                    version.block_tokens,
                );
            }
            // A later plan is a migration, which admission did not promise.
            let call = record.get_last_call();
            if !call.is_admitted() || record.predicted_first_token_at.is_none() {
                let predicted_seconds = reservation.plan.predicted_first_token_after.as_secs_f64();
                record.predicted_first_token_at = Some(call.get_start() + predicted_seconds);
            }
            *plan = Some(reservation.plan.clone());
            *reserved_deployment = reservation.deployment;
        }
    }

    /// `request_ids` had prefill work since the last call. The audit concerns only refusals, so
    /// completed requests are dropped, and memory does not grow with them.
    pub fn record_prefills(&mut self, request_ids: Vec<RequestId>) {
        self.prefilled_requests.extend(request_ids);
        for id in self.completed_requests.drain(..) {
            self.prefilled_requests.remove(&id);
        }
    }

    pub fn record_ssd_hit(&mut self, last_key: BlockKey) {
        self.ssd_hits.insert(last_key);
    }
}
