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

## Fleets that stay saturated

Of seeds 910000..920000, 9,996 then passed and none broke a promise. 912549 is fixed above, and 913694 only exceeded the
60 s limit on a busy machine. To find the causes of the rest, the overloaded fleets among 2,400 seeds were ranked by the completed share of their healed
phase, and so were the small, overloaded fleets among about 25,000 more. Decision traces of the worst showed three causes.

| Seed | Cause | Change |
| --- | --- | --- |
| 919519 | The queue of `least-loaded` stayed at the 30 s deadline, so half of its prefill went to answers that then timed out | A request leaves the queue once an answer of the mean length would be late: 25 of 137 completed, then 121 |
| 1005002, without real payloads | A plan request was lost with its scheduler, and its timeout marked the new connection as overdue for good. The gateway stayed with the second scheduler, whose role proposals workers ignore | Only the connection that carried a request can be overdue: 79 of 102, then 96 |
| 919264, 800247, 1000275 | The sessions that were refused or erased return uncached, which makes load 0.4 about 100% of prefill. On one to four workers any waste then causes refusals | See below |

Requests that the healed phase did not complete, on the 31 worst seeds (191 or 217 before, as the set grew). Most rows also
had the first change.

| Change | Before | After | Verdict |
| --- | --- | --- | --- |
| Requests that need almost no prefill are not shed | 191 | 186 | Kept. With the last row, a 2+3 fleet at load 3 went from 33% to 50% good |
| The backlog's jobs are due 10 s later, so new ones preempt them | 191 | 191 | Dropped |
| No backlog at all while requests arrive (a bound) | 191 | 169 | Failed requests rose from 180 to 215 |
| Idle time is free only below 75% utilization | 191 | 177 | Dropped: failed requests rose to 225 |
| The margin for errors stays at 4% | 191 | 174 | Dropped: fewer requests were good |
| No shedding (a bound) | 191 | 165 | |
| Demand is averaged over at most 8 s | 217 | 193 | Dropped: 2% fewer requests completed overall |
| The queue is held at 65% of the target, not 50% | 217 | 211 | Dropped: 2+3 at load 3 lost 2.6 points |
| The backlog gets 1%, not 5% | 217 | 197 | Kept as 2% |
| No split while every worker has a queue | 217 | 172 | Too much: 8+12 at load 3 fell from 48% to 36% good |
| The same only in overload, except for a late prompt whose length lacks its share | 525 | 487 | Kept (67 seeds, alone). 8+12 at load 3 rose to 49% |

Together the three that were kept took the 67 worst seeds from 525 to 441, and their failed requests from 840 to 790.

One rate first served both for the backlog and for refilling the bucket. At 2%, a decode crash every 5 s at load 0.8 emptied
the bucket, and the p99 stall rose from 0.2 s to 3.3 s. The bucket now refills at 10%, and only an overdraft is repaid at 2%.

On `1ab23a5`, the eleven seeds from the start of this entry pass, as do 919264, 919519, 800247 and 1000275. Of the unused seeds
1200000..1210000, 9,999 passed on their first run. 1203278 exceeded the 60 s limit on an oversubscribed machine, and passes
alone in 6 s.

The check can still fail by chance. A healed phase on one or two prefill workers has 30 to 90 arrivals at about 100%
utilization, and the worst of the ranked seeds complete 80 to 82% of them, where 80% is required.

## A third of the fleet loses power

`benchmarks/recovery.py zone zone-retries striped --simulate`, 12+18, seed 1. No answer with a live gateway failed in the `zone` runs. Over half of
the dead gateway's 296 requests did not complete. Good input tokens were 90 to 94% of two thirds of the ceiling, and 90 to 93% of the offered ones after the zone's return.

| `zone` | p99 stall | Time to compute the lost tokens |
| --- | --- | --- |
| With the bucket | 55 s | 16 s |
| With 55% of prefill and no bucket | 24 s | 16 s |

Chosen: ignore the bucket, and charge no overdraft, while the fleet has fewer workers than within the last minute. Such a fleet refuses
new requests anyway. It broke none of the frozen seeds in `outages.rs`.

**The share of the ceiling.** On seeds 101 to 104, simulated, the survivors reach 86, 97, 89 and 97% of two thirds of the ceiling. That ceiling assumes that no cache was lost.
Good requests use 98, 100, 97 and 98% of the survivors' prefill rate, so the rest is cache misses, not idle or wasted time. That share is
wrong with retries, because it subtracts the cached tokens of late requests too, so the script does not print it.

## Three seeds that lack capacity

7300926, 8119152 and 9320012 have one or two prefill workers, 30 s deadlines and load 2 until their faults end. The faults leave a backlog and a cold cache.
In the healed phase, new requests alone then ask for 1.2 to 2 times the prefill pool of 7300926 and 8119152. The only decode worker of 9320012 refuses until a switch ends.

Means of 8 histories: the requests completed after healing, and in parentheses the admitted requests that failed. The check needs 25, 36 and 54.

