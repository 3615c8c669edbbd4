//! Finds the fetches of a plan that may be cheaper to compute.

use kvfleet_protocol::{MAX_PREFILL_SEGMENTS, Role};
use smallvec::SmallVec;

use super::prefill::PrefillPlacer;
use super::routes::{Delivery, Routes, count_routed_blocks, iter_deliveries};
use crate::WorkerIndex;

/// A new request computes no cached block that it can have within this share of the first-token target.
const SLOW_ROUTE_TARGET_SHARE: f64 = 0.2;

/// Returns subsets of the placer's routes, without the slowest ones, that may be cheaper because
/// `worker`, alone or in a split, computes those blocks.
pub fn iter_recomputations(
    placer: &PrefillPlacer,
    worker: WorkerIndex,
    can_split: bool,
) -> impl Iterator<Item = Routes> {
    let (context, routes) = (placer.context, placer.routes);
    let start_time = context.fleet[worker]
        .prefill
        .get_free_time(context.get_start_time());
    let segment_count =
        (context.fleet.count_workers(Role::Prefill)).min(MAX_PREFILL_SEGMENTS as f64);
    let slow_time = context.now
        + f64::from(!context.is_stalled()) * SLOW_ROUTE_TARGET_SHARE * context.first_token_target;
    let location = context.get_location(worker);
    let has_slow_route =
        (routes.iter()).any(|route| route.finish_time > slow_time || route.location != location);
    let deliveries = iter_deliveries(context, routes, worker).take_while(|_| has_slow_route);
    let deliveries = SmallVec::<[_; 16]>::from_iter(deliveries);
    let mut slowest_first = deliveries.clone();
    slowest_first.sort_unstable_by(|first, second| second.time.total_cmp(&first.time));
    let find_cutoff_time = |speedup: f64| {
        let (mut cached_blocks, mut saved_cost) = (count_routed_blocks(routes), 0.0);
        let mut best = (f64::INFINITY, f64::INFINITY);
        for index in 0..=slowest_first.len() {
            let delivery = slowest_first.get(index);
            let fetch_time = delivery.map_or(context.now, |delivery| delivery.time);
            let compute_seconds = context.predict_compute_seconds(worker, cached_blocks);
            let compute_time = start_time + compute_seconds / speedup;
            let cost = placer.price_latency(fetch_time.max(compute_time))
                + compute_seconds * placer.prices.compute
                - saved_cost;
            if cost < best.0 {
                best = (
                    cost,
                    if index == 0 {
                        f64::INFINITY
                    } else {
                        fetch_time
                    },
                );
            }
            // Blocks in flight are being computed once for all of their readers.
            let Some(&Delivery {
                route, path_cost, ..
            }) = delivery
                .filter(|delivery| fetch_time > slow_time || delivery.path_cost > 0.0)
                .filter(|delivery| {
                    !delivery.route.is_in_flight || placer.prices.is_too_late(fetch_time)
                })
            else {
                break;
            };
            cached_blocks -= route.blocks.len() as u32;
            saved_cost += route.read_cost + route.link_cost + path_cost;
        }
        best.1
    };
    let mut cutoff_times = SmallVec::<[f64; 2]>::new();
    if has_slow_route {
        cutoff_times.push(find_cutoff_time(1.0));
        cutoff_times.extend(can_split.then(|| find_cutoff_time(segment_count)));
    }
    cutoff_times.dedup();
    (cutoff_times.into_iter().filter(|time| time.is_finite())).map(move |time| {
        Routes::from_iter(
            (deliveries.iter().filter(|delivery| delivery.time <= time))
                .map(|delivery| delivery.route.clone()),
        )
    })
}
