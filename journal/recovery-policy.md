# The planner's policy after a large fault

## Problem

On 1,000 workers at load 0.9, 74% of the new requests were good while a zone's workers were dead, and 80% while a zone was cut off. In the simulated day, 55% were good
in the 15 s after a zone's loss, against 83% for one `mooncake` fleet in each domain. [recovery-backlog.md](recovery-backlog.md) has the earlier work.

Unless stated, figures are from the simulator: 24+36 workers in three zones at load 0.9 with two retries, a report delay of 300 ms and 10% of jitter. Seed 1 was used for tuning, and
71 to 73 were not. The three events are those of `benchmarks/recovery.py zone-workers zone-cut restart --simulate --prefill 24`. 0.5.0 has 75 and 77% good in the first two, as
the real fleet had. The simulator bypasses the decision loop, so it does not show the saturation that dominated the real restart.

## Where the capacity goes

A temporary trace of each decision gave the computed tokens by kind of request, and the tokens that the index had but the plan computed.

| Guess | Measured while a zone's workers are dead |
| --- | --- |
| Blocks that a replica or an SSD has are computed again | Under 0.5% of the pool. A document lives in one domain, so nothing of it is left |
| Resumptions displace cached requests | Hardly: under 1% of the cached first attempts are refused |
| Prefill is idle or wasted | Every worker has a queue throughout. Splits cost 1 to 2% |
| `over_fair_share` with one tenant is a mistake | It is shedding by cost. First attempts ask for twice the surviving pool, because the lost documents and the refused uploads return uncached |
| Second copies belong in another zone | Not built. A zone's link carries 0.56 million tokens/s for 40 workers, which compute about 2.5 million |

So the pool is the limit. The 450 interrupted answers have 28 million tokens, which is 11 s of the surviving pool, or 9.5% of the tokens that are offered in 30 s.

| Good input tokens during the 30 s | Ideal fleet, if the interrupted answers wait until the fault ends | Less their prefill | 0.5.0 | Now |
| --- | --- | --- | --- | --- |
| A zone's workers are dead | 79% | About 69% | 61.5, 63.9, 62.6% | 64.4, 65.8, 61.9% |
| A zone is cut off | 83.5% | About 73% | 67.6, 66.5, 64.9% | 69.7, 69.4, 66.7% |

The first column is from `crates/bench/examples/recovery_bound.rs` on 1,000 workers, and the second is an estimate. The fleet reaches 81 to 82% of the first, and 92 to 94% of the second.

After a restart of all workers the SSDs are the limit. Reading the interrupted prompts would take all of them 7 s, and the follow-ups of a cold DRAM need over half of their rate. There the
guess about recomputation was right: in the first 3 s, about 60% of the pool was booked for blocks that an SSD had.

## Changes

**The budget is checked before the search, and shared plans are charged.** A deferral now needs the index lookup and the first worker of each ranking. A plan is charged with the blocks that it
computes, where it had been charged with those that the index lacked. In the restart, 42, 45 and 40% were good from 1 to 6 s after the workers' start, and then 53, 63 and 53%. The decision's time was not measured.

**A backlog does not fill SSD queues and DRAM.** Cached resumptions passed the budget, overtook the new requests' reads, and pinned so much DRAM that workers rejected 630 reservations. While any answer is deferred, one
with blocks on SSD now waits for queues under 0.5 s and for pins under 55%, and computes none of those blocks. A long uncached resumption is also split in overload. It had been deferred again and again for being 0.1 s late.

| Restart, good from 1 to 6 s after the start | Seed 1 | Seeds 71 to 73 |
| --- | --- | --- |
| Before | 65% | 53, 63, 53% |
| The limit on SSD queues | 72% | |
| And no recomputation | 61% | |
| The limits on SSD queues and on pins | 83%, but 91% instead of 96% in the next 5 s | |
| All three (chosen) | 83% | 65, 77, 63% |

The median stall of the restart grew by 0.2 to 1.2 s. With a zone's workers dead, only the split matters: the p99 stall fell from 19.6, 18.8 and 19.9 s to 14.8, 18.8 and 15.0 s, and the good share from 76.9 to 76.2%.
The limit on pins first applied to every resumption of a backlog. Seed 919264 then completed 30 requests where it needs 31, although its mean over 8 histories stayed at 34. The budget already limits uncached resumptions, so the limit now applies to those that read an SSD.

**A new document goes to its gateway's zone.** A decode worker in another zone costs 5% of the TTFT target. A cut then interrupts 533, 498 and 486 answers instead of 622, 651 and 651, and their p99 stall is 21 to 25 s instead of 27 to 30 s.
The good share of the new requests stays the same. Follow-ups still go to their blocks, and the benchmarks choose each request's gateway in turn, so a load balancer with sticky sessions would gain more.

This costs capacity in zones: `rated` at load 1.2 is 98.73, 98.18 and 97.48% good, against 98.93, 98.36 and 97.58%. The finished build has 98.80, 98.16 and 97.67%, and 0.5.0 has 98.83, 98.35 and 97.72%. At load 1.08 all are 100%.

