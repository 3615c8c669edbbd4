//! Runs shards side by side, each at most one network delay ahead of the others.
//!
//! A shard publishes its clock after each step. Nothing that it sends later can arrive before that
//! clock plus the least delay to the receiver, so the receiver may run up to that time. There is no
//! barrier, and the history does not depend on the number of shards.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use crossbeam_utils::CachePadded;
use kvfleet_protocol::{Payload, Timestamp};

use crate::fabric::get_fabric_node;
use crate::payload_mode::PayloadMode;
use crate::shard::{Mailbox, Shard};
use crate::topology::NodeIndex;
use crate::{Scenario, Topology};

/// A step takes tens of microseconds, which is too short for a sleep and a wake-up.
const SPINS_BEFORE_YIELD: u32 = 2000;
/// Steps in one network latency. Shorter steps let shards drift further apart before one waits,
/// and move more cache lines between cores (journal/simulator-speed.md).
const STEPS_PER_LATENCY: u32 = 4;
const MAX_SHARD_COUNT: usize = 64;
const MIN_WORKERS_PER_THREAD: usize = 32;
/// From here on, the shards of the scheduler and the gateways set the speed.
const MAX_USEFUL_THREAD_COUNT: usize = 14;

/// Returns the thread count that runs `topology` fastest on `core_count` idle cores. One core in
/// eight is left to the threads that make prompts and check answers.
pub fn choose_thread_count(topology: Topology, core_count: usize) -> usize {
    let useful_count = topology.get_workers().len() / MIN_WORKERS_PER_THREAD;
    (useful_count.min(core_count - core_count / 8)).clamp(1, MAX_USEFUL_THREAD_COUNT)
}

