# Recovery after large faults

## Problem

Eleven fault seeds kept every promise and missed the recovery check: from 10 s after the last fault, fewer than
80% of the arrivals completed. Eight of them still failed on release 0.2.0. Counting each second's plans,
refusals and computed tokens, for new and for resumed requests apart, showed four causes.

| Cause | Seeds |
| --- | --- |
| A pause of all workers for over 2 s made gateways drop every stream, although there was no other worker | 700527 |
| A backlog of resumed streams kept 55% of prefill for 20 s. A deletion had emptied the cache, so each needed its whole prompt computed | 700944, 702193, 703065 |
| An empty pool waited for its donors' answers to end ([elastic roles](elastic-roles.md)) | 305533 |
| A restarted scheduler predicted 1,666 output tokens for answers of 400 | 306933 |

704694 and 709859 passed after the first changes, and were not traced.

The last cause was a sampling bias. A worker's first report replays its running sequences, and their earlier tokens
counted as exposure, without the ends of the sequences that had run beside them. The interval between refreshes grows
with the estimate, so the error outlasted the run. It caused refusals, and moved workers to decode.

## Options for the backlog

| Option | Verdict |
| --- | --- |
| All of prefill for resumed streams | Not built. In 702193 the backlog was about 11 s of the whole pool, and the follow-ups of requests refused meanwhile would be uncached |
| Fail the backlog | Not built: it can complete in idle time |
| A token bucket: 55% for 3 s of the pool, then 10%, and idle workers for free (chosen) | One crashed worker never empties the bucket |

A stream that has waited for seconds is no longer good, and a new request still can be.

## Results

Share of the healed phase's arrivals that completed:

| Seed | 0.2.0 | Streams stay on a paused fleet; quick refill | And the bucket | And the length estimate, and the role changes |
| --- | --- | --- | --- | --- |
| 700527 | 49% | Passes | 100% | 100% |
| 700944 | 79% | 79% | 100% | 98% |
| 702193 | 48% | 48% | 99% | 99% |
| 703065 | 71% | 65% | 88% | 88% |
| 704694 | 72% | Passes | 100% | 95% |
| 709859 | 66% | Passes | 94% | 96% |
| 305533 | 19% | 100% | 100% | 100% |
| 306933 | 79% | 80%, a miss | 67%, with a controller change that was dropped | 100% |

The bucket has a cost where deadlines are short. With 30 s deadlines, the admitted requests that failed rose from
0 to 16 in 700944, and from 41 to 51 in 703065.

The fresh seed 800247 then showed a loop: shedding left a worker idle, the backlog took it for free, and the queue that this made
caused more shedding. Idle time is now free only if no new request was refused in the last 2 s. Of the 25 worst seeds among
2,600, 11 improved and 2 got worse; 800247 went from 72% to 75%, against 91% without faults.

It still missed on a later build, and so did two of the next 5,000 seeds. Three changes were measured together:

| Seed | Cause | Change |
| --- | --- | --- |
| 800247 | New requests alone saturate prefill, so the backlog's 10% decides | 5% |
| 900375 | A refill during a partition left one decode worker of four, until a burst overloaded it | A pool with one worker gets a spare without a shortage |
| 901313 | With prefill idle, the backlog resumed at once and filled the decode memory | A large backlog is also charged while decode memory is over 60% full |

On the 58 worst seeds, failed checks went from 3 to 0, completed requests from 12,793 to 12,888, and failed requests from 268 to 298.

In 912549 the DRAM of both decode workers was pinned by handoffs, so few sequences ran, the pool looked idle, and it gave workers
away. Pinned DRAM now counts as utilization: 39% of the healed phase completed before, and 68% after.

Three other fresh seeds (802556, 803672, 804441) found a fault of the simulator: bytes that were queued on a slow link kept its
rate after the fault had ended.

## Still open

Of seeds 910000..920000, 9,996 passed and none broke a promise. 912549 is fixed above. 913694 exceeded the 60 s limit on a busy
machine, and passes alone in 14 CPU-seconds. These still miss the recovery check:

| Seed | Completed; without faults | Observation |
| --- | --- | --- |
| 919264 | 30 of 39; 39 | On two prefill workers, one resumed prompt that starts in idle time makes the next arrivals infeasible. Letting new work preempt it was not tried |
| 919519 | 25 of 137; 96 | `least-loaded` has no admission control, and its queue stays at the 30 s deadlines |
| 800247 | 69 of 99; 91 | New requests alone saturate prefill. It passes on some builds |

## Requests that engines fail under

Migration carried a request that crashed an engine to each engine in turn. A plain limit of two engine failures would
also fail its neighbors, which move with it. So a failure in the first 16 tokens of an attempt scores 2, a later one 1,
and a request ends at 4. The harmful request ends after two engines, when a stream that was already running has 3.
