//! The prefill requests of a worker, from their reservation to their release.

use std::time::Duration;

use kvfleet_protocol::{
    AbortReason, AttemptId, AttemptUpdate, BlockRange, FlexLoad, Message, PrefillProgress,
    QueuedPrefill, RejectionReason, Timestamp, TokenBatch,
};
use slotmap::{SecondaryMap, SlotMap};

use super::attempt::{Attempt, Phase};
use super::context::Context;
use super::gateways::{AttemptEnd, GatewayId, Gateways};
use super::prefill_order::{Demand, PrefillOrder};
use super::prefill_request::PrefillRequest;
use crate::blocks::{AcquisitionId, RecomputeTime};
use crate::engine::{ComputeCost, Engine, PrefillId, PrefillInput, PrefillWork};
use crate::priority::Priority;
use crate::range_set::RangeSet;

pub(super) struct PrefillRequests {
    block_tokens: u32,
    /// A checked request that waits this long for its first chunk, and is overdue, is aborted, so
    /// that its gateway asks for a new plan.
    starvation_timeout: Duration,
    /// As learned.
    pub cost: ComputeCost,
    requests: SlotMap<PrefillId, PrefillRequest>,
    owners: SecondaryMap<AcquisitionId, PrefillId>,
    /// The unfinished requests.
    order: PrefillOrder,
}

impl PrefillRequests {
    pub fn new(block_tokens: u32, starvation_timeout: Duration, cost: ComputeCost) -> Self {
        Self {
            block_tokens,
            starvation_timeout,
            cost,
            requests: SlotMap::default(),
            owners: SecondaryMap::new(),
            order: PrefillOrder::default(),
        }
    }

    pub fn find_owner(&self, acquisition: AcquisitionId) -> Option<PrefillId> {
        self.owners.get(acquisition).copied()
    }