/// Returns the nodes of each shard. The gateways stay together, because they share the clients.
/// From five threads on, they have a shard to themselves, and so do the schedulers.
pub(crate) fn divide_nodes(topology: Topology, thread_count: usize) -> Vec<Range<NodeIndex>> {
    let workers = topology.get_workers();
    let scheduler_count = topology.schedulers as usize;
    let mut starts = match thread_count {
        0 | 1 => vec![],
        2..=4 => vec![0],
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

/// The threads of the shards, and what they share.
pub(crate) struct ShardRunner<P> {
    /// A shard has handled every event before its clock, and delivered what those have sent.
    clocks: Vec<CachePadded<AtomicU64>>,
    inboxes: Vec<CachePadded<Mutex<Mailbox<P>>>>,
    /// By receiver: each other shard, and the least delay of a packet from it.
    senders: Vec<Vec<(usize, Duration)>>,
    step: Duration,
    has_panicked: AtomicBool,
    /// A shard stays on one thread, which keeps its core's cache and its allocator's pages.
    threads: Option<rayon::ThreadPool>,
}

impl<P: Payload + Sync> ShardRunner<P> {
    pub fn new(scenario: &Scenario, node_ranges: &[Range<NodeIndex>]) -> anyhow::Result<Self> {
        let shard_count = node_ranges.len();
        let has_fabric = |shard: usize| {
            scenario.topology.get_domain_count() > 1
                && node_ranges[shard].contains(&get_fabric_node(scenario.topology))
        };
        let get_least_delay = |sender: usize, receiver: usize| {
            if has_fabric(sender) || has_fabric(receiver) {
                return scenario.network.get_fabric_delay();
            }
            // Schedulers come first and workers last, so these two nodes have the least delay.
            let (sender, receiver) = (node_ranges[sender].start, node_ranges[receiver].end - 1);
            (scenario.network).get_least_delay(scenario.topology, sender, receiver)
        };
        let list_senders = |receiver| {
            let senders = (0..shard_count).filter(|&sender| sender != receiver);
            senders
                .map(|sender| (sender, get_least_delay(sender, receiver)))
                .collect()
        };
        let threads = rayon::ThreadPoolBuilder::new()
            .num_threads(shard_count)
            .thread_name(|index| format!("shard-{index}"));
        Ok(Self {
            clocks: (0..shard_count).map(|_| Default::default()).collect(),
            inboxes: (0..shard_count).map(|_| Default::default()).collect(),
            senders: (0..shard_count).map(list_senders).collect(),
            step: (scenario.network.latency / STEPS_PER_LATENCY).max(Duration::from_nanos(1)),
            has_panicked: AtomicBool::new(false),
            threads: (shard_count > 1).then(|| threads.build()).transpose()?,
        })
    }

    /// Handles every event before `limit`. A single shard stops earlier at its `frame_limit`.
    pub fn run_shards<E: PayloadMode<Payload = P>>(
        &self,
        shards: &mut [Shard<E>],
        limit: Timestamp,
    ) {
        let Some(threads) = &self.threads else {
            return shards[0].run_events(limit);
        };
        // Global events have sent these, at the time of every clock.
        for shard in shards.iter_mut() {
            self.deliver_outboxes(shard);
        }
        let shards: Vec<_> = shards.iter_mut().map(Mutex::new).collect();
        let subscriber = &tracing::dispatcher::get_default(Clone::clone);
        let run_shard = |context: rayon::BroadcastContext| {
            let _guard = PanicGuard(&self.has_panicked);
            let shard = &mut *self.lock_spinning(&shards[context.index()]);
            tracing::dispatcher::with_default(subscriber, || self.run_shard(shard, limit));
        };
        // A caller in another Rayon pool would start that pool's next job while it waits here.
        std::thread::scope(|scope| _ = scope.spawn(|| threads.broadcast(run_shard)));
    }

    fn run_shard<E: PayloadMode<Payload = P>>(&self, shard: &mut Shard<E>, limit: Timestamp) {
        let index = shard.index;
        let mut clock = Timestamp(self.clocks[index].load(Ordering::Relaxed));
        // The shard's queue has every packet that arrives before this time.
        let mut horizon = clock;
        let mut received = Vec::new();
        while clock < limit {
            clock = (clock + self.step).min(limit);
            if horizon < clock {
                horizon = self.wait_for_senders(index, clock);
                std::mem::swap(&mut received, &mut self.lock_spinning(&self.inboxes[index]));
                shard.receive_events(&mut received);
            }
            shard.run_events(clock);
            self.deliver_outboxes(shard);
            self.clocks[index].store(clock.0, Ordering::Release);
        }
    }

    fn deliver_outboxes<E: PayloadMode<Payload = P>>(&self, shard: &mut Shard<E>) {
        for (outbox, inbox) in shard.outboxes.iter_mut().zip(&self.inboxes) {
            if !outbox.is_empty() {
                self.lock_spinning(inbox).append(outbox);
            }
        }
    }

    /// Waits until no shard can send `receiver` a packet that arrives before `end`, and returns the
    /// earliest arrival that is still possible. It is not inlined, so that a profile shows the
    /// waiting apart from the work.
    #[inline(never)]
    fn wait_for_senders(&self, receiver: usize, end: Timestamp) -> Timestamp {
        let mut horizon = Timestamp::MAX;
        for &(sender, delay) in &self.senders[receiver] {
            horizon = horizon.min(self.spin_until(|| {
                let earliest = Timestamp(self.clocks[sender].load(Ordering::Acquire)) + delay;
                (earliest >= end).then_some(earliest)
            }));
        }
        horizon
    }

    /// A blocking lock could put the thread to sleep for longer than a step.
    fn lock_spinning<'a, T>(&self, mutex: &'a Mutex<T>) -> MutexGuard<'a, T> {
        self.spin_until(|| mutex.try_lock().ok())
    }

    #[inline]
    fn spin_until<T>(&self, mut poll: impl FnMut() -> Option<T>) -> T {
        let mut spin_count = 0;
        loop {
            if let Some(value) = poll() {
                return value;
            } else if spin_count < SPINS_BEFORE_YIELD {
                spin_count += 1;
                std::hint::spin_loop();
            } else {
                assert!(
                    !self.has_panicked.load(Ordering::Relaxed),
                    "another shard has panicked"
                );
                std::thread::yield_now();
            }
        }
    }
}

/// Ends the other shards' waits if its own shard panics.
struct PanicGuard<'a>(&'a AtomicBool);

impl Drop for PanicGuard<'_> {
    fn drop(&mut self) {
        self.0.fetch_or(std::thread::panicking(), Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_thread_count_is_bounded_by_the_cores_and_the_fleet() {
        let choose_for = |(worker_count, core_count)| {
            let topology = Topology::new(1, 1, worker_count, worker_count);
            choose_thread_count(topology, core_count)
        };
        let cases = [(10, 64), (500, 0), (500, 2), (500, 8), (500, 64)];
        assert_eq!(cases.map(choose_for), [1, 1, 2, 7, 14]);
    }

    #[test]
    fn shards_cover_every_node_once_and_keep_the_gateways_together() {
        let topology = Topology::new(3, 2, 4, 6);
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
