//! The parameters and time limits of one attempt on this worker.

use std::sync::Arc;
use std::time::Duration;

use kvfleet_protocol::{
    AbortReason, Assignment, AttemptId, AttemptUpdate, DeploymentId, NodeId, Reservation, Role,
    Timestamp,
};

use super::fence::EpochFence;
use crate::blocks::{AcquisitionOptions, Fallback, is_within_chain};
use crate::priority::Priority;

/// A reservation that is not started within this time expires.
const START_TIMEOUT: Duration = Duration::from_secs(1);
/// Caps durations from other nodes, so that arithmetic on them cannot overflow.
const MAX_PREDICTION: Duration = Duration::from_secs(86_400);

/// What a reservation is checked against.
pub(super) struct AttemptSettings {
    pub worker: NodeId,
    pub deployment: DeploymentId,
    pub role: Role,
    pub block_tokens: u32,
    pub first_token_target: Duration,
}

/// What an attempt waits for, which decides when it expires.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Phase {
    Reserved,
    Started,
    /// This worker's part of the time to the first token is over.
    PastFirstToken,
}

pub(super) struct Attempt {
    pub reservation: Arc<Reservation>,
    pub fence: EpochFence,
    pub prompt_tokens: u32,
    pub phase: Phase,
    /// The index in `plan.prefill`, or `None` on the decode worker.
    segment_index: Option<usize>,
    /// Admission keeps the attempt's work from ending after this time.
    pub late_at: Timestamp,
    /// The attempt is aborted if its first token cannot be produced by this time.
    pub first_token_limit_at: Timestamp,
    start_limit_at: Timestamp,
    pub deadline_at: Timestamp,
}

impl Attempt {
    /// Returns `None` unless the reservation has a consistent assignment for this worker.
    /// `min_step_time` is the least time between two tokens.
    pub fn parse(
        now: Timestamp,
        settings: &AttemptSettings,
        min_step_time: Duration,
        reservation: Arc<Reservation>,
        fence: EpochFence,
    ) -> Option<Self> {
        let Reservation {
            prompt,
            plan,
            limits,
            ..
        } = &*reservation;
        let is_own = |assignment: &Assignment| assignment.worker == settings.worker;
        let segment_index = match settings.role {
            Role::Prefill => Some(plan.prefill.iter().position(is_own)?),
            _ => None,
        };
        let assignment = segment_index.map_or(&plan.decode, |index| &plan.prefill[index]);
        let needs_all_blocks = segment_index.is_none_or(|index| index + 1 == plan.prefill.len());
        let mut ranges = (assignment.fetches.iter())
            .map(|step| &step.blocks)
            .chain(&assignment.home_ranges);
        let prompt_tokens = prompt
            .get_block_count()
            .checked_mul(settings.block_tokens)?
            .checked_add(prompt.tail.len() as u32)?;
        let is_valid = is_own(assignment)
            && reservation.deployment == settings.deployment
            && limits.max_tokens > 0
            && prompt.block_seeds.len() == prompt.chain.len()
            && prompt.tail.len() < settings.block_tokens as usize
            && assignment.block_count <= prompt.get_block_count()
            && (!needs_all_blocks || assignment.block_count == prompt.get_block_count())
            && ranges.all(|range| is_within_chain(range, &prompt.chain));
        if !is_valid {
            return None;
        }

        let deadline_at = now + reservation.deadline_after;
        let mut first_token_limit_at = deadline_at.min(now + plan.first_token_limit);
        if plan.is_admission_checked {
            let min_tokens = match limits.ignore_eos && !reservation.has_stop_condition {
                true => limits.max_tokens,
                false => limits.min_tokens.min(limits.max_tokens),
            };
            let min_decode_time = min_step_time.saturating_mul(min_tokens.saturating_sub(1));
            first_token_limit_at = first_token_limit_at.min(deadline_at - min_decode_time);
        }
        let predicted = plan.predicted_first_token_after.min(MAX_PREDICTION);
        // A prediction beyond the target implies an extended budget, which allows the target's delay.
        let tolerance = match predicted > settings.first_token_target {
            true => settings.first_token_target.max(predicted / 4),
            false => predicted / 4,
        };
        let late_after = (settings.first_token_target)
            .max(assignment.due_after)
            .max(predicted + tolerance);
        let is_flex = plan.service_tier.is_flex();
        Some(Self {
            reservation,
            fence,
            prompt_tokens,
            phase: Phase::Reserved,
            segment_index,
            late_at: match is_flex {
                true => Timestamp::MAX,
                false => first_token_limit_at.min(now + late_after),
            },
            first_token_limit_at,
            start_limit_at: now + START_TIMEOUT,
            deadline_at,
        })
    }