    pub fn get_attempt_id(&self, id: PrefillId) -> Option<AttemptId> {
        Some(self.requests.get(id)?.attempt.get_id())
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn list_requests(&self) -> Vec<PrefillId> {
        self.requests.keys().collect()
    }

    pub fn iter_attempts_mut(&mut self) -> impl Iterator<Item = (PrefillId, &mut Attempt)> {
        (self.requests.iter_mut()).map(|(id, request)| (id, &mut request.attempt))
    }

    fn estimate_remaining_time(&self, now: Timestamp, request: &PrefillRequest) -> Duration {
        let work = request.estimate_remaining_work(now, &self.cost, self.block_tokens);
        self.cost.get_prefill_time(work)
    }

    fn estimate_block_time(&self, request: &PrefillRequest, blocks: &RangeSet) -> Duration {
        let work = request.measure_work(&request.pending.intersect(blocks), 0, self.block_tokens);
        self.cost.get_prefill_time(work)
    }

    fn get_demand(&self, now: Timestamp, request: &PrefillRequest) -> Demand {
        Demand {
            duration: self.estimate_remaining_time(now, request),
            late_at: request.attempt.late_at,
        }
    }

    pub fn reserve_request<E: Engine>(
        &mut self,
        context: &mut Context<E>,
        gateway: GatewayId,
        attempt: Attempt,
    ) -> Result<PrefillId, RejectionReason> {
        let (now, blocks) = (context.now, &mut *context.blocks);
        (blocks.get_paths_mut()).add_sources(now, &attempt.get_assignment().remote_sources);
        let options = attempt.create_acquisition_options(now);
        let priority = options.priority;
        let (acquisition, shortfall) = blocks.open_acquisition(now, options);
        let new_block_count = shortfall.unexpected.count_blocks();
        let request = PrefillRequest::new(attempt, gateway, acquisition, priority, shortfall);
        let is_late = request.attempt.is_rejectable() && {
            let shared: Vec<_> = (blocks.list_providers(acquisition))
                .filter_map(|(other, blocks)| {
                    let id = self.find_owner(other)?;
                    Some((id, self.estimate_block_time(&self.requests[id], &blocks)))
                })
                .collect();
            let get_demand = |id| self.get_demand(now, &self.requests[id]);
            !(self.order).can_admit(
                now,
                priority,
                self.get_demand(now, &request),
                &shared,
                get_demand,
            )
        };
        // Without admission checks the queue is unbounded, and reserving for it would empty the
        // cache. Such a request evicts as its blocks arrive.
        let rejection = if is_late {
            RejectionReason::WouldBeLate
        } else if request.attempt.is_admission_checked()
            && !blocks.reserve_dram(now, acquisition, new_block_count)
        {
            RejectionReason::OutOfMemory
        } else {
            blocks.record_dram_hits(acquisition);
            let id = self.requests.insert(request);
            self.owners.insert(acquisition, id);
            self.order.insert(priority, id);
            return Ok(id);
        };
        blocks.release_acquisition(now, acquisition);
        Err(rejection)
    }

    pub fn start_request<E: Engine>(&mut self, context: &mut Context<E>, id: PrefillId) {
        let request = &mut self.requests[id];
        if request.attempt.phase == Phase::Reserved {
            request.attempt.phase = Phase::Started;
            context.blocks.start_acquisition(request.acquisition, false);
        }
    }

    /// Passes the state of the request's blocks to the engine, or ends the request.
    pub fn update_request<E: Engine>(
        &mut self,
        context: &mut Context<E>,
        gateways: &mut Gateways,
        id: PrefillId,
    ) {
        let request = &mut self.requests[id];
        let acquisition = request.acquisition;
        if request.is_finished {
            return;
        }
        if request.gateway.is_none() {
            let finished =
                request.find_finished_blocks(context.blocks.get_status(acquisition).missing);
            if !context.blocks.trim_acquisition(acquisition, &finished) {
                return self.remove_request(context, gateways, id);
            }
        }
        let status = context.blocks.get_status(acquisition);
        let mut pending = status.to_compute.clone();
        pending.remove_all(&request.computed);
        let was_submitted = std::mem::replace(&mut request.is_submitted, true);
        let known_count = if was_submitted {
            request.pending.count_blocks()
        } else {
            0
        };
        let has_new_blocks = pending.count_blocks() > known_count;
        request.pending = pending;
        request.has_all_inputs = status.missing == status.to_compute;
        if has_new_blocks || !was_submitted {
            request.queued_at = context.now;
        }
        if !was_submitted
            && request.attempt.is_last_segment()
            && request.gateway.is_some()
            && !request.is_runnable()
        {
            // A request computes at least one token.
            request.pending_tail_tokens = 1;
        }
        if status.missing.is_empty() && !request.is_runnable() && request.running.is_none() {
            return self.finish_request(context, gateways, id);
        }
        request.target_priority = status.priority;
        if has_new_blocks || request.priority != request.target_priority {
            self.reorder_request(context, id, has_new_blocks);
        }

        let (request, blocks) = (&self.requests[id], &*context.blocks);
        let status = blocks.get_status(acquisition);
        let input = PrefillInput {
            reservation: &request.attempt.reservation,
            priority: request.priority,
            missing: status.missing,
            assigned: status.to_compute,
            tail_tokens: request.pending_tail_tokens,
            is_detached: request.gateway.is_none(),
            link_bytes_per_second: blocks.get_rates().egress,
        };
        let read_blocks = |range| blocks.read_blocks(acquisition, range);
        (context.engine).submit_prefill(context.now, id, input, read_blocks);
        if has_new_blocks || !was_submitted {
            self.abort_late_requests(context, gateways);
        }
    }

    /// Moves the request towards its target priority. Admission has not seen the compute of a
    /// resumed request or of a failed fetch, so with admission checks neither that nor an inherited
    /// priority takes the request past accepted work that it would make late.
    fn reorder_request<E: Engine>(
        &mut self,
        context: &Context<E>,
        id: PrefillId,
        has_new_blocks: bool,
    ) {
        let (now, request) = (context.now, &self.requests[id]);
        let mut priority = request.target_priority;
        self.order.remove(id);
        if request.attempt.is_admission_checked() && (has_new_blocks || priority < request.priority)
        {
            let blocks = &*context.blocks;
            let delay = if !has_new_blocks
                && blocks.get_status(request.acquisition).is_priority_inherited
            {
                let mut awaited = RangeSet::default();
                for (_, shared) in blocks.list_overlapping(request.acquisition) {
                    awaited.insert_all(&shared);
                }
                self.estimate_block_time(request, &awaited)
            } else {
                self.estimate_remaining_time(now, request)
            };
            let limit = (!has_new_blocks).then_some(request.priority);
            let get_demand = |id| self.get_demand(now, &self.requests[id]);
            priority =
                (self.order).find_earliest_safe_priority(now, priority, limit, delay, get_demand);
        }
        self.requests[id].priority = priority;
        self.order.insert(priority, id);
    }

    /// Aborts the requests that would get the next chunk, but cannot finish within their limit.
    fn abort_late_requests<E: Engine>(
        &mut self,
        context: &mut Context<E>,
        gateways: &mut Gateways,
    ) {
        loop {
            let first = (self.order.iter().map(|entry| entry.1))
                .find(|&id| self.requests[id].is_runnable());
            let Some(id) = first.filter(|&id| {
                let request = &self.requests[id];
                request.gateway.is_some()
                    && context.now + self.estimate_remaining_time(context.now, request)
                        > request.attempt.first_token_limit_at
            }) else {
                return;
            };
            self.end_request(
                context,
                gateways,
                id,
                AttemptEnd::Aborted(AbortReason::TooLate),
            );
        }
    }

    /// The blocks stay pinned for the handoff until the gateway releases the attempt.
    fn finish_request<E: Engine>(
        &mut self,
        context: &mut Context<E>,
        gateways: &mut Gateways,
        id: PrefillId,
    ) {
        self.report_final_progress(context.now, gateways, id);
        let request = &mut self.requests[id];
        (request.is_finished, request.attempt.phase) = (true, Phase::PastFirstToken);
        self.order.remove(id);
        context.engine.cancel_prefill(id);
        let home_ranges = &request.attempt.get_assignment().home_ranges;
        (context.blocks).apply_retention(context.now, request.acquisition, home_ranges);
        let attempt = request.attempt.get_id();
        gateways.record_update(AttemptUpdate::PrefillFinished { attempt });
        if let Some(gateway) = request.gateway {
            let computed_tokens = request.computed_tokens.min(request.attempt.prompt_tokens);
            let message = Message::PrefillFinished {
                attempt,
                computed_tokens,
            };
            gateways.send_message(context.now, gateway, message);
        }
    }

    pub fn handle_chunk_start(
        &mut self,
        gateways: &mut Gateways,
        id: PrefillId,
        blocks: BlockRange,
        started_at: Timestamp,
    ) {
        if let Some(request) = self.requests.get_mut(id) {
            request.running = Some((blocks, started_at));
            if !std::mem::replace(&mut request.has_started_chunk, true) {
                gateways.record_prefill_start(request.attempt.get_id());
            }
        }
    }

    pub fn handle_chunk_end<E: Engine>(
        &mut self,
        context: &mut Context<E>,
        gateways: &mut Gateways,
        id: PrefillId,
        blocks: BlockRange,
        tail_tokens: u32,
    ) {
        if let Some(request) = self.requests.get_mut(id) {
            request.running = None;
            request.computed_tokens += blocks.len() as u32 * self.block_tokens + tail_tokens;
            request.pending_tail_tokens = request.pending_tail_tokens.saturating_sub(tail_tokens);
            request.pending.remove(blocks.clone());
            request.computed.insert(blocks);
            if request.gateway.is_none() || !request.is_runnable() {
                self.update_request(context, gateways, id);
            }
        }
        self.abort_late_requests(context, gateways);
    }

    pub fn store_blocks<E: Engine>(
        &self,
        context: &mut Context<E>,
        id: PrefillId,
        first_index: u32,
        blocks: &[E::Payload],
    ) {
        if let Some(request) = self.requests.get(id) {
            (context.blocks).store_computed_blocks(
                context.now,
                request.acquisition,
                first_index,
                blocks,
            );
        }
    }

    /// Ends the attempt. A started request continues while other workers wait for its blocks,
    /// unless this worker cannot go on with it.
    pub fn end_request<E: Engine>(
        &mut self,
        context: &mut Context<E>,
        gateways: &mut Gateways,
        id: PrefillId,
        end: AttemptEnd,
    ) {
        let Some(request) = self.requests.get_mut(id) else {
            return;
        };
        let Some(gateway) = request.gateway.take() else {
            return self.remove_request(context, gateways, id);
        };
        gateways.unregister_attempt(context.now, request.attempt.get_id(), 0, end);
        let may_continue = request.attempt.phase == Phase::Started
            && !matches!(end, AttemptEnd::Aborted(reason) if reason.stops_prefill());
        if !may_continue {
            return self.remove_request(context, gateways, id);
        }
        request.former_gateway = (!request.pending.is_empty()).then_some(gateway);
        (request.attempt.phase, request.pending_tail_tokens) = (Phase::PastFirstToken, 0);
        self.update_request(context, gateways, id);
    }

    /// The request must compute nothing more.
    fn report_final_progress(&mut self, now: Timestamp, gateways: &mut Gateways, id: PrefillId) {
        if let Some(gateway) =
            (self.requests.get_mut(id)).and_then(|request| request.former_gateway.take())
        {
            let batch = TokenBatch {
                prefills: vec![self.describe_progress(&self.requests[id], true)],
                ..TokenBatch::default()
            };
            gateways.send_message(now, gateway, Message::Tokens(batch));
        }
    }

    fn remove_request<E: Engine>(
        &mut self,
        context: &mut Context<E>,
        gateways: &mut Gateways,
        id: PrefillId,
    ) {
        self.report_final_progress(context.now, gateways, id);
        if let Some(request) = self.requests.remove(id) {
            self.owners.remove(request.acquisition);
            if !request.is_finished {
                self.order.remove(id);
                context.engine.cancel_prefill(id);
            }
            (context.blocks).release_acquisition(context.now, request.acquisition);
        }
    }

    /// Ends expired and starved requests, and moves deferred ones forward where that makes none late.
    pub fn run_tick<E: Engine>(&mut self, context: &mut Context<E>, gateways: &mut Gateways) {
        let now = context.now;
        let (mut ended, mut deferred) = (Vec::new(), Vec::new());
        for (id, request) in self.requests.iter().take(self.requests.len()) {
            let is_starved = !request.has_started_chunk
                && request.is_runnable()
                && now > request.target_priority.due_at
                && now - request.queued_at > self.starvation_timeout
                && request.attempt.is_admission_checked();
            match (is_starved.then_some(AbortReason::TooLate)).or(request.attempt.check_expiry(now))
            {
                Some(reason) => ended.push((id, reason)),
                None if request.priority != request.target_priority => deferred.push(id),
                None => {}
            }
        }
        for (id, reason) in ended {
            self.end_request(context, gateways, id, AttemptEnd::Aborted(reason));
        }
        for id in deferred {
            if self.requests.contains_key(id) {
                self.update_request(context, gateways, id);
            }
        }
    }

    pub fn extend_limits(&mut self, pause: Duration) {
        for request in self.requests.values_mut() {
            request.attempt.extend_limits(pause);
            request.queued_at += pause;
        }
    }

    pub fn estimate_recompute_time(&self, now: Timestamp) -> RecomputeTime {
        let queued = self.iter_foreground().map(|entry| &self.requests[entry.1]);
        RecomputeTime {
            queue_time: queued
                .map(|request| self.estimate_remaining_time(now, request))
                .sum(),
            time_per_block: self.estimate_first_block_time(),
        }
    }

    fn estimate_first_block_time(&self) -> Duration {
        let mut block = PrefillWork::default();
        block.add_tokens(0, self.block_tokens);
        self.cost.get_prefill_time(block)
    }

    /// Returns the progress of the started requests of `gateway` that have blocks left to compute.
    pub fn list_progress(&self, gateway: GatewayId) -> Vec<PrefillProgress> {
        let requests = self.order.iter().map(|entry| &self.requests[entry.1]);
        requests
            .filter(|request| request.gateway == Some(gateway) && request.is_submitted)
            .filter(|request| !request.pending.is_empty())
            .map(|request| self.describe_progress(request, false))
            .collect()
    }

    fn describe_progress(&self, request: &PrefillRequest, is_final: bool) -> PrefillProgress {
        let running_blocks = (request.running.as_ref()).map_or(0, |(blocks, _)| blocks.len());
        PrefillProgress {
            attempt: request.attempt.get_id(),
            started_tokens: request.computed_tokens + running_blocks as u32 * self.block_tokens,
            time_per_block: self.estimate_first_block_time(),
            is_final,
        }
    }

    /// Returns the expected time of the running chunk, if the engine has work that it can do.
    pub fn estimate_engine_silence(&self) -> Option<Duration> {
        let queued = self.order.iter().map(|entry| &self.requests[entry.1]);
        let get_silence = |request: &PrefillRequest| match &request.running {
            Some((blocks, _)) => Some(self.estimate_block_time(request, &blocks.clone().into())),
            None => (request.has_all_inputs && request.is_runnable()).then_some(Duration::ZERO),
        };
        queued.filter_map(get_silence).max()
    }

    pub fn list_queued(&self, now: Timestamp) -> Vec<QueuedPrefill> {
        let describe_request = |(priority, id): (Priority, PrefillId)| {
            let request = &self.requests[id];
            let work = request.estimate_remaining_work(now, &self.cost, self.block_tokens);
            QueuedPrefill {
                attempt: request.attempt.get_id(),
                remaining_tokens: work.tokens as u32,
                due_after: priority.due_at - now,
            }
        };
        self.iter_foreground().map(describe_request).collect()
    }

    /// Yields the unfinished requests that are not flex, in service order.
    fn iter_foreground(&self) -> impl Iterator<Item = (Priority, PrefillId)> {
        self.order.iter().take_while(|entry| !entry.0.is_background)
    }

    pub fn add_flex_load(&self, now: Timestamp, load: &mut FlexLoad) {
        for request in self
            .requests
            .values()
            .filter(|request| request.attempt.is_flex())
        {
            load.pinned_tokens += u64::from(request.attempt.prompt_tokens);
            load.prefill_tokens += request
                .estimate_remaining_work(now, &self.cost, self.block_tokens)
                .tokens;
        }
    }

    /// Appends the updates that describe the live attempts.
    pub fn replay_attempts(&self, updates: &mut Vec<AttemptUpdate>) {
        for request in self
            .requests
            .values()
            .filter(|request| request.gateway.is_some())
        {
            updates.push(request.attempt.create_reserved_update());
            if request.is_finished {
                let attempt = request.attempt.get_id();
                updates.push(AttemptUpdate::PrefillFinished { attempt });
            }
        }
    }
}
