# One cost model

## Problem

The planner reached 97% of the ceiling on `rated`, and failed on traffic that it was not tuned on.
On `random` seeds 0 to 63 at loads 0.85, 0.95, 1.2 and 2, a baseline won 80 of 256 runs, and in 64
runs fewer than 99.5% of admitted requests were good. There were three causes:

- Splitting, recomputing and choosing a source each had their own thresholds, and none knew what
  the others did to a link. A split's prediction ignored the queues of the links between its segments.
- Decode memory was booked as one number for a sequence's whole life.
- Shedding began after 0.2 s of excess, although a request can wait for 2 s.

17eee01 is the last release with that planner and its `[policy]` alternatives (`split_target`,
`queue_order`, `prefill_scoring`, `decode_forecast`, `decode_packing`, `shedding`, `split_mode =
"always"`); 1d97d5a still has them. admission.md, decode-forecast.md, load-view.md,
prefill-placement.md and split-prefill.md describe it.

## Design

docs/internals/scheduling.md has the rules. These are the reasons.

- **A calendar holds one feasible order, not the real one.** Workers serve the earliest due time first,
  which meets every due time if any order does. So a link needs only a list of busy intervals, each
  with the delay that it can bear. A stream from a running prefill is booked backwards from its end,
  which leaves the earlier time to others.
- **A prediction is a promise.** Later work overtakes only within 4% of the target. That bounds the
  error of every prediction, and admission can then use nearly the whole target.
- **Latency costs its square.** A split's gain and its overhead both grow with the prompt, so under a
  linear cost either every prompt or none is split. The scale is the recent size-biased mean TTFT, so
  no length or time is built in.
- **Decode memory is forecast in steps**, with a mean and a variance, so growth, short answers and
  unknown lengths are one calculation.

## What each step gave

Simulator, 300 ms report delay, 10% jitter, the seeds' own warm-up and duration. Seeds 0 to 63 at
loads 0.85, 0.95, 1.2 and 2. The counts are runs, of 256, that miss a criterion.

| | Admitted good under 99.5% | Waste over 0.5% | A 99% good baseline wins | Under 95% of attainable | A length under half | Over 1% late | p99 TTFT against `mooncake` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Old planner | 64 | 38 | 15 | 51 | 36 | 112 | 0.70 |
| Calendars, prices, forecast | 28 | 10 | 4 | 48 | 3 | 75 | 0.59 |
| With the next three changes | 12 | 0 | 4 | 34 | 4 | 50 | 0.58 |

These three were not measured alone: a fetch is due early enough for the computed blocks to follow it;
background copies take a sixteenth of a busy link; and a worker no longer aborts a request that
waits as planned under an extended budget (up to 650 needless migrations a run on slow links).

**The order of shedding** decides goodput in overload. Share of the attainable input at load 2:

| Order within a tenant | Seed 2 | Seed 30 | Seed 38 | Mean of 16 hard seeds, capped at 1 |
| --- | --- | --- | --- | --- |
| Mostly cached first, then short prompts | 0.89 | 0.68 | 0.91 | not run |
| Cost over (prompt + mean prompt) | 0.88 | 0.71 | 0.82 | 0.848 |
| Cost over prompt | 0.91 | 1.12 | 1.05 | 0.892 |
| Cached tokens alone | 0.86 | 1.08 | 1.10 | 0.890 |
| Square root of cost over cached tokens (kept) | 0.97 | 1.11 | 0.98 | 0.901 |

I had expected cheap-first to be best. It admits the start of every session and refuses the first
large turn, and the next turn then pays for both. For sessions that end at random, any cold start has
the same long-run yield, so the only avoidable loss is to refuse a session that has been invested in.
While decode is the limit, cached tokens must not count: with them, seed 16 at load 0.95 refused
small prompts for no gain (97.6% good, against 99.1% with this and `MIN_ADMITTED_RANK`).

**Wrong turns.**

- *Lending half of an extended budget's spare time to later requests* made 8% of first tokens late
  on seed 11, against 2% without, at the same goodput. It is gone.
- *36 forecast points.* Answers of ten tokens fell between two points, so several long prompts were
  promised the same gap. With 64 points, and every sequence counted at one at least, seed 31 at load
  0.95 went from 97.4% to over 99.5% of admitted requests good (with two smaller changes).
- *Pricing prefill by its queue alone.* 400 workers rarely queue, so they recomputed SSD hits: 67.8%
  hits against 69.3% with the utilization term, at the same p99 TTFT (short run).
- *Averaging link utilization over a quarter of the target.* A transfer's own bytes then raised its
  price, long prompts got too few segments, and the p99 TTFT at 400+600 was 0.55 s.

## Constants

Counted are the weights, thresholds, set points and candidate counts that shape a decision; not table
sizes, expiry times or the estimators' priors. There were 61, and there are 30. Of all named
constants in the planner outside the baselines, there were 94 and there are 70.

