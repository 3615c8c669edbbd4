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
