//! The part of the load view that exists once for each deployment.

use std::ops::{Deref, Index};

use kvfleet_protocol::{Deployment, Role};

use super::ranking::Ranking;
use super::{
    Fleet, FleetTotals, OutputLengths, PREFILL_KEY_SECONDS, Targets, WorkerView,
    convert_to_decode_key, convert_to_prefill_key,
};
use crate::WorkerIndex;
use crate::average::DecayingRate;
use crate::topology::AreaIndex;

pub struct DeploymentLoad {
    pub block_bytes: u64,
    pub block_tokens: u32,
    pub targets: Targets,
    /// Available prefill workers, the earliest free first.
    pub prefill_ranking: Ranking,
    /// Available decode workers, the one with the most free memory first.
    pub decode_ranking: Ranking,
    pub totals: FleetTotals,
    pub output_lengths: OutputLengths,
    /// The booked prefill time, as a number of busy workers.
    pub prefill_usage: DecayingRate,
}

impl DeploymentLoad {
    pub fn new(deployment: &Deployment, targets: Targets) -> Self {
        Self {
            block_bytes: deployment.get_block_bytes(),
            block_tokens: deployment.block_tokens,
            targets,
            prefill_ranking: Ranking::default(),
            decode_ranking: Ranking::default(),
            totals: FleetTotals::default(),
            output_lengths: OutputLengths::default(),
            prefill_usage: DecayingRate::new(targets.first_token_seconds),
        }
    }

    pub fn get_ranking(&self, role: Role) -> &Ranking {
        match role {
            Role::Prefill => &self.prefill_ranking,
            Role::Decode => &self.decode_ranking,
            Role::Auto | Role::Gateway | Role::Scheduler => unreachable!("{role:?} has no pool"),
        }
    }

    pub fn count_workers(&self, role: Role) -> f64 {
        self.get_ranking(role).get_worker_count() as f64
    }

    /// Returns the tokens that the prefill pool could compute in the next `seconds`, besides its queues.
    pub fn predict_idle_prefill_tokens(&self, now: f64, seconds: f64) -> f64 {
        let queues = self
            .prefill_ranking
            .iter_rates_from(convert_to_prefill_key(now) + 1);
        let queued_tokens = queues.map(|(key, tokens_per_second)| {
            (key as f64 * PREFILL_KEY_SECONDS - now).min(seconds) * tokens_per_second
        });
        self.totals.prefill_tokens_per_second * seconds - queued_tokens.sum::<f64>()
    }

    /// Returns the context at which the prefill pool takes twice as long for a token as for a prompt's
    /// first, or 0 if no prompt is that long.
    pub fn get_prefill_context_tokens(&self) -> u32 {
        let tokens = self.totals.prefill_tokens_per_second / self.totals.weighted_prefill_growth;
        u32::try_from(tokens.round() as i64).unwrap_or(0)
    }

    /// Returns the decode workers with at least `tokens` free, the fullest first.
    pub fn iter_decode_fits(&self, tokens: f64) -> impl Iterator<Item = WorkerIndex> {
        self.decode_ranking
            .iter_down_from(convert_to_decode_key(tokens).saturating_sub(1))
    }

    /// The same within `area`.
    pub fn iter_decode_fits_in(
        &self,
        area: AreaIndex,
        tokens: f64,
    ) -> impl Iterator<Item = WorkerIndex> {
        (self.decode_ranking)
            .iter_area_down_from(area, convert_to_decode_key(tokens).saturating_sub(1))
    }
}

/// The fleet as one deployment sees it: its own rankings and totals, and every worker's devices.
#[derive(Clone, Copy)]
pub struct FleetView<'a> {
    fleet: &'a Fleet,
    load: &'a DeploymentLoad,
}

impl<'a> FleetView<'a> {
    pub(super) fn new(fleet: &'a Fleet, load: &'a DeploymentLoad) -> Self {
        Self { fleet, load }
    }

    pub fn prefetch_candidate(self, worker: WorkerIndex) {
        self.fleet.prefetch_candidate(worker);
    }

    pub fn prefetch_candidate_arrays(self, worker: WorkerIndex) {
        self.fleet.prefetch_candidate_arrays(worker);
    }

    pub fn prefetch_participant(self, worker: WorkerIndex) {
        self.fleet.prefetch_participant(worker);
    }
}

impl Deref for FleetView<'_> {
    type Target = DeploymentLoad;

    fn deref(&self) -> &DeploymentLoad {
        self.load
    }
}

impl Index<WorkerIndex> for FleetView<'_> {
    type Output = WorkerView;

    fn index(&self, worker: WorkerIndex) -> &WorkerView {
        &self.fleet[worker]
    }
}
