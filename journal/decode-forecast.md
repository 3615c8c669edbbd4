# Filling decode memory

This describes the planner of 17eee01. [cost-model.md](cost-model.md) says what replaced it.

## Problem

In overload, goodput follows the running context: 97% of the ceiling needs about 3.7 million of each
worker's 4 million tokens. But the scheduler's figure for a worker includes prompts that are still
in prefill (about 3% in `rated`) and sequences that ended after the report (another 3%). And a
200,000-token prompt needs that much free memory on one worker.

## Forecast

A worker may be booked beyond its free memory by what it frees between its last report and the
latest start of the new sequence. Each running sequence ends in that time with a probability from
the learned hazard at its length, or certainly or not at all where its limits decide. A sequence
that outruns the forecast makes a later one wait for memory; it is never interrupted.

Simulator, 40+60, short runs, 300 ms report delay, seed 1000, load 1.5:

| `decode_forecast` | `rated`: of the ceiling | good, of admitted | `decode-bound`: of the ceiling | good, of admitted |
| --- | --- | --- | --- | --- |
| `none` | 96.5% | 99.99% | 98.6% | 100.00% |
| `hazard` (mean less 2.3 deviations) | 97.2% | 99.95% | 99.5% | 100.00% |
| `mean` | 95.0% | 97.93% | 66.2% | 67.48% |

The gain is under a point, and in `decode-bound` within the noise (98.6% against 98.5% at 400+600).
One worker sees too few departures in two seconds to count on many of them. With 1.8 deviations
(seed 1), goodput was the same and 99.89% of admitted requests were good.

**A wrong turn.** The first estimator learned from ended sequences only. A new scheduler then sees
only short answers, overstates the hazard and overbooks: in the first 100 s of `decode-bound` at
load 3, 93.2% of admitted requests were good and workers rejected 2,449 reservations. Counting the
tokens of running sequences every 32 steps gave 100% and none.

## Packing

| `decode-bound`, load 1.5 | Of the ceiling | Worst length bucket | Overall good |
| --- | --- | --- | --- |
| `least-loaded` | 98.2% | 27.0% | 87.2% |
| `best-fit` | 99.5% | 74.0% | 77.4% |

Spreading evenly leaves every worker the same small gap, which only short prompts fit.

**A wrong turn.** Best fit above 92% occupancy moved all free memory to a few nearly empty workers.
Throughput is concave in the batch, and those workers' links saturated when they filled. Best fit
now starts only when no worker has room for 1.5 of the longest recent prompts.

## Set point

`decode-bound`, load 1.5, seed 1. The pressure rises from 0 to 1 over this range of occupancy:

| Range | Of the ceiling | Good, over 150k tokens | Good, overall |
| --- | --- | --- | --- |
| 0.945 to 1.0 | 97.3% | 74.9% | 74.0% |
| 0.96 to 1.015 | 98.0% | 66.8% | 76.8% |
| 0.975 to 1.02 | 98.2% | 31.9% | 88.7% |

It is 0.955 to 1.01.

## A worker that starts empty

It is the least loaded by far, so it received at 88% of its link rate for a second (40+60, load
1.0). With four times the price on decode ingress, that is 68%. Load 1.0 keeps its p99 TTFT (0.646
against 0.644 s), and overload its goodput (`rated` 97.4% against 97.2%, `decode-bound` 98.6%
against 99.5%, at load 1.5).

## Detailed rules at 6cdf2c10

**Decode.** A sequence may wait for memory that running ones are very likely to free in time (1.8
standard deviations), and is admitted only if the batch will not outgrow the memory during its answer.
In a nearly full pool the tightest fit is taken, which keeps room for long prompts. If a sequence has not started
a quarter of the TTFT target after its predicted time, its memory counts as taken until it does, so that shorter prompts
cannot starve it.

**Shared prefixes.** A prefix is resident once, until its last reader on that worker ends. A further reader is priced by
the step time that it adds, so the questions about one document gather, and a hot prefix mixes with other prompts on every
worker. A batch grows until its step takes 96% of the token interval target, but exceeds the memory's size only while the
other workers have the step time to take over its shared context.

A sequence that would wait for the cheapest worker goes instead to one with over half of its memory available, if that meets
its budget. It may then be slower, but later readers of its prompt have two workers.
