# The scheduler's threads, and what a decision costs

[scheduler-budget.md](scheduler-budget.md) continues this entry, and has the present design.

## Problem

The targets are a decision p99 under 50 us with 246 million blocks indexed, 30,000 admissions a
second with 10,000 workers at a p99 under 2 ms, and no decision delayed by more than 5 ms when 100
workers are lost or all resync. **The first two are not met, and the third only at p99:** in four
runs the longest round trip was 3.2 to 6.3 ms during the loss and 4.4 to 7.0 ms during the resync,
where a background step over 5 ms remains unexplained. In steady state it was 1.6 to 12.1 ms.

`crates/scheduler/examples/load` drives a real `kvfleet scheduler` over loopback with synthetic
workers and gateways. The machine is a 32-vCPU AMD EPYC guest. The runs had 16 vCPUs, while builds
and simulations loaded the other 16 and the shared L3 cache; the time to fill the index varied by a
third between runs. Each row below is one run, so differences under about 20% are not established.

## Changes

1,000 workers, 3,000 requests, 20,000 reports and 100,000 events a second, 60 million blocks.

| Change | Mean decision, us | p99 bucket, us | Decision thread, cores | Socket threads, cores |
| --- | --- | --- | --- | --- |
| First version: one runtime of 4 threads for all sockets | 39.5 | 200 | 0.57 | 1.08 |
| Instead: glibc with huge pages | 40.5 | 200 | 0.58 | 1.00 |
| Index prefetching; reports read in 2 ms batches; a thread for gateways | 29.3 | 200 | 0.36 | 0.74 |
| mimalloc with small pages; reports prefetched | 28.2 | 100 | 0.33 | 0.71 |
| Instead: mimalloc with huge pages | 21.7 | 80 | 0.25 | 0.66 |
| One report thread with 4 ms batches; plans freed where they were allocated | 27.0 | 100 | 0.36 | 0.66 |

- **Waking threads cost more than the work.** Each report woke a socket thread and then the decision
  thread. A report thread now sleeps before it parks, so reports arrive in batches. What remains is
  mostly kernel time, about 12 us for each message.
- **Huge pages are off for nodes.** They cut the mean decision by a quarter, but every run with them
  had a decision of over 5 ms. In the cleanest pair the longest round trip was 9.8 ms with them and
  1.2 ms without. We take those for page faults of a growing heap. Where the host backs guests with huge
  pages, `MIMALLOC_ALLOW_THP=2` is worth a try. `simulate` sets it for itself.
- **mimalloc** first seemed to give the whole gain from 29 to 23 us. That run had huge pages on, which
  is its default; with small pages the mean hardly moved, and only the p99 bucket did. An idle worker grew from
  1.1 to 1.4 MB.
- **Gateways need their own queue.** With one bounded channel and 10,000 workers, a gateway's
  connection waited for room behind every worker, and a plan took 7 s although the loop served plans
  first. A second channel brought the median back to 0.6 ms.
- **Two stalls were single large frees or copies:** a map that dropped a whole generation of chains
  in one call, and the index's free list growing as one vector.
- **The decision log searched backwards** for the plan that a gateway admitted, which took 8% of the
  thread once replies lagged. State changes are now appended, and joined when someone asks.
- Prefetching across a batch of 16 reports, the planner's own prefetching and the retention of sent
  plans are each within the noise of these runs.

## What bounds it

The profile is flat. A decision is about 100 cache misses of 260 ns, spread over the index, the
holders' and candidates' load records, the bookings and the pool's maps. Its p99 is three times its
mean; we did not find which requests make that tail.

With 10,000 workers that report every 100 ms, the decision thread is the limit. It admitted 20,000
requests a second with none refused, at a p99 of 15 ms and while it fell behind on reports. At 30,000
it overloads. A request then needs about 22 us for the decision and, by the profile, half as much again
for its three pool orders, its admission and the end of its booking.

Not tried, in order of promise:

1. Hand messages for workers to another thread in batches: sending was 6 to 12% of the thread.
2. Apply index events on a second thread, with a copy of the index or sequence locks: 30% of the time
   for reports.
3. Prefault huge pages on a background thread, to keep their gain without the stalls.
