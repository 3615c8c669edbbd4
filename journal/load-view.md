# The planner's view of the load

This describes the planner of 17eee01. [cost-model.md](cost-model.md) says what replaced it.

## Problem

Reports are up to 350 ms old, and 3,000 requests/s arrive in the meantime: a thousand decisions on
the same snapshot. A prefill lasts 375 ms on average, so a report alone says almost nothing about
which worker is free now. Decisions must also not scan 1,000 or 10,000 workers.

## Design

- **Prefill** is dead reckoning. The planner keeps each worker's queue with finish times. A report
  replaces the queue as of the time it was written; bookings that the report does not list yet are
  replayed on top with the same insert operation that booked them. Jitter of 10% for each 13 ms
  chunk averages out over a prompt, so the prediction is accurate to a few milliseconds.
- **Decode** is the reported context, plus the unreported bookings. Departures since the report are
  not subtracted here; the forecast counts them (decode-forecast.md).
- **Links** have two figures. The backlog predicts latency. A calendar of 100 ms slots gives the
  load of the surrounding second, which is what the 80% link limit is about.
- **Rankings** are two B-trees of quantized keys (4 ms, 1,024 tokens), with ties in random order. A
  report that does not change the key does not touch the tree. An idle worker keeps its key.
- **Everything is booked from the plan itself**, not from the policy's intermediate results. That
  costs a second look at the holdings, and lets a standby book a shared plan with the same code.
- **Blocks in flight** are found through the keys of blocks 0, 3, 15, 63 and so on: about four map
  entries for a request. Keying by block 0 alone would put every request with a common system
  prompt in one list.

## What went wrong

1. *A count of readers on each booking* was meant to bound the fan-out of blocks in flight. Every
   new booking on the same worker started again at zero. It is now one time on the worker: when its
   booked readers of blocks in flight are done.
2. *Decode workers fetched SSD stripes directly from the holder.* I assumed that the holder shares
   one read between its readers. It does not, so SSD reads doubled (563 of 700 GB/s at 40+60), the
   planner recomputed what it could not fetch in time, and prefill saturated. `rated`, load 1.0,
   short run: 87.6% good and 64.2% hits. With SSD blocks routed through the prefill worker: 100%
   good and 69.2% hits.
3. *DRAM was not booked.* After a step to load 3, follow-ups that wait for SSDs pin most of a
   prefill worker's DRAM (51 GB in a short run), and workers rejected 776 reservations. A price on
   the pinned share alone changed little (721), because the whole pool is then full. Counting SSD
   queues 1.3 and 1.6 times as long as booked gave 627 and 409 rejections, and 99.69% and 99.86%
   of admitted requests good, against 99.53%. The factor is 1.5.
4. *Backlogs only grew.* A report raised a link's or an SSD's backlog but never lowered it. After
   faults, with many cancelled attempts, an idle fleet predicted 100 s and refused half of its
   requests; the simulator's fault seeds found it. A report now caps the backlog at what it and the
   recent calendar explain.

## Decision time

With 1,000 workers, 246 million indexed blocks and 3,000 requests/s, a decision (lookup, policy,
pool and reply) took 28.3 us on average. The profile was cache misses, and loops over stripes times
stripes. Five changes together, not measured alone, gave 23.6 us and moved the p99 from the 100 us
bucket to the 80 us bucket: a channel in one cache line; prefetching of sources and candidates; a
lossy table for blocks in flight, with no removal; one sweep over the stripes; and a worker's
holdings taken from the lookup's list unless that was sampled.

## Detailed rules at 6cdf2c10

| Resource | Booked as | Reconciled by |
| --- | --- | --- |
| Prefill time | A job in a copy of the worker's queue | The reported queue, advanced by the report's age |
| Time of each direction of a link or shared link, SSD read time | Intervals in a calendar, each with the delay after which it would be late | The reported backlog |
| Decode memory | The mean and variance of the attended and of the resident context at 64 future steps, up to 21,000 steps ahead | The reservation, start and end of each sequence |
| DRAM | The blocks that a request pins until its first token | Expiry |
| Blocks in flight | The workers of each plan | Each worker's report that it has finished |

A cancelled plan frees its prefill, link and SSD time and its decode memory at once.

| Quantity | Learned from |
| --- | --- |
| Prefill and decode speed | Each worker's busy time |
| Growth of a token's prefill time with its context | A line fitted to each worker's reports, once it differs significantly from the profile's |
| Output lengths | The probability that an answer ends at each length, from running and ended answers. `max_tokens`, `min_tokens` and `ignore_eos` bound it for one request. With a stop string or stop token, `ignore_eos` does not. |
| Link and SSD speed | The workers' measurements |
| Message delay | The round trip that the gateway measures |
| Margin for errors | 2% of the TTFT target. Each first token that misses its budget adds 2%, up to 25%, and each 500 that do not take 2% off. |
