# Scheduling transfers on links of unknown rate

## Problem

Each worker's limiters emulated a device and ordered its transfers by due time. Where the real link was slower, the queue
formed in the kernel, and plans used a rate that was not there. Release 65b9c36 on shaped links, 8+12 at load 0.9,
30 s of warm-up, one run each:

| Links | Good | Of admitted | p99 wait of a small message, out / in |
| --- | --- | --- | --- |
| Half rate, CUBIC, 20 ms buffer | 66.7% | 91.5% | 16 / 21 ms |
| Half rate, BBR, 100 ms buffer | 77.3% | 96.0% | 34 / 79 ms |
| Full rate, limiters off | 96.9% | 98.9% | 11 / 18 ms |
| Half rate by the limiter alone (15 s of warm-up) | 100% | 100% | 0.1 / 0.1 ms |

## The simulated link

Each direction of a link is one time: when its queue will be empty. Sending costs no event, and receiving costs one only
if the packet has to wait. With the old transport at half the rate, this gave 86.4% good and 96.5% of admitted. That is
the right failure, but milder than the real 67 to 77%. The real runs differ by ten points with their buffers, and this
queue neither overflows nor shares a link among connections as TCP does. I did not model either, because the new
transport keeps queues too short for them to matter.

## Ordering

All figures in this section: simulator, 8+12 at a quarter of the rate and load 0.9, homes still striped, 60 s after 15 s
of warm-up, one seed. Every link is about three quarters busy, which is the hard case. The first row is an upper bound,
because the old limiters acted as a switch with endless buffers that serves by due time.

| Design | Good | Good tokens | Of admitted | p99 queue, out / in |
| --- | --- | --- | --- | --- |
| Old limiters, told the rate | 97.9% | 93.5% | 100% | |
| Windows at both ends, each delivery releasing the next slice | 91.2% | 80.3% | 95.2% | 14 / 18 ms |
| The same, told the rate | 92.4% | 81.3% | 96.3% | 12 / 17 ms |
| Pacing at both ends with a loose window, told the rate | 97.7% | 92.9% | 100% | 3 / 10 ms |
| Pacing, with an estimate 8% too high | 81.4% | 67.8% | 83.6% | 13 / 10 ms |
| Pacing, with the median of the samples | 96.0% | 89.2% | 99.0% | 8 / 7 ms |
| Samples from whole backlogs, and plans at 95% of the estimate | 96.5% | 89.6% | 100% | 5 / 7 ms |

I expected windows alone to be enough, since they tolerate a wrong rate. But grants and acknowledgements cross two other
queues, each as long as the window, so a window that keeps the link busy is already too long for control messages. Pacing
empties all four queues. It depends on an accurate rate, so the window-only mode stays as the way to measure.

A grant that a busy holder cannot use wastes its reader's link, so holders announce and withdraw demand. A larger grant in
advance saves messages, but bursts collide: half, one and two slices gave ingress queues of 6, 8 and 18 ms (with priced homes).

Grants travel on the pair's shared connection and count bytes, not blocks. Large blocks therefore need only a send limit
and a progress call in their byte path. With 1 MiB blocks on 1 Gbit/s and 100 ms of buffer, and an initial estimate 23
times too high, the estimates were 934 to 966 Mbit/s and small messages waited 2.2 ms at p99.

## What went wrong with the estimate

| Symptom | Cause | Change and its own effect |
| --- | --- | --- |
| Egress estimates 8 to 16% high | Samples from scattered intervals selected bunched acknowledgements | Whole backlogs only. Also bounding them by the time of their issue, as BBR does, gave 17% low; 0.7 of that time gives 1.00 |
| 94.2% good with 1% loss on shaped links | Each retransmission timeout became a sample | One long silence ends a backlog, and only measuring mode samples. 99.9%, but homes changed in between |
| 46% good with 32+48 processes on 5 cores, against 100% before | Late timers and long round trips left links idle, which lowered estimates, which shrank slices and added messages | Deviation of round trips in the window: 83%. A quantum that grows with timer lateness: 100% |
| Queues of 51 / 59 ms on busy links | That deviation term. Round trips contain other links' queues, so the loop's gain passed 1 | Removed: 7 / 8 ms. Fading it with utilization was stable, but worse than none in most cases. The window is also capped by the least round trip |
| 1% good at a quarter of the configured rate with 20 ms round trips | The overestimate lengthened round trips until no window filled, so nothing was measured | The cap alone: 85%. With growing latency as evidence of a backlog: 92% |
| That evidence, used while pacing, took overload goodput from 63% to 55% | Every link was measuring all the time | It counts only while measuring |
| 95.5% of admitted good after the rate halved | Ten of 16 samples had to be replaced | Three samples off by 1.5 times drop the older ones. With the two rows above: 99.4% |

