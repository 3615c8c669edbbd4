# Choosing a prefill worker and a queue position

This describes the planner of 17eee01. [cost-model.md](cost-model.md) says what replaced it.

## Problem

70% of requests compute for 5 ms and the rest for up to 1.25 s, on the same workers. A follow-up
also moves its whole document over two links, and should pin it only briefly.

## Queue order

With one deadline for all, earliest-deadline-first is FIFO. So a job's due time is instead its own
predicted finish plus 10 ms and 8%. A new job takes the position with the least sum of its own
latency and 20 times the lateness that it causes. Short jobs fit in the slack and go first; long
jobs do not and go last. There are no classes and no size threshold.

## Scoring

`cost` adds a price for link time, which grows with the fourth power of the link's load, to the
finish time. `lmetric` multiplies queued and new tokens by the queue length, after LMetric
(arXiv 2603.15202), with blocks to fetch counted as new.

## Measurements

Simulator, `rated`, load 1.0, short runs, 300 ms report delay, 10% jitter, seed 1000. Each row
changes one switch.

| | Good, 40+60 | p99 TTFT, 40+60 | p99 TTFT, 400+600 | Hits, 400+600 |
| --- | --- | --- | --- | --- |
| Default | 100% | 0.644 s | 0.485 s | 69.39% |
| `queue_order = "fifo"` | 94.8% | 2.19 s (completed) | 0.485 s | 69.12% |
| `prefill_scoring = "lmetric"` | 100% | 0.684 s | 0.491 s | 68.86% |

With 400 workers some are always idle, and neither choice matters much. With 40, FIFO makes
follow-ups wait while they pin their documents, and workers reject thousands of reservations. `lmetric` filled the
busiest link to 100% against 76% (seed 1). Slack of 15% instead of 8% did not help (0.78 against
0.76 s).

## Resumed requests

The longest stalls after a decode worker pauses are detection and SSD reads. Giving resumed requests
an early due time and letting them overtake cut the p99 stall on 8+12 at load 0.8 (20 faults each)
from 651 to 590 ms for kills and from 1,093 to 1,019 ms for pauses. Letting their split segments
overtake too cut it, for prefill faults, from 1,093 to 846 ms and from 1,235 to 1,051 ms.
