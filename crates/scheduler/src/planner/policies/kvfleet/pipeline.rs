//! The prefill workers of a plan, and the blocks that each computes.

use smallvec::SmallVec;

use crate::WorkerIndex;
use crate::planner::context::PlanContext;
use crate::planner::links::iter_path;
use crate::planner::load::Calendar;
use crate::topology::LocationIndex;

/// A position in a worker's queue.
#[derive(Clone, Copy, Debug)]
pub struct QueuePosition {
    pub start_time: f64,
    /// The due times that put a job there.
    pub due_range: (f64, f64),
    /// The cost of delaying the jobs after it.
    pub delay_cost: f64,
}

/// One worker's part of a prompt.
#[derive(Clone, Copy, Debug)]
pub struct Segment {
    pub worker: WorkerIndex,
    /// The blocks up to its end.
    pub block_count: u32,
    pub position: QueuePosition,
    /// The blocks that its link receives.
    pub received_blocks: u32,
    /// The blocks that it computes.
    pub computed_blocks: u32,
    /// The same, with those of earlier segments.
    pub new_blocks: u32,
    /// It computes blocks that are on its own SSD.
    pub bypasses_ssd: bool,
    /// When the first segment starts to deliver computed blocks.
    pub first_compute_time: f64,
    /// When it holds every block that it does not compute.
    pub receive_time: f64,
    /// When it holds all of its blocks.
    pub ready_time: f64,
}

impl Segment {
    /// Returns when it must hold the blocks that it does not compute, so that its own can still be
    /// passed on by `ready_time`.
    pub fn get_needed_time(&self, context: &PlanContext) -> f64 {
        let egress = &context.fleet[self.worker].egress;
        let is_fetching = self.block_count > self.computed_blocks;
        let handoff_seconds = f64::from(is_fetching)
            * egress.convert_to_seconds(context.count_bytes(self.computed_blocks));
        self.receive_time.max(self.ready_time - handoff_seconds)
    }

    /// Returns when `link` can have carried the last `block_count` blocks of this segment. A computed
    /// block exists only once its worker holds every earlier one.
    pub fn predict_handoff(&self, context: &PlanContext, link: &Calendar, block_count: u32) -> f64 {
        let releases = [
            (context.get_fetch_time(), block_count),
            (self.first_compute_time, self.new_blocks),
            (
                self.receive_time.max(self.position.start_time),
                self.computed_blocks,
            ),
        ];
        let finish_times = (releases.into_iter())
            .map(|(time, count)| (time, count.min(block_count)))
            .filter(|&(_, count)| count > 0)
            .map(|(time, count)| link.predict_finish_time(time, context.count_bytes(count)));
        finish_times.fold(self.ready_time, f64::max) + context.delays.hop_seconds
    }

    /// The same for the shared links to `reader`, or 0 within the worker's domain.
    pub fn predict_path_handoff(
        &self,
        context: &PlanContext,
        reader: LocationIndex,
        block_count: u32,
    ) -> f64 {
        iter_path(context.get_location(self.worker), reader)
            .map(|link| self.predict_handoff(context, &context.links[link].calendar, block_count))
            .fold(0.0, f64::max)
    }
}

/// The prefill part of a plan.
#[derive(Clone, Debug, Default)]
pub struct Pipeline {
    /// Most pipelines have one, and a decision moves each several times.
    pub segments: SmallVec<[Segment; 1]>,
    /// The cost of the resources that the segments use.
    pub resource_cost: f64,
    pub latency_cost: f64,
    /// Those two, with the handoff.
    pub cost: f64,
    /// The handoff would miss the request's budget.
    pub is_late: bool,
    /// Where its decode worker is expected. `None` in a flat fleet.
    pub destination: Option<LocationIndex>,
}

impl Pipeline {
    pub fn get_last_segment(&self) -> &Segment {
        self.segments.last().expect("a pipeline has a segment")
    }
}
