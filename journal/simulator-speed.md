# Making the simulator fast

The aim is 400+600 workers at 3,000 requests/s at five times real time, which is 67 us for all that
one request causes. Unless noted, figures are times real time for `simulate --prefill 400
--stream-interval 100ms --report-delay 300ms --jitter 10%` over 8 to 40 s from cold caches, on an
8-core AMD EPYC virtual machine. Its host is shared, and equal runs differ by up to 35%.

## One thread is not enough

The first version ran at 0.4 to 0.7. A request caused 130 to 220 events of about 3 us each, and the
profile was flat: no function had more than 5%. Each event wakes a different one of 1,000 workers,
whose state has left the cache since its last event. Nothing in the event loop itself could give a
factor of ten, so the nodes had to run in parallel.

| Design | Verdict |
| --- | --- |
| A serial network and clients, with only the state machines in parallel | Not built. The serial part was estimated at 40 to 80 ms of the 200 ms that a simulated second may take |
| Shards that own their nodes and exchange packets between windows of one network latency | Built |

The shards needed two changes. Connections became per-node state with packets that name them, where
the first version had one shared object for both ends. Events are ordered by time, source node and
that node's own counter, and each node has its own random generator, so the history is the same on
any number of threads; a test checks that. The cost is that packets between two nodes are ordered
across all their connections, which explores fewer interleavings than a real network.

## Each change

| Change | Before | After | Runs |
| --- | --- | --- | --- |
| 8 threads, `mooncake`, on the 32-core development machine | 0.85 | 2.34 | 1 |
| 12 threads, likewise | 0.85 | 2.71 | 1 |
| 7 threads, `kvfleet`, glibc's allocator | 0.65 | 1.40 | 1 |
| mimalloc, at 7 threads: most messages are freed on another thread | 1.40 | 2.77 | 1 |
| Huge pages on top of that | 2.77 | 3.00 | 1 |
| mimalloc with huge pages, on one thread | 0.65 | 0.89 | 1 |
| Clients append chunks to a log, and the checker's thread sorts them into requests | | | Not isolated: smaller stripes added events in the same build |
| A first pass over a token batch in the gateway, so that its cache misses overlap | 2.29, 2.65, 2.76 | 2.66, 2.83, 2.84 | 3, alternating |
| `--latency 1ms` instead of 500 us: p99 TTFT 477 to 481 ms | 2.82, 3.23 | 3.84, 3.26 | 2 |
| `--latency 2ms`: p99 TTFT 489 ms | 2.82, 3.23 | 4.68, 3.44 | 2 |
| `worker.transfer_quantum=50ms` at 1 ms latency: p99 TTFT 489 ms | 3.3 | 4.28 | 1 |
| 13 threads on 16 cores of the development machine, at 500 us and at 1 ms | | 3.70, 4.44 | 1 |

A wrong guess: huge pages alone seemed to do nothing at first (0.58 against 0.56). That run shared
an overloaded machine, so it showed only the noise.

## What bounded the version with a barrier

At 7 threads, the shards work 32 to 57% of the time and wait for the slowest one in the rest. A
window holds about 25 events for each shard, so one planning decision or one page fault is a large
part of it. The gateway's shard is the busiest, and it cannot be divided while clients may move
between gateways. A longer latency averages more events in a window, but it changes the answer, so
the default stays at 500 us, where the results agree with real processes.

Prompts are made on one further thread and answers are checked on another. Each is a pure function
of an ordered stream.

## Removing the barrier

The figures from here on are from 16 cores of the 32-core development machine, while compilers ran
on the other 16. Equal runs differ by up to 25%. Costs are milliseconds for each simulated second,
from `perf record`; five times real time allows each thread 200.

With the barrier and 14 threads, a profile of 30 s from empty caches showed two causes.

| | Scheduler | Gateway | Each of 12 worker shards |
| --- | --- | --- | --- |
| Work | about 140 | 130 | 52 |
| Page faults | up to 72, with the two helper threads' | 32 | 8 |
| Wall-clock time | 340 | 340 | 340 |

A huge page that the host has not backed yet takes about 9 ms to fault in, and every shard waits for
it, so the faults add up as serial time. They cost little when an earlier process has just freed the
same memory, which explains 2.9 and 4.3 for the same binary. The rest was the barrier: a window
costs its slowest shard's time, and holds only 1.5 decisions on average.

Now each shard publishes a clock four times for each latency, and runs up to the least of the other
clocks plus their delay to it. This is conservative parallel simulation with lookahead. A shard that
is briefly slow delays nobody until it is three quarters of a latency behind, and the scheduler
does not wait for the workers at all under a report delay. The history's digest did not change.

| 14 threads, 20 s from empty caches, one run each | Times real time |
| --- | --- |
| Barrier | 4.13 |
| One step for each latency, which is a barrier, with persistent threads, one inbox for each shard and prefaulting | 4.76 |
| 2, 4 and 8 steps | 6.17, 6.02, 6.17 |
| 4 steps without the thread that prefaults the heap | 5.74 |
| 4 steps on 7 threads | 5.82 |

In a later run, 78 ms of page faults were on the helper threads and under 25 on the shards.

| Other changes | Result |
| --- | --- |
| The gateway's timers in a B-tree instead of a binary heap | 21 to 13 ms |
| One short loop for each level of a token batch's cache misses, in the gateway and the clients | 95 to 78 ms; the two profiles are from different runs |
| Prefetching the next 16 reports for the scheduler | None: 179 ms with and without. Removed |
| Prefetching a worker's 2 KB of state before each event | None: 973 ms without and 1,057 with, over all workers. Removed |
| A cheaper `find_pieces` in the store, at 150 ms the workers' largest function | Not built. The guess was that it probes too many start indices, but the time is spread over seven dependent cache misses |

| Threads | Times real time |
| --- | --- |
| 400+600, a short run from 25 to 45 s: 10; 14; 16 | 6.04, 5.43; 6.37, 4.98; 3.94, 3.75 |
| 80+120: 1; 3; 5 | 15; 20; 27 |
| 40+60: 1; 3; 5 | 25; 43; 47 |

With a shard on every core, the threads that make prompts and check answers preempt a shard, and all
the others wait. Hence the default: a thread for each 32 workers, on seven eighths of the cores, up
to 14.

## What bounds it now

With full caches, after the 270 s warm-up of a short run, at 4.55 times real time under the profiler:

| Thread | ms for each simulated second | us for each request |
| --- | --- | --- |
| Scheduler | 137 | 46 |
| Gateway and clients | 147 | 49 |
| 12 worker shards together: store 476, worker 343, allocator and copies 376, simulator 145 | 1,350 | 450 |
| Prompts and answer checks | 135 | 45 |

The scheduler and the gateway are one state machine each, so they allow at most 6.8 times real time.
The worker shards take 88 to 156 ms each. Which ones are slow changes during a run, so the cause is
probably the speed of their virtual cores, and a static division cannot balance it. The remainder is
waiting: requests arrive at random, and one latency of slack averages only a few of them.

Alternating runs on unseen seeds, from empty caches on 16 cores: 3.05, 3.24 and 3.40 before these
changes with `--threads 7`, and 5.86, 6.98 and 6.46 after them with the default. That includes a
cheaper scheduler and 22% fewer events from the workers. With full caches: 5.01, 3.93 and 4.89, and
4.24, 4.14 and 5.04 for the same histories an hour later. So the aim is missed with full caches.
