//! How many workers the decode pool can lose without leaving a sequence with no memory.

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

fn can_hold_sequences(leaving: &[&PoolMember], remaining: &[&PoolMember], margin: f64) -> bool {
    let (mut token_count, mut sequence_count) = (0.0, 0.0);
    for occupancy in leaving.iter().map(|member| member.occupancy) {
        if occupancy.sequence_count > 0 {
            token_count += occupancy.capacity_tokens - occupancy.available_tokens;
            sequence_count += occupancy.sequence_count as f64;
        }
    }
    if sequence_count == 0.0 {
        return true;
    }
    // A sequence needs all of its memory on one worker.
    let mean_tokens = (token_count / sequence_count).max(1.0);
    let receivers = remaining.iter().filter(|member| member.is_healthy);
    let slot_counts = receivers.map(|PoolMember { occupancy, .. }| {
        let free_tokens = occupancy.available_tokens - margin * occupancy.capacity_tokens;
        (free_tokens.max(0.0) / mean_tokens).floor()
    });
    slot_counts.sum::<f64>() >= sequence_count
}