Timer lateness works where jitter did not because no link queue feeds back into it.

## Slow peers

With 10 of 80 workers at 2% of the rate, healthy workers' estimates fell too. Their transfers with each other are too short
for a backlog, so most of their measured time was with the slow peers. A backlog is now ignored if the link has just been three
times as fast. These are single simulations of 32+48 at load 0.7, where 20 directions are really slow:

| Rule | Estimates below half, at most | p99 TTFT during the fault, and after it |
| --- | --- | --- |
| None | 50 | 542, 648 ms |
| Only for a backlog with one peer | 30 | 386, 390 ms |
| For any backlog (kept) | 26 | 367, 332 ms |
| The same, with all deliveries in the recent throughput | 0 | 351, 321 ms |

The last row is wrong although it looks best. A slice that took 130 ms arrives at once and looked fast, so slow workers never
learned their rate. Only bytes that crossed within 20 ms count now. The rule delays the reaction to a fall of over three times
by up to 1.4 s. Still, when every link of 8+12 fell to a tenth, 87.1% of requests were good with it and 82.3% without.

Shaped links with seeds 44 to 46 and this rule, on a host that took up to 40% of the busy CPU time:

| Links | Good, worst run | Of admitted | Longest p99 wait of a small message |
| --- | --- | --- | --- |
| 100 Mbit/s | 99.84% | 99.97% | 10.2 ms |
| 50 Mbit/s | 99.75% | 99.81% | 14.9 ms |
| 50 Mbit/s at load 2 | 63.3% | 99.13% | 19.2 ms |
| The same for 01f0057, beside seed 44 | 55.5% | 97.67% | 19.4 ms |
| The 30 s after a fall from 100 to 50 Mbit/s | 98.21%; 100% in the other runs | 98.52% | 12.8 ms |
| The same for 01f0057, beside seed 44 | 99.57% | 99.69% | 14.6 ms |

Full-size blocks on 25 Gbit/s, with 1+2 workers and an initial estimate 16 times too high, had 94% of admitted requests good in
one run of 85 requests, against 91% for 01f0057. I did not trace the late ones. [Full-size blocks](full-size-blocks.md) covers
the estimates of links that cores limit.

## Probes

Health probes had bypassed the limiters. In a FIFO, the probes that a partition had held back blocked tokens for over
250 ms when it healed, so they are now flows. They also had 24 blocks, which is 35 ms at a quarter of the rate, and their
wait at the holder counted as network delay. Probing a busy worker then condemned it. On 100 machines with 50 Mbit/s at load
1.05, many healthy prefill workers were degraded and 89% of requests were good. With probes of 8 ms, without that wait, and
with the last four changes above, none was degraded and 98.4% were good.

In one early run with 1% loss, fetches from one worker failed after 7 s and it stayed degraded. It had no debug log, and I
did not find the cause. It did not recur in later runs with loss.

