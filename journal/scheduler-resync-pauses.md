# What the slowest decisions of a resync wait for

## Problem

A resync of all workers must delay no decision by more than 5 ms. On 8 cores of a busy machine the
longest round trips were 9.9, 28.6 and 6.0 ms, against 6.3, 4.5 and 15.2 ms before the relay thread
and huge pages ([scheduler-budget.md](scheduler-budget.md)). We suspected a regression.

## Old against new

`examples/load --seconds 6`, alternately on 16 cores, with a load average of 14 to 21. Old is
d9cc2cd with its own load example, and new is 173a7bc with seeds 811 to 813.

| | Old | New |
| --- | --- | --- |
| Longest round trip in 6 s without a fault, ms | 2.78, 1.30, 4.30 | 2.09, 4.32, 1.06 |
| The same while 100 workers are lost | 3.13, 8.29, 4.01 | 4.03, 3.24, 2.55 |
| The same during the resync | 4.86, 5.07, 5.73 | 5.68, 5.09, 2.30 |
| Round trip p99 during the resync, ms | 1.04, 0.78, 0.72 | 1.16, 2.05, 0.60 |
| Duration of the resync, s | 6.2, 6.9, 5.6 | 5.0, 4.8, 4.4 |
| Decision p99 without a fault, us | 100, 100, 80 | 80, 80, 80 |

The maximum shows no regression, and both versions miss the target in two of three runs. The p99
was worse in two new runs.

## Traces

A temporary line in the load example printed the monotonic time of each round trip over 3 ms. We
matched those with `perf record -k mono -e sched:sched_switch -e sched:sched_waking -e cpu-clock`,
sampled each millisecond. Five resyncs had maxima of 2.74, 3.24 and 3.08 ms on 16 cores, and 2.98
and 3.73 ms on 8.

- **Heap collection.** In all four stalls over 3 ms during those resyncs, the decision thread was in
  `mi_theap_collect_ex`. After every 10,000 slow-path allocations, mimalloc visits each page of the
  thread that is not full. That takes 2 to 4 ms with the index, about once a second in a resync.
- **Wake-ups.** Outside a resync, the gateways' thread or a load generator's thread was runnable for
  3 ms behind another thread. In the last run of the next table they waited 2 to 4.3 ms for an idle
  vCPU, which points to the host. Two of that run's four stalls coincided with page zeroing on
  another vCPU, apparently by our huge page thread. We did not establish a connection.
- **Not seen** in the stalls that we examined: the index lock, a table rebuild, a page fault on the
  decision thread, or the kernel's `kdamond`, which can hold a core of this guest for 13 to 26 ms.

No trace caught a resync's round trip of over 5 ms. A collection plus a slow wake-up would explain
5 to 6 ms. It does not explain the 28.6 ms: that run had no decision over 0.2 ms and no background
step over 5 ms.

## Options

`MIMALLOC_GENERIC_COLLECT` sets the interval. One traced run each, except for the default:

| Slow-path allocations between collections | Collections seen in the resync | Longest round trip, ms | Longest background step, ms |
| --- | --- | --- | --- |
| 1,000 | About 20, up to 4 ms each | 3.76 | 2 to 5 |
| 10,000, the default | 3 or 4, up to 4 ms each | 2.74 to 3.73 | 2 to 5 |
| 1,000,000, the maximum | None | 2.29 | Under 1 |
| 60,000 | None | 3.28; 5.11 while 100 workers were lost | Under 1 |

A shorter interval does not shorten the pause, so its length follows mostly from the page count.

A longer interval only moves the collection past the end of the benchmark, so we did not change it.
We planned to move the index out of the decision thread's heap instead, which proved unnecessary.

## The cause and the fix

mimalloc abandons a thread's full pages, and a collection does not visit those. But when the thread
frees a block in one, it takes the page back, by default without a limit. The sweep after the loss of
workers frees blocks all over the index, so the decision thread came to own much of it.

`MIMALLOC_PAGE_MAX_RECLAIM=16` bounds those pages for each size. Other pages stay abandoned, and
whichever thread frees a block in one collects it at once. That also covers the relay's frees. The
longest background step of a resync fell from between 2 and 5 ms to under 1 ms in three of the next
four runs. The fourth, under `perf` in its first phase and on a busy guest, had one under 2 ms. The
huge pages of [huge-page-heap.md](huge-page-heap.md) came in the same build.

On the idle guest, the longest round trip of a resync was then 1.3 ms. On 8 cores of a busy one it
was 4.4 and 4.9 ms, with no decision over 1 ms, so the rest is probably the wake-ups above.

Of six later resyncs on the idle guest, three had longest round trips of 1.3 to 2.0 ms. The other
three ran in succession a few minutes earlier and had 12.0, 14.5 and 6.4 ms, with no decision over 1 ms
and no background step over 2 ms. Their phases without a fault had a round trip p99 of 1.8 to 2.4 ms
instead of 0.6 to 0.8, and maxima of 4.9 to 9.8 ms. We suspect the host, but had neither a trace nor
the steal time of those runs.
