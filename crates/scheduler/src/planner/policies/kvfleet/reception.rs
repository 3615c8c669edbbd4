//! Predicts how one prefill worker obtains the cached blocks of its segment.

use kvfleet_protocol::BlockRange;

use super::candidate::Candidate;
use super::paths::PathUsage;
use super::routes::Route;
use crate::planner::context::PlanContext;

pub struct Reception {
    /// When the worker has every block that it does not compute.
    pub time: f64,
    /// The cost at the sources and on the shared links.
    pub cost: f64,
    /// The blocks that cross its link.
    pub received_blocks: u32,
    pub computed_blocks: u32,
    /// Some of the computed blocks are on the worker's own SSD.
    pub bypasses_ssd: bool,
}

/// Follows the parts of `routes` that are within `blocks` to `candidate`.
pub fn predict_reception(
    context: &PlanContext,
    candidate: &Candidate,
    routes: &[Route],
    blocks: BlockRange,
) -> Reception {
    let mut reception = Reception {
        time: context.get_start_time().max(candidate.arrival_time),
        cost: 0.0,
        received_blocks: 0,
        computed_blocks: candidate.count_absent_from_dram(blocks.clone()),
        bypasses_ssd: false,
    };
    let mut unheld_blocks = blocks.len() as u32 - candidate.local.count_blocks(&blocks, None);
    let mut paths = PathUsage::default();
    let location = context.get_location(candidate.worker);
    for route in routes {
        let part = route.blocks.start.max(blocks.start)..route.blocks.end.min(blocks.end);
        if part.is_empty() {
            continue;
        }
        unheld_blocks -= part.len() as u32 - candidate.local.count_blocks(&part, None);
        let block_count = candidate.count_absent_from_dram(part);
        let (time, cost) = route.predict_delivery(candidate.worker);
        reception.computed_blocks -= block_count;
        reception.received_blocks += u32::from(route.source != candidate.worker) * block_count;
        reception.cost += cost * f64::from(block_count) / route.blocks.len() as f64;
        if block_count > 0 {
            let ends = [route.location, location];
            let (path_time, path_cost) = paths.predict_transfer(context, ends, block_count);
            paths.add_transfer(ends, block_count);
            let free_time = context.get_path_free_time(route.location, candidate.worker);
            reception.time = reception.time.max(time).max(path_time).max(free_time);
            reception.cost += path_cost;
        } else if route.is_in_flight {
            reception.time = reception
                .time
                .max(time.min(candidate.get_ready_time(context)));
        }
    }
    reception.bypasses_ssd = reception.computed_blocks > unheld_blocks;
    reception
}
