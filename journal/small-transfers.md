# Small transfers beside bulk transfers

## Problem

A whole 4 KiB `get`, with its scheduler lookup, had a p99 of 5.3 to 5.8 ms beside one bulk client and
about 20 ms beside four, which keep 100 threads runnable on 16 cores. The target is 5 ms. The figures
below are from `bench-pool --value-size 16MiB --seconds 1 --probe` in the dev profile, one figure for each run.

## Earlier attempts

| Attempt | p99, 1 client | p99, 4 clients |
| --- | --- | --- |
| Tokio yields and event interval 1 | 5.1 to 5.5 | 18 to 22 |
| `sched_yield` after each hashed chunk | 7.4 to 5.0 | 20 to 8 |
| The same, also before each `splice` | 7.4 to 3.8 | 20 to 19 |
| A 4 ms slice for bulk threads | 8.3 to 7.8 | 22 to 21 |

They could not work, because the small get itself ran on bulk threads, in the worker and in the client.

## Threads for small requests

A request for at most 1 MiB now has its own threads and connections on both sides. A worker cannot know
the size of a pool get before it has looked up the values, so each connection starts on an interactive
thread, and its task moves to a bulk thread with the first large reply or put. That needs no change of the
protocol. The control thread would have saved a thread, but would let a tenant delay heartbeats.

By itself this changed nothing (17 ms and 6.5 ms): a get has eight wake-ups, and each can wait for a core.

## Priority of bulk threads

| Bulk threads | p99, 4 clients | p99, 1 client | GB/s beside 16 busy loops, put / get |
| --- | --- | --- | --- |
| Unchanged | 17.0, 17.6 | 6.5, 6.3 | 7.3 / 5.6 |
| Slice of 20 ms | 16.3 | 6.0 | |
| `SCHED_BATCH` | 13.0 | 8.1 | |
| Nice 10; 19 | 6.2; 21.2 | 6.6; 6.2 | |
| `SCHED_IDLE` | 4.6 | 4.3 | |
| Yield every 500 µs | 5.5 | 3.3 | 3.1 / 3.7 |
| Yield every 250 µs | 3.6 | | |
| Yield every 500 µs, nice 5 | | | 1.8 / 1.8 |
| Yield every 500 µs, nice 10 | 2.3 | 2.0 | |
| Yield every 500 µs, `SCHED_IDLE` | 1.4 | 1.8 | |
| Yield and slice of 250 µs | 14.4, 17.7 | | 5.5 / 7.8 |
| Yield and slice of 500 µs, nice 5 | 7.0, 4.9 | | 4.0 / 3.8 |
| Yield every 250 µs, nice 2 | 2.2, 1.9 | | 2.0 / 2.1 |

A scheduler trace with nice 10 showed why priority is not enough. Woken threads, and threads that had
just been preempted, stayed runnable for 4 to 8 ms behind bulk threads, often until a timer tick. A
yield makes the kernel choose again.

The shortest interval was chosen first, and cost one client a tenth of its throughput. The likely reason is
that Linux does not move a thread that ran in the last 500 µs to an idle core. With a release build and
`--one-worker`, medians of three runs for one client and two runs for four:

| Yield interval, nice | One client: GB/s, put / get | Busy cores in gets | p99 beside four clients |
| --- | --- | --- | --- |
| 100 µs, 2 | 16.4 / 21.4 | 8.8 | 1.0, 1.3 |
| 250 µs, 2 | 17.0 / 23.2 | 8.9 | 1.9, 1.9 |
| 600 µs, 5 | 17.8 / 25.5 | 10.8 | 2.3, 2.3 |
| 1 ms, 10 | 19.4 / 24.6 | 10.9 | 3.8, 3.2 |
| None, 0 | 19.4 / 25.8 | 10.7 | 12.0, 15.1 |

The choice is 800 µs and nice 5.

`SCHED_IDLE` is the fastest, but a bulk thread takes the state machine's lock, and must not starve while it
holds it. A yield gives up the rest of a slice, so beside programs that keep every core busy, bulk
transfers get a third of their former throughput. A slice as short as the yield interval avoids that, but
gives bulk threads the earliest deadlines and loses the gain. `transport.deprioritize_bulk` and the
client option of that name therefore turn the mechanism off. It is on by default, because a
serving machine with no idle core misses its deadlines anyway.

## Fetches between workers

Of 1,000 fetches of one block through the request path, beside four bulk clients, 997 took at most 4 ms
with 4 KiB blocks, which use the control thread. With 64 KiB blocks on bulk threads only 734 did, and 935 once
small fetches had their own threads and connections. The rest matched the number of new huge pages, one for
each 32 blocks on each side, so the measurement now prefaults its memory.
