# Splitting long prompts

This describes the planner of 17eee01. [cost-model.md](cost-model.md) says what replaced it.

## Problem

About 1% of `rated` requests are 200,000-token uploads, which take 1.25 s on one worker. No queue
order can bring the p99 TTFT below that. Splitting can, but costs 10% more compute on a pool that is
87% busy.

## Design

The overhead is the same for two segments as for eight, so the threshold decides the cost and the
segment count only the latency and the link time. The planner takes the fewest segments that meet
`split_target`. A segment can pass its own blocks on only once it has all earlier ones, so equal
segments would leave later workers waiting. Letting each segment end later by its own transfer time
makes the lengths grow by 12% each. The total is linear in the first segment's end, so the schedule
has a closed form, also for workers with different speeds and queues. A cold million-token prompt on
8+12 takes 1.26 s, against 6.28 s unsplit.

## Measurements

Simulator, `rated`, short runs, 300 ms report delay, 10% jitter, seed 1000.

| `split_mode` | p99 TTFT at load 1.0, 400+600 | The same, 40+60 | Goodput at load 1.5, 400+600 | p99 TTFT of admitted there |
| --- | --- | --- | --- | --- |
| `never` | 1.296 s | 1.304 s | not run | not run |
| `always` | 0.485 s | 0.955 s | 91.5% | 0.585 s |
| `adaptive` | 0.485 s | 0.644 s | 97.9% | 1.590 s |

`adaptive` splits a prompt only if it computes 2.5 times as long as the shortest queue, and not in
overload. The overhead so fades as the load rises, and capacity is not lost.

Tuning on 40+60 (seed 1, 48-block stripes): targets of 450, 520 and 600 ms, factors of 1.5, 2.5 and
4, and aiming at 70% of the target all gave a p99 between 0.73 and 0.79 s. I had expected these to
matter. In a fleet of that size the tail comes from episodes of queueing, and splitting more makes
them longer. What helped was less work: with 24-block stripes the pool lost fewer blocks, and the
p99 fell to 0.665 s. At 400+600 there is almost no queueing and the p99 is the target plus 35 ms, so
the target is 450 ms.

**A wrong turn.** `split_target` at first also decided when a slow fetch is recomputed. A target of
300 ms then cut hits from 69.2% to 67.5% and raised the p99 from 0.61 to 0.78 s. Recomputation now
has its own threshold and needs an idle worker.
