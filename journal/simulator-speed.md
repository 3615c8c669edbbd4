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

## What bounds it now

At 7 threads, the shards work 32 to 57% of the time and wait for the slowest one in the rest. A
window holds about 25 events for each shard, so one planning decision or one page fault is a large
part of it. The gateway's shard is the busiest, and it cannot be divided while clients may move
between gateways. A longer latency averages more events in a window, but it changes the answer, so
the default stays at 500 us, where the results agree with real processes.

Prompts are made on one further thread and answers are checked on another. Each is a pure function
of an ordered stream.
