//! The lifecycle of an attempt on a worker: reservation, start, and every way to end.

use std::time::Duration;

use kvfleet_protocol::{
    AbortReason, AttemptId, AttemptUpdate, GATEWAY_HEARTBEAT_INTERVAL, Message, RejectionReason,
    Reservation, Role, Timestamp,
};

use crate::acquisition::is_within_chain;
use crate::decode::DecodeWork;
use crate::gateways::GatewayId;
use crate::limiter::Priority;
use crate::prefill::PrefillWork;
use crate::range_set::RangeSet;
use crate::task::{Attempt, Purpose, Task, TaskId};
use crate::{Engine, Worker};

/// A reservation that is not started within this time expires.
const START_TIMEOUT: Duration = Duration::from_secs(1);
/// The silence after which a gateway's attempts are freed.
const GATEWAY_TIMEOUT: Duration =
    Duration::from_millis(GATEWAY_HEARTBEAT_INTERVAL.as_millis() as u64 * 5 / 2);
/// Caps durations from other nodes, so that arithmetic on them cannot overflow.
const MAX_PREDICTION: Duration = Duration::from_secs(86_400);

#[derive(Clone, Copy)]
pub(crate) struct AttemptEntry {
    pub gateway: GatewayId,
    /// `None` while the sequence is in the decode batch.
    pub task: Option<TaskId>,
}

impl<E: Engine> Worker<E> {
    pub(crate) fn handle_gateway_message(
        &mut self,
        now: Timestamp,
        gateway: GatewayId,
        message: Message,
    ) {
        self.gateways.entries[gateway].last_received_at = now;
        match message {
            Message::Reserve(reservation) => {
                let attempt_id = reservation.attempt;
                let result = self.reserve_attempt(now, gateway, *reservation);
                if let Err(reason) = result {
                    tracing::debug!(request_id = %attempt_id.request, ?reason, "rejected a reservation");
                }
                self.send_to_gateway(now, gateway, Message::ReserveReply(attempt_id, result));
            }
            Message::Start(attempt_id) | Message::Activate(attempt_id) => {
                match self.attempts.get(&attempt_id) {
                    Some(&AttemptEntry {
                        task: Some(task_id),
                        ..
                    }) => {
                        self.start_task(now, task_id, matches!(message, Message::Activate(_)));
                    }
                    Some(_) => {}
                    None => self.send_to_gateway(
                        now,
                        gateway,
                        Message::Aborted(attempt_id, AbortReason::Expired),
                    ),
                }
            }
            Message::Release(attempt_id) => self.end_attempt(now, attempt_id, None),
            _ => {}
        }
    }

    pub(crate) fn send_to_gateway(&mut self, now: Timestamp, gateway: GatewayId, message: Message) {
        self.gateways.entries[gateway].send(now, message, &mut self.outputs);
    }

    fn reserve_attempt(
        &mut self,
        now: Timestamp,
        gateway: GatewayId,
        reservation: Reservation,
    ) -> Result<(), RejectionReason> {
        if self.drain.is_some() {
            return Err(RejectionReason::Draining);
        }
        let is_resumed = reservation.is_resumed;
        let attempt = self
            .parse_reservation(now, gateway, reservation)
            .ok_or(RejectionReason::InvalidPlan)?;
        let is_checked = attempt.plan.is_admission_checked;
        let (attempt_id, prompt_tokens, limits) =
            (attempt.id, attempt.prompt_tokens, attempt.limits);
        let assignment = attempt.get_assignment();
        let block_count = assignment.block_count;
        if self.settings.get_byte_count(block_count) > self.settings.profile.dram_bytes {
            return Err(RejectionReason::OutOfMemory);
        }
        if attempt.segment_index.is_none() {
            self.check_decode_admission(now, &attempt, is_checked && !is_resumed)?;
        }

        let mut task = Task::new(
            attempt.prompt.chain.clone(),
            0..block_count,
            Priority::new(now, Some(assignment.due_after)),
            now + START_TIMEOUT,
            assignment.retention,
            match attempt.segment_index {
                Some(_) => Purpose::Prefill(attempt, PrefillWork::default()),
                None => Purpose::Decode(attempt, DecodeWork::default()),
            },
        );
        let on_ssd = self.pin_stored_blocks(now, &mut task);
        let mut unexpected = self.find_unexpected_blocks(&task.chain, &task.missing);
        let new_block_count = unexpected.count_blocks();
        unexpected.remove_all(&on_ssd);
        let result = self.admit_task(
            now,
            &mut task,
            unexpected,
            new_block_count,
            is_checked,
            is_resumed,
        );
        if result.is_err() {
            self.store.unpin(now, task.pin);
            return result;
        }

        self.counters.dram_hit_blocks += u64::from(block_count - task.missing.count_blocks());
        let priority = task.priority;
        let task_id = self.insert_task(task);
        match self.settings.role {
            Role::Prefill => self.prefill.insert_task(task_id, priority),
            _ => self.decode.add_reservation(prompt_tokens),
        }
        self.attempts.insert(
            attempt_id,
            AttemptEntry {
                gateway,
                task: Some(task_id),
            },
        );
        self.gateways.entries[gateway].attempt_count += 1;
        self.reporter.record_update(AttemptUpdate::Reserved {
            attempt: attempt_id,
            prompt_tokens,
            limits,
        });
        Ok(())
    }

