//! Runs shards side by side, in windows of one network latency.
//!
//! Nothing that a node sends in a window can arrive within that window, so the shards exchange
//! packets only between windows. The history does not depend on the number of shards.

use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use kvfleet_protocol::Timestamp;

use crate::Topology;
use crate::fidelity::Fidelity;
use crate::shard::{Mailbox, Shard};
use crate::topology::NodeIndex;

/// A window takes tens of microseconds, which is too short for a sleep and a wake-up.
const SPINS_BEFORE_YIELD: u32 = 2000;
pub(crate) const MAX_SHARD_COUNT: usize = 64;

/// Returns the nodes of each shard. The gateways stay together, because they share the clients.
/// From four threads on, they have a shard to themselves, and so do the schedulers.
pub(crate) fn divide_nodes(topology: Topology, thread_count: usize) -> Vec<Range<NodeIndex>> {
    let workers = topology.get_workers();
    let scheduler_count = topology.schedulers as usize;
    let mut starts = match thread_count {
        0 | 1 => vec![],
        2 | 3 => vec![0],
        _ if thread_count >= 4 * scheduler_count => (0..=scheduler_count).collect(),
        _ => vec![0, scheduler_count],
    };
    let worker_shard_count =
        (thread_count.clamp(1, MAX_SHARD_COUNT) - starts.len()).min(workers.len());
    let first_worker = if starts.is_empty() { 0 } else { workers.start };
    starts.push(first_worker);
    starts.extend(
        (1..worker_shard_count)
            .map(|index| workers.start + workers.len() * index / worker_shard_count),
    );
    let ends = starts.iter().skip(1).chain([&workers.end]);
    starts
        .iter()
        .zip(ends)
        .map(|(&start, &end)| start..end)
        .collect()
}

/// One shard's progress, on a cache line of its own. Arrays are indexed by the round's parity,
/// because a shard may be one round ahead of another.
#[repr(align(128))]
#[derive(Default)]
struct Progress {
    round: AtomicU64,
    next_times: [AtomicU64; 2],
}

#[repr(align(128))]
struct SharedMailbox<P>(Mutex<Mailbox<P>>);

struct Exchange<P> {
    progress: Vec<Progress>,
    /// By parity, receiver and sender.
    mailboxes: Vec<SharedMailbox<P>>,
    has_panicked: AtomicBool,
}

impl<P> Exchange<P> {
    fn lock_mailbox(
        &self,
        parity: usize,
        receiver: usize,
        sender: usize,
    ) -> std::sync::MutexGuard<'_, Mailbox<P>> {
        let shard_count = self.progress.len();
        let mailbox = &self.mailboxes[(parity * shard_count + receiver) * shard_count + sender];
        mailbox
            .0
            .lock()
            .expect("no shard panics while it holds a mailbox")
    }

    /// Waits until every shard has reached `round`, and returns the earliest of their next times.
    /// It is not inlined, so that a profile shows the waiting apart from the work.
    #[inline(never)]
    fn wait_for_round(&self, round: u64) -> Timestamp {
        let wait_for_shard = |progress: &Progress| {
            let mut spin_count = 0;
            while progress.round.load(Ordering::Acquire) < round {
                spin_count += 1;
                if spin_count < SPINS_BEFORE_YIELD {
                    std::hint::spin_loop();
                } else {
                    assert!(
                        !self.has_panicked.load(Ordering::Relaxed),
                        "another shard has panicked"
                    );
                    std::thread::yield_now();
                }
            }
            progress.next_times[round as usize % 2].load(Ordering::Relaxed)
        };
        Timestamp(
            self.progress
                .iter()
                .map(wait_for_shard)
                .min()
                .unwrap_or(u64::MAX),
        )
    }
}

/// Ends the other shards' waits if its own shard panics.
struct PanicGuard<'a>(&'a AtomicBool);

impl Drop for PanicGuard<'_> {
    fn drop(&mut self) {
        self.0.fetch_or(std::thread::panicking(), Ordering::Relaxed);
    }
}

/// Handles every event before `limit`. A single shard stops earlier at its `frame_limit`.
pub(crate) fn run_shards<E: Fidelity>(shards: &mut [Shard<E>], limit: Timestamp) {
    let shard_count = shards.len();
    let exchange = &Exchange {
        progress: (0..shard_count).map(|_| Progress::default()).collect(),
        mailboxes: (0..2 * shard_count * shard_count)
            .map(|_| SharedMailbox(Mutex::default()))
            .collect(),
        has_panicked: AtomicBool::new(false),
    };
    let subscriber = &tracing::dispatcher::get_default(Clone::clone);
    std::thread::scope(|scope| {
        for (index, shard) in shards.iter_mut().enumerate().rev() {
            let mut run = move || {
                tracing::dispatcher::with_default(subscriber, || {
                    run_shard(shard, index, exchange, limit)
                })
            };
            if index == 0 {
                run();
            } else {
                let thread = std::thread::Builder::new().name(format!("shard-{index}"));
                thread
                    .spawn_scoped(scope, run)
                    .expect("cannot start a thread for a shard");
            }
        }
    });
}

fn run_shard<E: Fidelity>(
    shard: &mut Shard<E>,
    index: usize,
    exchange: &Exchange<E::Payload>,
    limit: Timestamp,
) {
    let _guard = PanicGuard(&exchange.has_panicked);
    let latency = shard.setup.scenario.network.latency;
    let others = || (0..exchange.progress.len()).filter(|&other| other != index);
    for round in 1.. {
        let parity = round as usize % 2;
        for receiver in others() {
            if !shard.outboxes[receiver].is_empty() {
                std::mem::swap(
                    &mut *exchange.lock_mailbox(parity, receiver, index),
                    &mut shard.outboxes[receiver],
                );
            }
        }
        let progress = &exchange.progress[index];
        progress.next_times[parity].store(shard.take_next_time().0, Ordering::Relaxed);
        progress.round.store(round, Ordering::Release);
        let start = exchange.wait_for_round(round);
        for sender in others() {
            shard.outboxes[index].append(&mut exchange.lock_mailbox(parity, index, sender));
        }
        shard
            .queue
            .push_batch(&mut shard.outboxes[index], start + 2 * latency);
        if start >= limit || shard.frame_count >= shard.frame_limit {
            return;
        }
        shard.run_window((start + latency).min(limit));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shards_cover_every_node_once_and_keep_the_gateways_together() {
        let topology = Topology {
            schedulers: 3,
            gateways: 2,
            prefill_workers: 4,
            decode_workers: 6,
        };
        for thread_count in 0..100 {
            let shards = divide_nodes(topology, thread_count);
            assert!(
                shards.len() <= thread_count.max(1) && shards.iter().all(|nodes| !nodes.is_empty())
            );
            assert!(
                shards
                    .iter()
                    .any(|nodes| nodes.contains(&3) && nodes.contains(&4))
            );
            assert!(shards.into_iter().flatten().eq(0..15));
        }
    }
}