    pub fn get_id(&self) -> AttemptId {
        self.reservation.attempt
    }

    pub fn get_assignment(&self) -> &Assignment {
        let plan = &self.reservation.plan;
        (self.segment_index).map_or(&plan.decode, |index| &plan.prefill[index])
    }

    /// Returns whether this is the decode worker of a request that ends with its prefill.
    pub fn is_unused_decode(&self) -> bool {
        self.segment_index.is_none() && self.reservation.prompt.cache_hints.is_prewarm
    }

    pub fn is_last_segment(&self) -> bool {
        (self.segment_index).is_some_and(|index| index + 1 == self.reservation.plan.prefill.len())
    }

    pub fn is_flex(&self) -> bool {
        self.reservation.plan.service_tier.is_flex()
    }

    pub fn is_admission_checked(&self) -> bool {
        self.reservation.plan.is_admission_checked
    }

    /// Returns whether the worker rejects the attempt for its load.
    pub fn is_rejectable(&self) -> bool {
        self.is_admission_checked() && !self.reservation.is_admitted && !self.is_flex()
    }

    /// Returns whether no first-token budget limited the plan. Baseline policies plan admitted requests so.
    pub fn has_unbounded_wait(&self) -> bool {
        !self.is_admission_checked() && self.reservation.is_admitted
    }

    pub fn create_acquisition_options(&self, now: Timestamp) -> AcquisitionOptions {
        let assignment = self.get_assignment();
        let last_segment = self.reservation.plan.prefill.last();
        let (blocks, steps) = match self.is_unused_decode() {
            true => (0..0, Vec::new()),
            false => (0..assignment.block_count, assignment.fetches.clone()),
        };
        AcquisitionOptions {
            request: Some(self.get_id().request),
            chain: self.reservation.prompt.chain.clone(),
            blocks,
            steps,
            fallback: match self.segment_index {
                Some(_) => Fallback::Compute,
                None => Fallback::Handoff(last_segment.map(|segment| segment.worker)),
            },
            priority: Priority {
                is_background: self.is_flex(),
                due_at: now + assignment.due_after,
            },
            retention: assignment.retention,
            history: self.reservation.plan.history,
            owner: Some(self.reservation.prompt.owner),
            used_at: None,
            adoption: None,
            ordered_block_bytes: None,
        }
    }

    pub fn create_reserved_update(&self) -> AttemptUpdate {
        if self.is_flex() {
            let attempt = self.get_id();
            return AttemptUpdate::FlexReserved { attempt };
        }
        AttemptUpdate::Reserved {
            attempt: self.get_id(),
            tenant: self.reservation.tenant,
            prompt_tokens: self.prompt_tokens,
            limits: self
                .reservation
                .limits
                .apply_stop_condition(self.reservation.has_stop_condition),
        }
    }

    pub fn get_expiry_time(&self) -> Timestamp {
        match self.phase {
            Phase::Reserved => self.start_limit_at,
            Phase::Started => self.first_token_limit_at,
            Phase::PastFirstToken => self.deadline_at,
        }
    }

    /// Returns why the attempt has expired, if it has.
    pub fn check_expiry(&self, now: Timestamp) -> Option<AbortReason> {
        let reason = match self.phase {
            Phase::Started if now < self.deadline_at => AbortReason::TooLate,
            _ => AbortReason::Expired,
        };
        (self.get_expiry_time() <= now).then_some(reason)
    }

    /// A pause of this process costs an attempt time, but ends it only at its deadline.
    pub fn extend_limits(&mut self, pause: Duration) {
        self.start_limit_at += pause;
        self.first_token_limit_at = (self.first_token_limit_at + pause).min(self.deadline_at);
    }
}