A worker with a slow link is now used at its measured rate where it was degraded before. With 25 of 200 workers at 2% of the
rate, goodput is the same, but p99 TTFT is 0.89 s instead of 0.33 s; priced homes came in between too.
[random-losses.md](random-losses.md#slow-links) has the causes, and the later figure of 0.40 s.

## Results on shaped links

`benchmarks/shaped_links.py --set model.vocab_size=10 OPTIONS -- --http2 --load 0.9 --warm-up 50s --seed SEED`, with seeds 41
to 43. Thirteen clusters of 8+12 shared 32 cores. The host took a part of the CPU during seed 41, which has the worst figures.

| Links | Good, worst run | Of admitted | Longest p99 wait of a small message |
| --- | --- | --- | --- |
| 200 Mbit/s: CUBIC and BBR, 5 and 100 ms of buffer | 100% | 100% | 6.2 ms |
| 100 Mbit/s: the same four | 99.97% | 100% | 7.7 ms |
| 100 Mbit/s, `hot-prefix` | 100% | 100% | 6.7 ms |
| 50 Mbit/s, `hot-prefix`, limiters off | 99.97% | 99.97% | 6.7 ms |
| 200, 100 and 50 Mbit/s mixed | 100% | 100% | 6.7 ms |
| 50 Mbit/s at load 2 | 63.6% | 99.70% | 14.3 ms; 7.1 and 7.4 in the other runs |
| The 30 s after a fall from 100 to 50 Mbit/s | 99.63%; 98.1% in the first 5 s | 99.69% | 8.5 ms |
| The 30 s after the return to 100 Mbit/s | 100% | 100% | |

No admitted request failed. Full-size blocks on 4 Gbit/s with 100 ms of buffer, in one run of 45 uploads that started from an
estimate 100 times too high, were all good, and small messages waited 2.8 ms at p99.

With the full 270 s of warm-up, on seed 11 alone, the share of good requests on shaped links and in the simulator was:

| Links | Load 1.05 | Load 1.10 | Load 1.15 |
| --- | --- | --- | --- |
| 50 Mbit/s | 99.39%, simulated 99.84% | 99.06%, simulated 99.55% | 97.00%, simulated 97.73% |
| 100 Mbit/s | 100%, simulated 99.97% | Simulated 99.62% | Simulated 98.90% |
| 200 Mbit/s | 100%, simulated 100% | Simulated 99.50% | Simulated 99.09% |

At 50 Mbit/s, capacity is load 1.10, and 1.12 by interpolation in the simulator. Release 65b9c36, with its limiter at that
rate, was 95.3% good at load 0.9.

At the other two rates, 8+12 workers of 1ab23a5 ran on separate machines with capped links. Seeds 9310 to 9312 each warmed up for
270 s, and then took each load for 50 s. These are their means, with the capacity by interpolation:

| Links | Load 1.05 | 1.10 | 1.15 | 1.20 | Capacity |
| --- | --- | --- | --- | --- | --- |
| 100 Mbit/s | 99.75% | 99.35% | 98.64% | 96.85% | 1.12 |
| Simulated | 99.94% | 99.36% | 99.04% | 97.78% | 1.15 |
| 200 Mbit/s | 99.94% | 99.22% | 98.71% | 97.18% | 1.12 |
| Simulated | 99.99% | 99.33% | 98.95% | 97.84% | 1.14 |

Single runs are too short to be monotonic: one was 98.55% good at load 1.10 and 99.47% at 1.15.

## Costs

A 400+600 simulation has 42% more events than in release 65b9c36. Three paired runs of 10 s on one thread took 1.24 to 1.36
times the wall time, and 1.27 to 1.41 times the CPU time.

Worker processes send more messages. With 40+60 of them on 5 saturated cores, one run each, the whole cluster took 8% more
CPU than the release, although it moved half the bytes. 99.8% of requests were good against 100%, and p99 TTFT was 1.3 s
against 0.8 s.

Block ranges stay in our own inline set. On the `rangemap` crate, three paired 40+60 simulations with identical histories took
11.3, 13.7 and 13.0 CPU-seconds, against 10.7, 11.1 and 9.6.

## Detailed rules at 6cdf2c10

| Message | From | Meaning |
| --- | --- | --- |
| Demand | The sender | It has bytes ready. It withdraws the demand while more urgent fetches fill its link. |
| Grant | The reader | How many bytes have arrived, and how many may be sent. A reader grants no faster than its link receives, however many workers send to it. |

Bytes move in slices that take `worker.transfer_quantum` (5 ms) on the link, and blocks of 64 KiB or more are divided
for this. A sender may send half a slice before its first grant, so a small fetch takes one round trip. A fetch that
stalls, because of a lost packet or a paused peer, makes way for the others after about 30 ms. A sender that waits
repeats its demand and the reader answers with a grant, so a lost message delays a request's fetch by about 0.1 s.

One connection is no faster than one core. A fetch of more than 16 MiB is therefore divided into streams, each with
its own connection, and a link above about 300 MB/s serves several streams at a time. A stream has at most a sixteenth of
the fetch, and the streams get shorter toward its end, so that the last blocks of a prefill leave in parallel.

On a machine that is short of CPU, timers are late. A worker then lengthens its slices, up to 50 ms, and so needs fewer
messages.

An estimate changes only with a measurement. A sample that disagrees with it, or a queue that forms in spite of pacing,
starts more measurements at once, so a loaded fleet follows a change of its links within a few seconds.
A link that delivers twice its estimate for 0.5 s without giving a sample starts again from the configured rate.

A slow transfer does not always mean a slow link, so two rules limit how far samples lower an estimate:

- **The peer may be slow.** No peer supplies more than four of the samples. A worker also ignores a transfer if its
  link was over three times as fast in about the last second.
- **The cores may be busy.** Above 1 GB/s, other work on the machine can slow a transfer for a moment. Such an estimate
  stays at 80% or more of the highest of the last 16 samples. The configured rate counts as the first sample.

A worker makes test reads of an SSD that it has not measured yet, and every 1 to 8 s while the SSD is below half of its
best or its configured rate.

Plans use 94% of a link's estimate, because a transfer needs both of its ends at the same time.

- Above 1 GB/s, an estimate falls only after about 0.6 s of transfers that fill the link. Until then, plans predict
  long fetches to end too early.
- Plans do not count the time in which an engine reads its blocks from the worker's DRAM. With full-size blocks, the
  simulated engine needs about 10 ms for each GB on 16 cores.