**No worker switches for a demand that its new pool lacks.** In the whole day, the hot prefix lowers the prefill demand by a quarter. The forecast took that step for a trend of the mix, and applied it to the old total, so it predicted 30 busy decode workers for 21.
Seven to nine of 36 prefill workers switched, and were switching back when the zone was lost. Now about four do. On 45 elastic workers with a hot prefix of 45 s, switches went from 0, 16 and 18 to 0, 9 and 11, and refusals from 0, 29 and 30 to 0, 1 and 0.
`shifting-mix` on 24 workers at load 1.05 went from 99.48 and 99.29% good to 99.40 and 99.29%.

## Dropped

Each ran on seed 1, and the whole days of 60 workers on seeds 1 and 2.

| Option | Result |
| --- | --- |
| Resumptions get 30% of a shrunken fleet, not 55% | 1.8 points more in the first 15 s, and a median stall of 5.7 s instead of 4.8 s |
| They get 20% while every queue exceeds 0.8 s (commit "Try: give resumptions a fifth of prefill while all queues are long") | A fifth fewer failures after a gateway's loss, but no more good requests, and a p99 stall of 10 s instead of 6 s |
| No share for long prompts (a bound, since that share is promised) | 2 points more while the zone is dead |
| Only admitted requests count as the demand of a length that lacks its share | No gain |
| Late prompts are split once the demand fits the pool, although the excess has not drained | Under 1 point after the restart, and none after a zone's return |
| The role forecast skips the seconds with many resumptions | It kept a standby's measured estimate, and moved workers to decode |
| Another zone costs 20% of the target | 217 failed answers instead of 152 |
| No zone is preferred while every queue exceeds 0.1 s (commit "Try: prefer no zone while every prefill worker has a queue") | 0.03 points on `rated` at load 1.2 |

## Results

These builds also differ by the other changes of this release, such as the gateways' pacing and earlier SSD writes.

| Seeds 71 to 73 | 0.5.0 | Now |
| --- | --- | --- |
| Zone dead: good in the first 5 s, and in 30 s | 42, 52, 57%; 73.6, 76.3, 75.7% | 63, 70, 65%; 77.4, 79.0, 75.4% |
| Its median and p99 stall | 4.1 to 4.5 s; 14 to 17 s | 5.6 to 6.9 s; 18 s |
| Zone cut: good in the first 5 s, and in 30 s | 63, 67, 54%; 77.9, 77.5, 75.8% | 67, 72, 63%; 79.7, 80.0, 77.0% |
| Its p99 stall | 27 to 28 s | 20 to 23 s |
| Restart: good from 1 to 6 s after the start, and in the next 5 s | 42, 45, 40%; 82, 90, 72% | 79, 91, 91%; 99, 100, 98% |
| Its median and p99 stall | 8.2 to 9.3 s; 13 to 15 s | 9.1 to 9.6 s; 16 s |

No admitted answer failed in any of them. From 5 s after a zone's return, every 5 s are at least 98% good, in both builds.

`benchmarks/whole_day.py --day-seconds 1440` ran once on each of the unused seeds 9411 to 9413. Its build had the wider limit on pins.

| | Baseline | 0.5.0 | Now |
| --- | --- | --- | --- |
| Good requests in the day | 98.45, 98.28, 98.49% | 97.82, 97.83, 98.13% | 98.22, 97.71, 98.64% |
| Good tokens in the day | 96.88, 96.56, 96.99% | 96.91, 96.74, 97.39% | 97.34, 96.63, 97.94% |
| Good in the 15 s after the loss | 81.0, 81.0, 84.3% | 56.4, 56.3, 64.3% | 61.2, 60.7, 71.7% |
| Good in the other 45 s | 85.7, 84.9, 86.3% | 88.6, 85.9, 90.7% | 88.6, 85.8, 92.1% |
| Failed answers | 514, 622, 466 | 504, 418, 500 | 370, 569, 359 |

## What stands in the way

- **The 15 s after the loss** stay 13 to 20 points below the baseline. All of the gap is in the first 6 s, of which 18 to 48% are good, while the pool computes the interrupted prompts. The baseline fails most of its interrupted answers instead.
  The exchange is nearly linear: a smaller share moved the refusals to later seconds. Matching the baseline would take serving almost none of the backlog for 15 s.
- **Shedding overshoots in those seconds.** The lost gateway's clients resubmit as first attempts, and that burst stays in the averaged demand for seconds. With 60 workers, 20 to 30% were admitted for 3 s, where an estimate allows 50%. Neither option above repaired it.
- **The day** is better than the baseline on one seed of three. Seed 9412 is worse than under 0.5.0, and fails more answers. It was not traced. In shorter runs, the result followed the number of workers that were switching roles at the loss.
- **Failed answers** in the day are, as far as seen, those of the lost gateway. Their clients resubmit them as new requests, which can be refused.
- **Shared plans** are charged to the prefill budget, but not to the budgets of shared links.