    /// `absent` are the blocks that this worker neither holds nor expects, and `new_block_count`
    /// is how many blocks the task adds to DRAM.
    fn admit_task(
        &mut self,
        now: Timestamp,
        task: &mut Task,
        absent: RangeSet,
        new_block_count: u32,
        is_checked: bool,
        is_resumed: bool,
    ) -> Result<(), RejectionReason> {
        if let Purpose::Prefill(attempt, work) = &mut task.purpose {
            work.estimate_tokens(attempt, absent, self.settings.block_tokens);
            if is_checked && !is_resumed {
                self.check_prefill_admission(now, task)?;
            }
        }
        // Without admission control the queue is unbounded, and reserving for it would empty the
        // cache. Such a task evicts as its blocks arrive.
        if is_checked && !self.reserve_dram(now, task, new_block_count) {
            return Err(RejectionReason::OutOfMemory);
        }
        Ok(())
    }

    /// Returns `None` unless the reservation is new and has a consistent assignment for this worker.
    fn parse_reservation(
        &self,
        now: Timestamp,
        gateway: GatewayId,
        reservation: Reservation,
    ) -> Option<Attempt> {
        let Reservation {
            attempt: id,
            prompt,
            plan,
            limits,
            deadline_after,
            ..
        } = reservation;
        let settings = &self.settings;
        let segment_index = match settings.role {
            Role::Prefill => Some(
                plan.prefill
                    .iter()
                    .position(|segment| segment.worker == settings.id)?,
            ),
            _ => None,
        };
        let assignment = segment_index.map_or(&plan.decode, |index| &plan.prefill[index]);
        let needs_all_blocks = segment_index.is_none_or(|index| index + 1 == plan.prefill.len());
        let mut ranges = assignment
            .fetches
            .iter()
            .map(|step| &step.blocks)
            .chain(&assignment.home_ranges);
        let prompt_tokens = prompt
            .get_block_count()
            .checked_mul(settings.block_tokens)?
            .checked_add(prompt.tail.len() as u32)?;
        let is_valid = assignment.worker == settings.id
            && !self.attempts.contains_key(&id)
            && limits.max_tokens > 0
            && prompt.block_seeds.len() == prompt.chain.len()
            && prompt.tail.len() < settings.block_tokens as usize
            && assignment.block_count <= prompt.get_block_count()
            && (!needs_all_blocks || assignment.block_count == prompt.get_block_count())
            && ranges.all(|range| is_within_chain(range, &prompt.chain));
        if !is_valid {
            return None;
        }

        let deadline_at = now + deadline_after;
        let mut first_token_limit_at = deadline_at.min(now + plan.first_token_limit);
        if plan.is_admission_checked {
            let min_tokens = if limits.ignore_eos {
                limits.max_tokens
            } else {
                limits.min_tokens.min(limits.max_tokens)
            };
            let min_decode_time = self
                .accelerator
                .estimate_step_time(0)
                .saturating_mul(min_tokens.saturating_sub(1));
            first_token_limit_at = first_token_limit_at.min(deadline_at - min_decode_time);
        }
        let predicted = plan.predicted_first_token_after.min(MAX_PREDICTION);
        let late_after = settings
            .first_token_target
            .max(assignment.due_after)
            .max(predicted + predicted / 4);
        Some(Attempt {
            id,
            gateway: Some(gateway),
            prompt,
            prompt_tokens,
            limits,
            plan,
            segment_index,
            late_at: first_token_limit_at.min(now + late_after),
            first_token_limit_at,
            deadline_at,
        })
    }

    fn start_task(&mut self, now: Timestamp, task_id: TaskId, is_activation: bool) {
        let task = &mut self.tasks[task_id];
        if task.started_at.is_none() {
            task.started_at = Some(now);
            task.expires_at = task
                .get_attempt()
                .map_or(now, |attempt| attempt.first_token_limit_at);
            self.next_expiry_at = self.next_expiry_at.min(task.expires_at);
        }
        if is_activation && let Purpose::Decode(_, work) = &mut task.purpose {
            work.is_activated = true;
            task.needs_sources = true;
        }
        self.queue_task_update(task_id);
    }