| Constant | Value | Tried | Effect |
| --- | --- | --- | --- |
| Weight of queueing in the prefill price | 1 | 0.5, 2, 6 | p99 ratio 0.633 to 0.645 on 31 seeds, so it is no longer a constant |
| `UNIT_PRICE_UTILIZATION` | 0.5 | 0.3, 0.4, 0.7 | Under 0.005 of mean goodput. 0.4 raised the p99 TTFT at 400+600 to 0.58 s. |
| `IDLE_PRICE` | 0.2 | 0.05, 0.5 | Under 2% of p99 TTFT |
| `SLACK_SHARE` | 0.04 | 0.015 | Under 1% of p99 TTFT |
| `REQUEST_WORTH` | 0.5 | 0.2, 1, 2 | Mostly under 0.03 of attainable input; seed 30 falls from 1.10 to 0.94 at 1 |
| `MIN_LENGTH_SHARE` | 0.65 | 0, 0.6 | At 0, 3 of 16 hard seeds starve a length instead of 1, at equal goodput |
| `MIN_ADMITTED_RANK` | 0.85 | 0.7, 0.9 | 0.02 at most, except seed 62 (0.1) |
| `BURST_REQUESTS` | 8 | 24 | 0.025 at most, except seed 62 (0.08) |
| `OVERLOAD_QUEUE_SHARE`, `OVERLOAD_FREE_MEMORY_SHARE` | 0.2, 0.02 | 0.1 and 0 together | Equal mean goodput |
| `SAFE_DEVIATIONS`, `PREDICTED_DEVIATIONS`, `PACKING_PROMPT_COUNT` | 2.5, 1.8, 1.5 | 2, 1.5 and 0.75 together | Up to 0.02 more goodput on few decode workers, and more late tokens |
| `MAX_STALLED_SHARE` | 0.55 | 0.6, 0.7 | New requests get 31% of prefill after a cold restart; 25% at 0.6, and 22% at 0.7 in a unit test |

The other 17 were not varied.

## On seeds that were not used for tuning

`simulate --workload random --sweep-seeds 5000..5060 --loads 0.7,0.85,0.95,1.2,2,3`, and `5060..5300` at
0.95, with `--report-delay 300ms --jitter 10% --stream-interval 100ms`. Each seed has its own warm-up (300
to 2,400 s) and scores half as long. The planner is that of 66b4e8a, which still averaged link
utilization over a quarter of the target. 570 of the 600 runs finished in the time available, and 270
of `least-loaded`'s.

| Load | Runs | Mean good: `kvfleet` | `mooncake` | `local-cache` | Attainable input: `kvfleet` | `mooncake` | `local-cache` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.7 | 60 | 98.3% | 90.6% | 89.4% | 103% | 89% | 84% |
| 0.85 | 60 | 96.6% | 87.0% | 85.4% | 104% | 88% | 82% |
| 0.95 | 271 (baselines 300) | 96.1% | 87.6% | 82.3% | 104% | 87% | 74% |
| 1.2 | 59 | 86.7% | 74.0% | 71.1% | 104% | 81% | 73% |
| 2 | 60 | 60.6% | 53.7% | 54.5% | 102% | 72% | 70% |
| 3 | 60 | 41.7% | 42.2% | 42.1% | 101% | 69% | 68% |

`least-loaded` is 54% good at load 0.7, and under 1% from 1.2. At 0.85, the p99 TTFT of completed
requests is 0.514 of `mooncake`'s as a geometric mean, against a target of 0.5. Bursts that fill the
queues put both policies near 2 s on many seeds.

No criterion holds in every run. The causes below are inferred from each seed's ceilings and hit
ratios, and from traces of similar tuning seeds; none was confirmed on the seed itself.

| Criterion | Runs that meet it | Seeds that miss | Likely cause |
| --- | --- | --- | --- |
| 99.5% of admitted requests good | 557 of 570 | 5002, 5018, 5027 | Saturated links. A request that shares blocks in flight waits at the other request's priority. |
| | | 5025, 5042 | Full decode memory: waits beyond the forecast |
| | | 5021, 5152 (88%), 5237, 5270 | Not examined |
| At most 0.5% waste | 551 of 555 | 5042 (2.5%) | One full decode worker; admitted requests fail |
| Within 0.1 point of a 99% good baseline | 126 of 132 | 5006, 5074, 5078, 5138, 5206, 5251 (1.15 points) | Refusals. Fair shedding refuses more requests than refusing only the longest does. |
| 95% of attainable input | 132 of 179 | 5002, 5018, 5052 | The ceiling ignores the prefill workers' inbound links, which these would need 1.4 to 2 times over |
| | | 5001, 5023, 5034, 5036, 5037, 5043, 5059 (54%) | Prefill is at its limit and decode links are at 60% or more of theirs |
| | | 5003, 5006, 5013, 5024, 5026, 5031, 5032, 5054, 5055 | Follow-ups of refused requests are cold |
| | | 5000, 5019, 5039, 5046 | Decode memory is the limit, and is not filled |
| Each length at half the good share | 167 of 179 | 5010, 5033, 5051, 5053, 5057 | A range of at most 22 requests |
| | | 5012, 5024, 5042, 5052 | Not examined. Going first does not help a prompt for which no plan is feasible. |
| Under 1% late by 200 ms | 504 of 570 | 31 seeds; 5004 has 35% | On tuning seeds: saturated links, and waits for memory |
| Median error under 50 ms | 542 of 570 | 14 seeds | Not examined |