| Change | 7300926 | 8119152 | 9320012 |
| --- | --- | --- | --- |
| None | 24.0 (9.6) | 35.4 (6.1) | 51.5 (10.6) |
| Urgent answers are exempt for two targets, not four | 27.0 (17.5) | 44.8 (17.2) | 58.1 (17.6) |
| A rejected plan does not renew the exemption | 24.0 (9.6) | 45.5 (22.9) | 55.9 (23.1) |
| No plan for a resumed request while booked pins fill the DRAM | 24.0 (9.6) | 45.2 (30.1) | 51.5 (11.0) |
| No exemption with under 25 ms for each predicted token | 24.8 (11.2) | 42.9 (8.0) | 51.5 (10.6) |
| No shedding (a bound) | 24.0 (9.6) | 40.9 (7.8) | 51.5 (10.6) |
| No share for long prompts (a bound) | 24.0 (9.6) | 42.5 (8.0) | 51.1 (10.2) |
| A restarted scheduler averages demand over its own age | 21.4 (9.2) | 33.9 (5.8) | 41.8 (10.9) |
| Plans that workers reject are charged once (kept; 16 histories, from 35.9) | 24.0 (9.3) | 39.1 (7.5) | 50.3 (11.0) |

Only the shorter exemption passes on average on all three. It does so by failing 26 more admitted answers to refuse 19 fewer new requests, so it was not kept.
7300926 passes since decode workers share prefixes, which changed its history and not its cause. The other two stay expected failures.

Of the new seeds 21000000..21004000, two more miss the check: 21001483 under `mooncake`, and 21002988, which passes on a later build. 21005187 does under `local-cache`. Of 21010000..21011000, 21010866 does, and 21010600 has no scored arrival after healing. None was traced.

### Two of them had other causes

Counting each second's plans by kind, with the pools' sizes, showed that capacity was not the whole story.

| Seed | Cause | Change | Completed after healing: least, mean |
| --- | --- | --- | --- |
| 9320012; needs 52 | The fleet stayed at 3+1 workers for 22 s. Measured utilization counted the repeated prefill of interrupted answers as demand | The prefill sample excludes their share of the plans | From 40, 46.3 to 63, 64.9 |
| 22007833; needs 104 | The same under a baseline, where each switch interrupted more answers, down to 16+2 | The same | From 91, 118 to 105, 116 |
| 8119152; needs 36 | Workers rejected a few long prompts for DRAM at every plan, and each rejection renewed the exemption until 3 s before the deadline | No renewal once an answer of the mean length would be late | From 36, 40.8 to 41, 43.3. Failed requests went from 6.6 to 6.7 |
| 12107892; needs 16 | Under a baseline, the backlog took every idle moment between refusals | Idle time is free only if nothing was refused for one target, as under `kvfleet` | From 15, 17.1 to 17, 17.8 |

The rows have 6 to 40 histories each. Excluding the whole prefill sample emptied the prefill pool once only interrupted answers were left (seed 24000005 failed in 5 of 6 histories),
so at most three quarters of it are excluded. With at most half, 9320012 failed again. Three changes were dropped:

- A baseline that refuses once booked pins fill a decode worker's DRAM passed seed 1000728, but its good requests fell from about 200 to 40. That would weaken the comparison.
- No exemption at all for an answer that is predicted to be late gave the same 41 and 43.1. But it defers a first plan, although the answer may be short.
- Not extrapolating a trend that is shorter than the forecast's lead took 22007833 to 121 and 125. It cost `shifting-mix` on 30 workers 1.2 points (96.3% to 95.1% good, seeds 101 to 108).

Seed 7300926 completes 26 in each of 24 histories, and needs 25. Its one prefill worker is offered more cold prompts than it can compute.
Seed 1000728 stays an expected failure: under `local-cache`, workers abort 3,600 attempts for a lack of DRAM, which that baseline does not reserve.

Of the new seeds 25000000..25004000, 3,998 pass. 25000853 and 25001530 miss the recovery check in one of eight histories each. Both have zones, elastic workers and
the `feedback` controller. Their causes were not found.

## A backlog that pins the DRAM

Seed 8118821 failed in about one history of 24, so any change of the planner could fail its test. With 16 GB of DRAM, the handoffs of a few resumed prompts pinned all of it,
and every decode worker rejected new requests while 40% of its decode memory was free. A resumed request now waits if booked pins would exceed a limit.

| Limit | Completed of 82 after healing, in 24 histories: least, mean. The check needs 65 |
| --- | --- |
| None | 65, 75.3 |
| 100% | 71, 77.2 |
| 50% | 76, 78.4 |
| 55%, only for a large backlog and not for urgent answers, which it had failed in 8119152 (chosen) | 75, 79.1 |

## Requests that engines fail under

Migration carried a request that crashed an engine to each engine in turn. A plain limit of two engine failures would
also fail its neighbors, which move with it. So a failure in the first 16 tokens of an attempt scores 2, a later one 1,
and a request ends at 4. The harmful request ends after two engines, when a stream that was already running has 3.
