//! Adapts a finished plan's sources to the shared links between them and their readers.

use kvfleet_protocol::{
    Assignment, BlockKey, BlockRange, Distance, FetchStep, NodeId, Plan, RemoteSource, Tier,
};

use super::Planner;
use super::context::ChainSources;
use super::links::iter_path;
use crate::WorkerIndex;

impl Planner {
    pub(super) fn localize_plan(
        &self,
        now: f64,
        chain: &[BlockKey],
        plan: &mut Plan,
        sources: &ChainSources,
    ) {
        if self.is_within_one_domain(plan, sources) {
            return;
        }
        if self.uses_in_flight_blocks {
            self.remove_awaited_steps(&mut plan.decode, chain, sources);
        }
        let handoff_source = plan.prefill.last().map(|assignment| assignment.worker);
        let prefill = plan.prefill.iter_mut().map(|assignment| (assignment, None));
        for (assignment, last_source) in prefill.chain([(&mut plan.decode, handoff_source)]) {
            if let Some(reader) = sources.find_worker(&self.fleet, assignment.worker) {
                if self.uses_in_flight_blocks {
                    self.insert_nearest_sources(now, assignment, reader, sources);
                }
                self.add_remote_sources(assignment, reader, last_source, sources);
            }
        }
    }

    /// Removes the steps for blocks that an earlier booking brings to the decode worker. The table of blocks in
    /// flight is lossy, so such a step can exist, and can name a source that waits for this worker.
    fn remove_awaited_steps(
        &self,
        decode: &mut Assignment,
        chain: &[BlockKey],
        sources: &ChainSources,
    ) {
        let Some(worker) = sources.find_worker(&self.fleet, decode.worker) else {
            return;
        };
        let Some(prefix) = self.fleet[worker].decode.find_shared_prefix(chain) else {
            return;
        };
        if self.bookings.contains(prefix.reader) {
            let block_count = prefix.token_count
                / self
                    .fleet
                    .get_view(self.fleet[worker].state.deployment)
                    .block_tokens;
            decode.fetches.retain_mut(|step| {
                step.blocks.start = step.blocks.start.max(block_count);
                !step.blocks.is_empty()
            });
        }
    }

    fn is_within_one_domain(&self, plan: &Plan, sources: &ChainSources) -> bool {
        let participants = (plan.prefill.iter().chain([&plan.decode]))
            .filter_map(|assignment| self.fleet.find_index(assignment.worker));
        let workers = participants.chain(sources.sources.iter().map(|source| source.worker));
        let mut locations = workers.map(|worker| self.fleet[worker].state.location);
        let first = locations.next();
        locations.all(|location| Some(location) == first)
    }

    /// Gives each step that would cross a shared link a nearer source, if one can meet its due time. So a
    /// hot prefix crosses a link once, although a decision sees only a sample of its holders, and routes
    /// all prefill workers as if they were in one domain.
    fn insert_nearest_sources(
        &self,
        now: f64,
        assignment: &mut Assignment,
        reader: WorkerIndex,
        sources: &ChainSources,
    ) {
        let (fleet, in_flight) = (&self.fleet, sources.get_in_flight_sources());
        let get_distance =
            |worker| (fleet[worker].state.location).get_distance(fleet[reader].state.location);
        let has_blocks = |worker, blocks: &BlockRange| {
            sources
                .get_stored_blocks(worker)
                .count_blocks(blocks, Some(Tier::Dram))
                == blocks.len() as u32
        };
        let block_bytes = fleet.get_view(fleet[reader].state.deployment).block_bytes as f64;
        let due_time = now
            + assignment
                .due_after
                .max(assignment.ready_after)
                .as_secs_f64();
        // A worker that is ready later than `reader` may be waiting for it.
        let ready_times = (in_flight.iter().filter(|source| source.worker == reader))
            .filter_map(|source| source.ready_time);
        let latest_time = ready_times.fold(due_time, f64::min);
        for FetchStep {
            blocks,
            sources: step_sources,
        } in &mut assignment.fetches
        {
            let source = step_sources
                .first()
                .and_then(|&id| sources.find_worker(fleet, id));
            let distance = source.map_or(Distance::SameDomain, get_distance);
            if distance == Distance::SameDomain || has_blocks(reader, blocks) {
                continue;
            }
            let mut nearest = None;
            let mut compare_source = |worker, is_in_flight| {
                if worker == reader || get_distance(worker) >= distance {
                    return;
                }
                let view = &fleet[worker];
                let time =
                    (view.egress).predict_finish_time(now, blocks.len() as f64 * block_bytes);
                let rank = (get_distance(worker), time);
                if time <= due_time
                    && nearest.is_none_or(|(other, _)| rank < other)
                    && (is_in_flight
                        || sources.is_usable(&view.state) && has_blocks(worker, blocks))
                {
                    nearest = Some((rank, view.state.id));
                }
            };
            sources.visit_all_holders(blocks.end - 1, |worker| compare_source(worker, false));
            for source in in_flight {
                if source.blocks.end >= blocks.end && source.ready_time < Some(latest_time) {
                    compare_source(source.worker, true);
                }
            }
            if let Some((_, id)) = nearest {
                step_sources.truncate(1);
                step_sources.insert(0, id);
            }
        }
    }

    /// Tells `reader` which of its sources are behind shared links. It can ask `last_source` for any block.
    fn add_remote_sources(
        &self,
        assignment: &mut Assignment,
        reader: WorkerIndex,
        last_source: Option<NodeId>,
        sources: &ChainSources,
    ) {
        let reader = self.fleet[reader].state.location;
        let create_source = |worker| {
            let source = self.fleet[sources.find_worker(&self.fleet, worker)?]
                .state
                .location;
            let rates = iter_path(source, reader).map(|link| self.links[link].get_rate() as u64);
            Some(RemoteSource {
                worker,
                distance: source.get_distance(reader),
                bytes_per_second: rates.min()?,
            })
        };
        for &worker in assignment
            .fetches
            .iter()
            .flat_map(|step| &step.sources)
            .chain(&last_source)
        {
            if (assignment.remote_sources.iter()).all(|other| other.worker != worker) {
                assignment.remote_sources.extend(create_source(worker));
            }
        }
    }
}
