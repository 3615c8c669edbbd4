# The decision thread's budget at 30,000 admissions a second

## Problem

One process must admit 30,000 requests a second at a p99 under 2 ms, beside 100,000 reports and
100,000 chain events a second from 10,000 workers. It overloaded
([scheduler-driver.md](scheduler-driver.md)). A profile at 15,000 a second, where the decision
thread took 0.92 cores, gave this budget. The last column is from the final profile.

| Cores | At 15,000/s | Scaled to 30,000/s | Now |
| --- | --- | --- | --- |
| Decisions | 0.33 | 0.66 | 0.40 |
| Reports' load and ends of bookings | 0.17 | 0.24 | 0.32 with admissions and wake-ups |
| Admissions and the rest | 0.14 | 0.2 | |
| Queues of 10,000 connections, and remote frees | 0.14 | 0.21 | On the relay |
| Index events | 0.14 | 0.14 | On the relay |
| Sum | 0.92 | 1.45 | 0.72 |

The profile was flat: no function had 5% of the thread. A dependent load takes 23 ns within 4 MB on
this guest, 170 ns within 16 MB, and within 1 GB 379 ns with small pages and 203 ns with huge ones.
So everything that is kept for each worker is a miss. The same binary also took 0.73 and 0.90 cores
in successive runs, as the load on the machine's other cores changed. That variation, not the mean,
made the tail.

## Changes

`examples/load --workers 10000 --rate 30000` on 16 cores, with builds on the other 16. Each row is
one run of 3 or 4 s and includes the rows above, so differences under 20% are not established.
Changes in one row were not measured alone.

| Change | Mean decision, us | Thread, cores | Round trip p99 |
| --- | --- | --- | --- |
| Prefetchable tables and staged prefetching; a relay thread for workers' connections; no chain in a stripe's order | 17.8 | 0.99 | 377 ms |
| Rankings as lists; no block of the decision thread is freed elsewhere; no purging | 16.9 | 0.97 | 145 ms |
| Prefaulted huge pages | 15.7 | 0.94 | 37 ms |
| Instead: all pages huge (`MIMALLOC_ALLOW_THP=2`) | 15.9 | 0.92 | 26 ms |
| Head masks with a period of 48; large slots half full; gateways first for 3 ms | 11.4, 14.3 | 0.73, 0.90 | 12, 138 ms |
| Reports may wait 250 ms; one codegen unit | 14.3 | 0.92 | 45 ms |
| Live events on the relay | 15.8, 13.5 | 0.83, 0.72 | 1.6, 1.3 ms |

- **Tables.** The index's table, whose probe address follows from the key, now also finds workers,
  bookings, demand and ordered stripes. A batch of 24 reports is walked once for each level of
  pointers. Expiring entries are dropped when their shard is full, which replaced two generations of
  maps and their rehashing. An ordered stripe keeps one byte of each key; before, it kept the 2 KB
  chain alive for up to 12 s.
- **Rankings** were B-trees of workers, 5% of the thread. They are now a B-tree of keys with a list
  for each, 2%. Joining a list at a random end failed `ties_break_by_seed`: the first worker was
  nearly always one of the last to join. A joining worker now follows a random member.
- **Head masks** recorded positions modulo 64, where stripes of 24 set 8 bits. A document of 390
  blocks cost 49 probes for its 17 stripes. Modulo 48 they set 2 bits, and it costs 17.
- **Huge pages.** One fault takes 8 to 11 ms in this guest. With all pages huge, a run had a decision
  of over 5 ms and 2,985 suspensions. A thread now allocates the next free chunk, faults it in and
  frees it, and no other range is eligible. About three quarters of the heap end up in huge pages.
  The first attempt asked for exactly 32 MiB, which does not fit a chunk with metadata. The spare
  chunks and the end of purging cost 0.7 bytes a block, and a scheduler keeps its peak memory.
  Background steps over 5 ms during a resync have not recurred; we took them for purges, but
  they may have been heap collections.
- **Live events on the relay** removed the tail. The relay takes an event's misses under the read
  lock and applies 16 in about 5 us under the write lock. Both sides spin first, because a wake-up
  takes ten times as long. Waiting for the lock is 3% of the decision thread and counts in the
  decision time. The state machine hands the events out with a stream number, and the simulator
  applies them at once, so it stays deterministic. Snapshots stay on the decision thread.

A bug appeared on the way: a stream counted as indexed only if a report's events were applied at
once, so with more than 16 events in every report the index never became complete.

## Old against new

Alternating runs with the other cores busy. The old version's workers report every 100 ms too.

| 10,000 workers, 30,000 requests/s offered | Old, 3 s | New, 10 s |
| --- | --- | --- |
| Admitted/s | 26,919, 24,792, 23,618 | 29,979, 30,021, 30,065 |
| Reports read, of 100,000/s | 43,561, 35,133, 28,816 | all |
| Round trip p99, ms | 604, 930, 1,080 | 1.10, 6.99, 1.43 |
| Mean decision, us | 20.6, 23.0, 24.5 | 13.2, 16.3, 14.8 |

In the second new run even the median doubled, to 1.17 ms; we did not find why. Repeated
alternately on a quieter machine, the new version had a p99 of 1.18, 1.12 and 1.31 ms. The old one
had 344, 88 and 1,030 ms, and admitted 27,687, 30,734 and 26,578 a second.

With 1,000 workers on 8 cores, the longest round trip during a resync was 9.9, 28.6 and 6.0 ms,
against 6.3, 4.5 and 15.2 ms in the old runs. That is no gain. Two runs during
development gave 4.7 ms on 8 cores and 2.1 ms on 16.
[scheduler-resync-pauses.md](scheduler-resync-pauses.md) has the traces and a second comparison.

Scheduling quality is unchanged. `rated` at 400+600, seed 7301: 100% good with a p99 TTFT of 0.487 s
at load 1.0; 99.33% at load 1.125, where the old version has 99.28%; 97.75% of the ceiling at load
1.5. `hot-prefix`, seed 7302: 100% good, busiest link 74.8%.

## The decision's p99

The target is 50 us. With 1,000 workers and 3,000 requests a second, the thread sleeps between
bursts. From 14,000 logged decisions, before live events moved:

| p50, p99 in us | Under 100 blocks | 300 to 400 blocks |
| --- | --- | --- |
| Follow-up, after 150 us without a decision | 24, 102 | 44, 131 |
| Follow-up, within a burst | 15, 66 | 36, 89 |
| Upload, after 150 us | 17, 93 | 33, 85 |
| Upload, within a burst | 9, 39 | 22, 63 |

The tail has two causes: cold caches after a sleep, and about 1.7 us for each stripe. Splitting a
prompt is not one. Polling instead of sleeping cut the mean from 23.6 to 16.9 us and the p99 to the
80 us bucket, for 0.7 more cores. It does not reach the target, so it was not kept. One record for
each root ([block-index.md](block-index.md)) would remove two page walks for each stripe, and is
the next thing to try. [scheduler-cold-decisions.md](scheduler-cold-decisions.md) continues this,
and [huge-page-heap.md](huge-page-heap.md) replaces the huge page thread above.
