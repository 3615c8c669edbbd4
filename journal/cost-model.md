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

docs/scheduling.md has the rules. These are the reasons.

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

