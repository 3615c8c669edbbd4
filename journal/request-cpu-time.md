# The CPU time of a request

## Problem

All nodes together spent 18 to 19 ms on a request in `bench --prefill 40 --short-run --warm-up 15s --duration 25s`, and the aim was 14 ms.
Commit 49d3542 had taken about 40% less.

## Where it goes

`perf` on 16+24 workers at 120 requests/s, on four cores of a busy machine, one run each. Figures are for one offered request.
49d3542 ran with `--stream-interval 100ms`, and was 89% good.

| | 49d3542 | e4a76537 |
| --- | --- | --- |
| Workers: user and kernel, ms | 4.2, 3.1 | 8.6, 4.7 |
| Workers: sends, reads, calls of `epoll_wait` | 71, 52, 85 | 130, 102, 115 |
| Workers: us for each send | 103 | 103 |
| Gateway: user and kernel, ms | 1.6, 1.4 | 2.4, 1.7 |
| Gateway: writes to clients | 71 | 86 |
| Three schedulers: user and kernel, ms | 1.0, 0.7 | 2.1, 0.9 |

The workers have three quarters of the difference, and their time follows their messages. No function takes over 4% of it: each message wakes a process with cold caches.
A log of every send showed what a request's messages are: 29 slices of blocks, 37 grants, 10 demands, 6 fetch requests, 6 batches of tokens and 20 reports.
Grants and demands came with [link scheduling](link-scheduling.md), which serves links of unknown rate. A link that is a quarter busy seldom completes a
sample, so it is nearly always measuring, in half slices.

## Changes

| Change | Its own effect |
| --- | --- |
| From 64 workers on instead of 128, schedulers ask for a report every 100 ms, and standbys every 200 ms | The schedulers take 1.4 to 1.7 ms instead of 2.0 to 2.2. Nothing changes for a fleet of 128 or more. |
| A connection writes a demand or a grant one turn of the runtime later, together with what follows it | It saved -0.15, 0.23 and 0.10 ms, which is within the noise. |
| A thread's connections share one write buffer, instead of growing one from 1 KiB for each write | It saved 0.03, -0.05 and 0.20 ms, also within the noise. Growing and shrinking it had been 3% of the workers' samples. |

The last two are from four variants that ran at once on 8 cores each, while the host withheld much CPU time. Late timers lengthen slices, which hides some of their gain.
With 26+39 simulated workers at load 1.15, three seeds were 99.55, 98.75 and 99.29% good with the old reports, and 99.52, 98.75 and 99.47% with the new ones and the larger advance grant below.

The benchmark on 32 idle cores, alternating with 0.5.0. Every run was 100% good, and the p99 TTFT of each pair was within 23 ms.

| Seeds | 0.5.0, ms | After, ms |
| --- | --- | --- |
| 81 to 83 | 18.05, 18.20, 19.23 | 16.69, 17.73, 19.72 |
| 71 to 73, with the larger advance grant | 18.68, 17.84, 18.16 | 16.58, 17.34, 16.43 |

So the aim is missed, and one pair was worse. The bug fixes of 0.6.0 were not compared with 0.5.0 alone. With all these changes off, they took 17.8 to 18.7 ms in the runs on 8 cores.

## What stands in the way

The size of a slice. Each way to fewer messages that I tried costs latency or robustness. Simulator, 16+24 workers at load 1.0, one seed. Inputs are a request's timers, slices, grants and demands:

| Variant | Inputs | p99 TTFT, ms | p99 admission, ms | Verdict |
| --- | --- | --- | --- | --- |
| Unchanged | 128 | 903 | 11.6 | |
| The time between measurements doubles, up to 8 s | 129 | 904 | 9.1 | No gain |
| A link with a confirmed rate measures only after 15 ms of backlog | 132 | 893 | 9.9 | No gain: pacing trades messages for timers |
| An acknowledgement waits for the next paced grant | 125 | 902 | 11.3 | A small gain, for delayed round trips |
| An idle link grants a whole slice in advance (a0b13b95) | 111 | 886 | 12.6 | Reverted, see below |
| Whole slices while measuring | 113 | 979 | 16.3 | Longer queues |
| The last two together | 90 | 1,046 | 16.1 | The same |

The larger advance grant saved 0 to 2% on real processes, and kept the capacity at load 1.15 and on links of a quarter of the rate. But when one worker's link
fell to 1 or 2%, 13 admitted requests failed in eight simulations instead of 7, and `a_slow_link_causes_refusals_until_it_recovers_and_no_longer` failed.

Not built: passing replies between a connection and the state machine without a task for each stream. Channels, task switches and their cancellation tokens are about 8% of the workers' time.

## After the fixes of limits, deployments and lifetimes

The same benchmark on 32 idle cores, alternating 5bd5350c and 2eb447a1, gave 18.1 and 17.8 ms, 17.9 and 21.2 ms, and 23.0 and 20.9 ms.
The host withheld CPU time in the fourth and fifth runs, and the difference is within that noise. Every run was 100% good, with a p99 TTFT of 693 to 715 ms.

## The total against 0.5.0

The same benchmark with `--seed 431` on 32 idle cores, alternating 4dbde009 and dd053d54 four times. That covers the fixes and the speed changes of 0.6.0 together,
except for a few later fixes outside this workload's path. Every run was 100% good.

| | 0.5.0 | 0.6.0 |
| --- | --- | --- |
| CPU time of all nodes for a request, ms | 18.6, 18.8, 19.3, 19.2 | 18.0, 16.6, 19.7, 17.2 |
| p99 TTFT, ms | 573 to 587 | 563 to 581 |
| Memory of the 100 workers, MB | 1,218 to 1,222 | 1,405 to 1,408 |
| Memory of the gateway, MB | 219 to 220 | 232 to 242 |

The host withheld CPU time in the third pair. So a request costs no more CPU time, and each worker takes 1.9 MB more memory. Each fix's own cost is in its file in [bugs/](bugs).