    /// Ends the task and, if it has one, its attempt.
    pub(crate) fn abort_task(&mut self, now: Timestamp, task_id: TaskId, reason: AbortReason) {
        let attempt = self.tasks[task_id]
            .get_attempt()
            .filter(|attempt| attempt.gateway.is_some());
        match attempt.map(|attempt| attempt.id) {
            Some(attempt_id) => self.end_attempt(now, attempt_id, Some(reason)),
            None => self.remove_task(now, task_id),
        }
    }

    /// Frees all that the attempt holds, and tells its gateway if there is a `reason`.
    pub(crate) fn end_attempt(
        &mut self,
        now: Timestamp,
        attempt_id: AttemptId,
        reason: Option<AbortReason>,
    ) {
        let Some(&AttemptEntry { gateway, task }) = self.attempts.get(&attempt_id) else {
            return;
        };
        let mut output_tokens = 0;
        match task {
            None => output_tokens = self.remove_sequence(now, attempt_id, reason.is_some()),
            Some(task_id) => {
                let may_continue = !matches!(
                    reason,
                    Some(AbortReason::OutOfMemory | AbortReason::Draining)
                );
                if !(may_continue && self.detach_prefill_task(task_id)) {
                    self.remove_task(now, task_id);
                }
            }
        }
        self.unregister_attempt(attempt_id, output_tokens, false);
        if let Some(reason) = reason {
            tracing::debug!(request_id = %attempt_id.request, ?reason, "aborted an attempt");
            self.send_to_gateway(now, gateway, Message::Aborted(attempt_id, reason));
        }
    }

    pub(crate) fn unregister_attempt(
        &mut self,
        attempt: AttemptId,
        output_tokens: u32,
        is_end_of_sequence: bool,
    ) {
        if let Some(entry) = self.attempts.remove(&attempt) {
            self.gateways.entries[entry.gateway].attempt_count -= 1;
            self.reporter.record_update(AttemptUpdate::Ended {
                attempt,
                output_tokens,
                is_end_of_sequence,
            });
        }
    }

    /// Ends the attempts of the gateways for which `is_selected` holds.
    pub(crate) fn end_attempts(
        &mut self,
        now: Timestamp,
        is_selected: impl Fn(GatewayId) -> bool,
        reason: Option<AbortReason>,
    ) {
        let selected = self
            .attempts
            .iter()
            .filter(|(_, entry)| is_selected(entry.gateway));
        for attempt_id in selected.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.end_attempt(now, attempt_id, reason);
        }
    }

    /// Sends heartbeats, and frees the attempts of silent gateways.
    pub(crate) fn check_gateways(&mut self, now: Timestamp, pause: Duration) {
        let mut silent = Vec::new();
        for (id, gateway) in self
            .gateways
            .entries
            .iter_mut()
            .filter(|(_, gateway)| gateway.attempt_count > 0)
        {
            gateway.last_received_at = now.min(gateway.last_received_at + pause);
            if now - gateway.last_received_at >= GATEWAY_TIMEOUT {
                silent.push(id);
            } else if self.next_tick_at - gateway.last_sent_at > self.settings.heartbeat_interval {
                gateway.send(now, Message::Heartbeat, &mut self.outputs);
            }
        }
        if !silent.is_empty() {
            self.end_attempts(now, |id| silent.contains(&id), Some(AbortReason::Expired));
        }
    }

    pub(crate) fn expire_attempts(&mut self, now: Timestamp) {
        for task_id in self.find_starved_prefills(now) {
            self.abort_task(now, task_id, AbortReason::TooLate);
        }
        if now < self.next_expiry_at {
            return;
        }
        let expired = self.tasks.iter().filter(|(_, task)| task.expires_at <= now);
        for task_id in expired.map(|(id, _)| id).collect::<Vec<_>>() {
            let task = &self.tasks[task_id];
            let is_too_late = task.started_at.is_some()
                && task
                    .get_attempt()
                    .is_some_and(|attempt| now < attempt.deadline_at);
            self.abort_task(
                now,
                task_id,
                if is_too_late {
                    AbortReason::TooLate
                } else {
                    AbortReason::Expired
                },
            );
        }
        for attempt_id in self.batch.find_expired(now) {
            self.end_attempt(now, attempt_id, Some(AbortReason::Expired));
        }
        let task_expiries = self.tasks.values().map(|task| task.expires_at);
        self.next_expiry_at =
            task_expiries.fold(self.batch.get_earliest_deadline(), Timestamp::min);
    }
}
