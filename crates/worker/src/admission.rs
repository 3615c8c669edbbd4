//! Keeps the accepted work of a prefill worker on time, for plans with admission checks.

use std::time::Duration;

use kvfleet_protocol::{RejectionReason, Timestamp};

use crate::prefill::get_prefill_parts;
use crate::task::{Task, TaskId};
use crate::{Engine, Worker};

impl<E: Engine> Worker<E> {
    /// Rejects `task` if it would finish late, or make a task late that is on time without it.
    /// An idle worker takes any task.
    pub(crate) fn check_prefill_admission(
        &self,
        now: Timestamp,
        task: &Task,
    ) -> Result<(), RejectionReason> {
        let index = self
            .prefill
            .order
            .partition_point(|entry| entry.0 <= task.priority);
        let start_at = now + self.estimate_queue_time(index);
        let duration = self.estimate_task_time(task);
        let is_late = start_at > now && start_at + duration > get_prefill_parts(task).0.late_at;
        if is_late || self.makes_tasks_late(start_at, duration, index) {
            return Err(RejectionReason::WouldBeLate);
        }
        Ok(())
    }

    /// Moves the task to the end of the queue if its compute would make accepted work late. That
    /// happens to work that admission has not seen: a resumed request, or a failed fetch.
    pub(crate) fn defer_disruptive_prefill(&mut self, now: Timestamp, task_id: TaskId) {
        let order = &self.prefill.order;
        let Some(index) = order.iter().position(|entry| entry.1 == task_id) else {
            return;
        };
        let task = &self.tasks[task_id];
        if get_prefill_parts(task).0.plan.is_admission_checked
            && self.makes_tasks_late(
                now + self.estimate_queue_time(index),
                self.estimate_task_time(task),
                index + 1,
            )
        {
            let mut priority = order[order.len() - 1].0;
            priority.due_at = priority
                .due_at
                .max(now + self.estimate_queue_time(order.len()));
            self.tasks[task_id].priority = priority;
            self.prefill.reorder_task(task_id, priority);
        }
    }

    /// Returns the tasks that have waited for their first chunk for a whole first-token target.
    /// They are aborted, so that their gateways request new plans.
    pub(crate) fn find_starved_prefills(&self, now: Timestamp) -> Vec<TaskId> {
        let is_starved = |&task_id: &TaskId| {
            let (attempt, work) = get_prefill_parts(&self.tasks[task_id]);
            work.get_queued_time()
                .is_some_and(|time| now - time > self.settings.first_token_target)
                && attempt.plan.is_admission_checked
        };
        self.prefill
            .order
            .iter()
            .map(|entry| entry.1)
            .filter(is_starved)
            .collect()
    }

    /// Returns the compute time of the first `task_count` queued tasks.
    pub(crate) fn estimate_queue_time(&self, task_count: usize) -> Duration {
        let queued = self.prefill.order.iter().take(task_count);
        queued
            .map(|entry| self.estimate_task_time(&self.tasks[entry.1]))
            .sum()
    }

    fn estimate_task_time(&self, task: &Task) -> Duration {
        let (attempt, work) = get_prefill_parts(task);
        self.accelerator
            .estimate_prefill_time(work.get_remaining_tokens(attempt, self.settings.block_tokens))
    }

    /// Returns whether `delay` makes a task late among those from `first_index`, which would
    /// otherwise start at `start_at`.
    fn makes_tasks_late(&self, start_at: Timestamp, delay: Duration, first_index: usize) -> bool {
        let mut finish_at = start_at;
        self.prefill.order[first_index..].iter().any(|entry| {
            let task = &self.tasks[entry.1];
            let (duration, late_at) = (
                self.estimate_task_time(task),
                get_prefill_parts(task).0.late_at,
            );
            finish_at += duration;
            !duration.is_zero() && finish_at <= late_at && finish_at + delay > late_at
        })
    }
}
