//! How many workers the decode pool can lose without leaving a sequence with no memory.

use std::collections::BinaryHeap;

use super::PoolMember;

/// A switch starts only if the remaining workers keep this share of their capacity free. It is
/// cancelled only when nothing is free, so a small fluctuation does not undo it.
pub const START_MARGIN: f64 = 0.05;

/// Returns how many of the first `max_count` of `workers` can leave, in their order, so that the
/// others hold their sequences and keep the share `margin` of their capacity free.
pub fn count_removable_workers(workers: &[&PoolMember], max_count: usize, margin: f64) -> usize {
    let is_removable = |&count: &usize| {
        let (leaving, remaining) = workers.split_at(count);
        can_hold_sequences(leaving, remaining, margin)
    };
    (1..=max_count).rev().find(is_removable).unwrap_or(0)
}

/// A sequence needs all of its memory on one worker. So the largest of each leaving worker is placed
/// first, and the others count with their mean size.
fn can_hold_sequences(leaving: &[&PoolMember], remaining: &[&PoolMember], margin: f64) -> bool {
    let (mut token_count, mut sequence_count, mut largest_sizes) = (0.0, 0.0, BinaryHeap::new());
    for occupancy in leaving.iter().map(|member| member.occupancy) {
        if occupancy.sequence_count > 0 {
            let used_tokens = occupancy.capacity_tokens - occupancy.available_tokens;
            token_count += (used_tokens - f64::from(occupancy.max_sequence_tokens)).max(0.0);
            sequence_count += (occupancy.sequence_count - 1) as f64;
            largest_sizes.push(u64::from(occupancy.max_sequence_tokens));
        }
    }
    let receivers = remaining.iter().filter(|member| member.is_healthy);
    let mut free_sizes =
        BinaryHeap::from_iter(receivers.map(|PoolMember { occupancy, .. }| {
            (occupancy.available_tokens - margin * occupancy.capacity_tokens) as u64
        }));
    while let Some(tokens) = largest_sizes.pop() {
        match free_sizes.pop() {
            Some(free_tokens) if free_tokens >= tokens => free_sizes.push(free_tokens - tokens),
            _ => return false,
        }
    }
    let mean_tokens = (token_count / f64::max(sequence_count, 1.0)).max(1.0);
    let slot_counts = (free_sizes.iter()).map(|&tokens| (tokens as f64 / mean_tokens).floor());
    slot_counts.sum::<f64>() >= sequence_count
}

/// Returns how long a sequence that fits on none of `workers` waits for memory: the mean remaining
/// time of their sequences, in full batches.
pub fn predict_memory_wait_seconds(workers: &[&PoolMember]) -> f64 {
    let (mut work_seconds, mut batch_count) = (0.0, 0.0);
    for PoolMember { occupancy, .. } in workers {
        work_seconds += occupancy.remaining_work_seconds;
        batch_count += 1.0 - occupancy.available_tokens / occupancy.capacity_tokens.max(1.0);
    }
    work_seconds / f64::max(batch_count, f64::EPSILON)
}
