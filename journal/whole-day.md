# One day with every feature on

## Problem

The wear budget, retries, flex requests, rollouts, elastic roles and zones were each measured alone. `benchmarks/whole_day.py` runs them
together on `daily`: a rollout from hour 6 to 10, a hot prefix from 11 to 11:45, and the first zone without power from 12 to 13. That zone has the active scheduler.

## A day that can be simulated

120 workers take about 2.5 ms of one core for each request at `opt-level = 2`. Two full-size days have 30 million requests, so they would take about 20 hours,
and the usual short run 2 hours. A run with faults also keeps every request's record. Neither was run.

`--day` therefore shortens the day further, and with it the SSDs, their wear period and the gaps before returns. DRAM and think times stay at a tenth,
because a smaller DRAM would hold little beside its pins. Answers, retry delays and the recovery from a fault keep their times. So they cover far more of
the plot than they would of a real day: with a day of 48 minutes, the lost hour is 120 s, and with one of 24 minutes 60 s.

A hot request replaces a request of a session, which is postponed or not started. Adding hot requests instead would raise the load by a third.

## The baseline

Fleet-wide policies [saturate the zone links](baselines.md#on-the-reference-topology) at a tenth of this load, so the baseline is one `mooncake` fleet in each domain.

| Question | Choice |
| --- | --- |
| A lost domain | The load balancer had no health checks, so its clients fell back on another gateway for each request. It now routes those sessions like new ones and keeps them there. A domain that returns gets an equal share, and not every new session. |
| Wear | It gets kvfleet's budget, planned from each worker's own demand. On 24+36 at load 0.6 that is 97.0% good up to hour 16, against 96.4% under a flat cap. |
| Roles | It cannot switch them, so it gets the best fixed split. Of 60 workers at load 0.7, 33, 36 and 39 for prefill are 97.4, 97.5 and 96.5% good. |
| Rollout | It uses kvfleet's choice of a version within each domain. The paper has none. |
| Flex requests | It has no tiers, so a rate limit refuses them, and it does less work than kvfleet. |

The first comparison left the flex tenant out of the baseline's workload. That changes every later random draw, and seemed to show that flex
requests cost 8 points of good share in the lost zone. With equal arrivals they cost 1.4.

The first plan also had 48+72 fixed workers for both policies. Prefill was then saturated while decode was half idle, which no operator would keep.

## What the combination showed

These runs have seed 1, 60 workers and a day of 24 minutes, one run each. No run had a wrong answer or broke a promise.

| Observation | Cause | Change |
| --- | --- | --- |
| Writes surged in the lost zone, and then stopped. | Retries counted as demand for the wear plan. | Only first attempts count. The lost hour's writes fell from 13.6 to 9.6 a day, in a build that had other changes too. |
| For 8 to 15 s after the loss, far fewer new requests are good than under the baseline: 25 to 55% against 70 to 80%. | Interrupted answers get [55% of prefill](recovery-backlog.md#a-third-of-the-fleet-loses-power) while the fleet has shrunk. On 48+72, 138 of them fail, against 295. | None: it is the chosen trade. |
| On 48+72, the loss stalls or fails 714 running requests, against 415. | A plan ignores the gateway's zone, so 5/9 of the requests have their gateway or their decode worker in one zone. The baseline has 1/3. | None. Choosing the gateway by session would need a load balancer that knows the cache. |
| The p99 TTFT of completed requests reaches 40 to 85 s in the lost zone. | Refused requests are told to wait until capacity is spare, and some then complete. The baseline's clients use up their retries within 2 s. | None: neither request is good. |
| Flex requests cost the others 2.5 to 4 points of hits, and 0.3 points of good share over the day. | Not traced. Their 5% of DRAM and their pins are large in a tenth of the DRAM. | None |
| The p99 TTFT is 1.5 to 1.9 s early in the rollout, against 0.4 s before it. | Not traced. The new version has few workers then, and takes all new sessions that fit. | None |
| Writes fall to about 2 a day in the second half of the lost hour. | Not traced. They are 15 to 20 a day from the hot prefix on, whose bytes count as demand although they need no prefill. | None |

## Results

`benchmarks/whole_day.py run DIRECTORY --day-seconds 1440 --seed 7303` on b85badd8: 120 workers at a peak load of 0.7, and 0.1 of flex requests. The seed was not used
before, and each policy ran once. It is a short run, whose day is a sixtieth of a real one. `kvfleet` took 28 minutes of one core and 0.8 GB.

| `kvfleet`, and the baseline | Good, % | Good tokens, % | Highest p99 TTFT of completed, s | Hits, % | Drive writes a day |
| --- | --- | --- | --- | --- | --- |
| Night | 100, 100 | 100, 100 | 0.34, 1.28 | 51.9, 49.4 | 0.0, 0.1 |
| Rollout | 99.89, 99.80 | 99.75, 99.76 | 1.86, 1.93 | 34.6, 35.9 | 3.4, 5.4 |
| After the rollout | 99.94, 100 | 99.95, 100 | 0.77, 1.30 | 34.8, 34.2 | 13.0, 9.0 |
| Hot prefix | 94.46, 98.24 | 93.97, 98.04 | 0.45, 1.29 | 58.6, 54.5 | 18.9, 5.0 |
| Lost zone, from 11:45 | 77.89, 83.96 | 68.42, 67.02 | 82.64, 2.98 | 38.4, 28.4 | 13.5, 5.9 |
| Hours 13 to 15 | 99.29, 98.49 | 98.48, 95.72 | 2.04, 3.02 | 33.0, 33.7 | 4.3, 9.2 |
| Evening | 100, 100 | 100, 99.99 | 0.59, 1.31 | 43.5, 45.0 | 0.1, 0.7 |
| Whole day | 97.76, 98.33 | 96.79, 96.53 | | 41.4, 41.1 | 2.79, 2.78 |

So in this run, which is [the plot](../docs/whole-day.svg), `kvfleet` does not have the higher good share. It has a lower TTFT outside the rollout and the lost zone, and also completes 89.6% of the flex requests. That TTFT has split
prefill, which vLLM lacks. The baseline has the advantage of a split of roles that was chosen for this load.

Requests count at their arrival. The misses under the hot prefix are all stalls and failures, and grow towards the loss as the share of answers that are still running
at that time does. From 11:00 on, 1,528 stall or fail, against 775, and 415 of those fail, against 538. In the 15 s after the loss, 55% of the arrivals are good, against 83%. For the
rest of the lost hour, 87% are, against 85%.

One more run had the script's default day of 48 minutes, seed 7302 and the earlier commit ada8d773, and took 58 minutes and 1.1 GB. There the order is reversed: the whole day is 98.65% good
against 98.19%, the lost zone 85.2% against 83.1%, the hot prefix 99.7% against 99.8%, and the rollout 99.98% against 98.95%. That fits a fixed cost of the loss, which a longer outage dilutes, but
the seed and the build differ too. The plot was assigned to the later commit before either result was known.

## Real processes

`--real --day-seconds 360 --warm-up-days 0 --end-hour 18 --seed 7301` ran 120 workers on 32 idle cores, once, on the same commit. A local cluster has no uplinks, and no
independent domains for the baseline. The rollout has only 60 s, and the wear budget is in its first day.

| Good, % | Night | Rollout | After it | Hot prefix | Lost zone | Hours 13 to 15 | Evening | All |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Real | 100 | 97.75 | 94.68 | 83.52 | 65.24 | 99.43 | 100 | 94.31 |
| Simulated | 100 | 97.83 | 94.64 | 75.85 | 64.85 | 98.38 | 100 | 93.65 |

All 39,777 verified answers were right, no promise was broken, and the usage records matched. The real workers wrote 1.60 times their SSDs a day, and the simulated ones 2.35.
That difference was not traced. `chaos` itself exits with an error, because under 95% of the peak hour's requests completed.