A baseline wins 67 of the 570 runs by the sweep's own rule. The largest wins are in overload, with both
policies above the ceiling of the offered mix, and below capacity on seeds where no policy is 99% good.

| Fixed scenarios, final prices | `kvfleet` | `mooncake` | `local-cache` | `kvfleet`, real processes |
| --- | --- | --- | --- | --- |
| Growing sessions, 40+60 | 100% (was 61%) | 99.63% | 50.2% | 99.02%: 81 chunk gaps, with all 103 nodes and the load on 8 cores |
| `bursty`, 40+60 | 99.92% | 98.39% | 75.7% | 99.92% |
| Prefill time four times as long at 128k, 8+12, load 0.3 (66b4e8a) | 100% | 97.4% | | |

| Scenario | Result |
| --- | --- |
| `rated` at 400+600, 9 minutes of warm-up and 1 scored | 100% good, p99 TTFT 0.473 s, median error 12 ms, busiest link 85% |
| Load 1.12, 15 minutes of warm-up (66b4e8a) | 100% good |
| Load 3 from 7 minutes, scored from 8 (66b4e8a) | 98.8% of the ceiling |
| 47 answers of 995,000 tokens on 8+12 at load 1 | The other tenant is 100% good (99.6% on seed 1) |
| 600 answers of 60,000 tokens that grow to fill the pool | The other tenant, which needs about half of the pool, is 93% good |
| All workers restart empty, 8+12 | No admitted request fails. New requests get 66 to 70% of prefill in the first 3 s, then 31%. |

## What it costs

A decision takes about 50 us instead of 12, and the profile is flat: about a dozen candidates for each
role, each with calendar walks, and no prefetching. With 10,000 workers, whose reports also take
longer, one scheduler admitted 4,500 to 8,500 requests/s instead of 30,000 (a build without LTO). That
target is missed. Fewer candidates while nothing is scarce, and cheaper reports, were not tried.

## Detailed rules at 6cdf2c10

| Term | Cost |
| --- | --- |
| The request's TTFT `t` | `t + t² / 2τ`, where `τ` is the TTFT of a typical slow request. The square directs spare capacity to the slowest requests. |
| A second of a decode worker | `0.2 + (2u)³`, where `u` is that worker's utilization |
| A second of a link | The same for that link, plus `2 (2ū)³`, where `ū` is the mean utilization of all links of that role and direction |
| A second of a shared link | The first formula for that link, times the number of workers behind it |
| A second of an SSD | 0.4 times the first formula, with `u` at most 1 |
| A second of prefill | The first formula for the whole pool's utilization, but at least 1, plus `w / ((1 - u) τ)` for a queueing delay `w` |
| Overtaking a queued job | What the delay adds to that job's TTFT cost |
| Pinned DRAM | Negligible until the worker is nearly full |

**Candidates.** For each role, a decision compares about five workers, whatever the fleet's size: the two
that hold the most of the prompt, the two least loaded and a random one. With several domains, it adds the least loaded of the domain
and the zone that hold the prompt, and a decode worker beside each prefill candidate. If the best plan would use over
half of its budget, the scheduler searches again with eight holders, eight least loaded and three random
workers. A request that has already waited 1 ms in a busy scheduler starts with only the largest holder and
the least loaded worker. Workers with slow engines or links would fill the list of the least loaded, so they are
skipped after its first entry. If a decode candidate is too slow for the request's deadline, faster workers are added. A worker whose DRAM or decode memory cannot hold the request is no candidate. As links get busier, a follow-up is more likely to return to the workers that
hold its blocks, because they have the least to fetch.

**Sources.** Each range of blocks comes from its cheapest source, which can be the reader's own SSD.
Ranges on different workers arrive in parallel, and the plan names a second source if one exists. A range
that would take over a fifth of the TTFT target, or cross a shared link, is computed again if that is cheaper. If a chain has a gap,
only the missing blocks are computed. A decode worker fetches blocks in DRAM directly from their holders.
Blocks on a third worker's SSD come through the prefill worker, so that they are read once.

**Splitting.** A split costs 10% more compute, and each segment fetches all earlier blocks from the
one before it. So an idle fleet splits most prompts, a busy one only the longest, and a prompt with
a long cached prefix is split only while links are cheap. An overloaded pool with no idle worker splits a prompt
only if it would otherwise be late, and either takes one worker over three quarters of the TTFT target or has
a length that lacks its share. `policy.split_mode = "never"` turns splitting off, for engines that cannot split.

**Queue order.** Workers serve the earliest due time first, on the accelerator, the links and the SSD.
Work is due 4% of the TTFT target after its predicted end, and later requests overtake it only within
that slack. A request that would otherwise be refused may delay queued prefill work further, by up to
80% of the time that its budget has to spare.
