//! Turns the chosen workers and routes into a plan's assignments.

use kvfleet_protocol::{Assignment, BlockRange, FetchStep, Retention};
use smallvec::{SmallVec, smallvec};

use super::budget::compute_due_time;
use super::pipeline::Segment;
use super::routes::Route;
use crate::WorkerIndex;
use crate::chain::append_fetch_step;
use crate::planner::context::PlanContext;
use crate::planner::convert_to_duration;

/// Returns the assignment with which `worker` fetches the parts of `routes` that are in `blocks`.
pub fn create_assignment(
    context: &PlanContext,
    worker: WorkerIndex,
    routes: &[Route],
    blocks: BlockRange,
    [ready_time, due_time]: [f64; 2],
) -> Assignment {
    let mut fetches = Vec::with_capacity(routes.len());
    for route in routes {
        let blocks = route.blocks.start.max(blocks.start)..route.blocks.end.min(blocks.end);
        // As a source, the reader's own id means its SSD. Its DRAM needs no step.
        let source = Some(route.source).filter(|&source| source != worker || route.is_from_ssd);
        let fallback = route.fallback.filter(|&fallback| fallback != worker);
        let sources = SmallVec::from_iter(
            source
                .into_iter()
                .chain(fallback)
                .map(|source| context.fleet[source].state.id),
        );
        if !blocks.is_empty() && !sources.is_empty() {
            append_fetch_step(&mut fetches, FetchStep { blocks, sources });
        }
    }
    // A worker counts from the arrival of its reservation.
    let origin_time = context.now + context.delays.get_reservation_seconds();
    Assignment {
        worker: context.fleet[worker].state.id,
        block_count: blocks.end,
        fetches,
        // The pool sets the retention.
        retention: Retention::Home,
        remote_sources: Vec::new(),
        home_ranges: Vec::new(),
        ready_after: convert_to_duration(ready_time - origin_time),
        due_after: convert_to_duration(due_time - origin_time),
    }
}

/// Fills the gaps between the steps with steps that have no source. A worker reads its own SSD for a
/// block that no step names.
fn insert_compute_steps(assignment: &mut Assignment) {
    let steps = &mut assignment.fetches;
    for index in (0..=steps.len()).rev() {
        let start = steps[..index].last().map_or(0, |step| step.blocks.end);
        let end = (steps.get(index)).map_or(assignment.block_count, |step| step.blocks.start);
        if start < end {
            let (blocks, sources) = (start..end, SmallVec::new());
            steps.insert(index, FetchStep { blocks, sources });
        }
    }
}

/// Returns the steps with which `worker` obtains the blocks of the `previous` segment. It keeps those
/// that it reads from its own SSD for that segment, or it would read them again to pass them on.
fn create_forwarding_steps(
    context: &PlanContext,
    worker: WorkerIndex,
    previous: &Assignment,
    routes: &[Route],
) -> Vec<FetchStep> {
    let (mut steps, mut start) = (Vec::new(), 0);
    let mut append_step = |end: u32, sources| {
        let blocks = start..end.min(previous.block_count);
        start = blocks.end;
        if !blocks.is_empty() {
            append_fetch_step(&mut steps, FetchStep { blocks, sources });
        }
    };
    for route in routes {
        if route.source == worker && route.is_from_ssd {
            append_step(route.blocks.start, smallvec![previous.worker]);
            append_step(
                route.blocks.end,
                smallvec![context.fleet[worker].state.id, previous.worker],
            );
        }
    }
    append_step(previous.block_count, smallvec![previous.worker]);
    steps
}

pub fn create_prefill_assignments(
    context: &PlanContext,
    segments: &[Segment],
    routes: &[Route],
    slack_seconds: f64,
) -> Vec<Assignment> {
    let mut assignments = Vec::<Assignment>::with_capacity(segments.len());
    for segment in segments {
        let (earliest_due, latest_due) = segment.position.due_range;
        let due_time = compute_due_time(context, segment.get_needed_time(context), slack_seconds);
        let times = [
            segment.ready_time,
            due_time.min(latest_due).max(earliest_due),
        ];
        let first_block = assignments
            .last()
            .map_or(0, |previous| previous.block_count);
        let mut assignment = create_assignment(
            context,
            segment.worker,
            routes,
            first_block..segment.block_count,
            times,
        );
        if let Some(previous) = assignments.last() {
            let steps = create_forwarding_steps(context, segment.worker, previous, routes);
            assignment.fetches.splice(..0, steps);
        }
        if segment.bypasses_ssd {
            insert_compute_steps(&mut assignment);
        }
        assignments.push(assignment);
    }
    assignments
}
