# Plans on hosts that stall

## Problem

On 1,000 workers on shared machines, standbys planned up to a third of the requests of a healthy scheduler. From load 1.2 on, 1 to 20% of new
requests got 503 `unavailable`.

The simulator showed both, in smaller shares, with `stalls` faults of 8, 20 and 45 ms at unrelated periods, on each scheduler, the gateway and five groups of workers, for about 30% of
the time (20+30 workers, `--latency 1.5ms`). Temporary counters gave the phase, attempt and budget of each refusal.

## Standbys

| Option | Verdict |
| --- | --- |
| A longer timeout for all | Not built. A request without credit needs its hedge before the cutoff, and a pause would be noticed later. |
| Admit on credit when the reply is overdue | Not built. It gives up the scheduler's refusal, the cached length and the choice of a version for replies that would still be in time. |
| Take the credit then, and wait up to 50 ms more, only after a recent stall that short (chosen) | The wait cannot end in a refusal, and a quiet network fails over as before. |

With it, a late reply that still precedes the standby's no longer counts towards `is_often_late`. A stalled scheduler also gets the plans that a
standby makes meanwhile, which were dropped.

| Standbys' share of the decisions | Before | After |
| --- | --- | --- |
| Real processes, 12+18, load 0.8, each scheduler stopped for a fifth of the time in pulses of up to 55 ms, alternating | 21.5, 16.2, 19.6% | 0.1, 0.1, 0.3% |
| Simulator, load 1, seed 1 | 6.1% | 0.1% |

All requests were good in both. The real runs' median TTFT went from 92, 71 and 71 ms to 87, 76 and 74 ms. A 10 s pause of a quiet scheduler gave the same counts and TTFTs as before.
A pause of a noisy one refused nothing on two seeds. Its requests with credit reach the standby up to 50 ms later.

A wrong guess: the first version did not wait for a scheduler with a mean round trip over 11 ms, which I took as distant. On the real fleet (9914ba1f)
standbys then still planned 12 to 24% at load 1. Three gateways had lost 31 to 49% of their CPU time, and made most hedges. Their means probably exceeded
that limit, which is now 24 ms. Only a unit test covers that change.

## `unavailable`

| Cause | Change |
| --- | --- |
| A plan was replaced for a late worker, and the second plan was late | Having had a plan admits at the cutoff. |
| The scheduler counted that request's demand again, and could shed it | The late worker is named as busy, as after a rejection. |
| Those replacements spent the budget for hedges | They may use only half of it. |
| The hedge timer included the workers' round trips, and could exceed the cutoff | It is at most that of the scheduler's own estimate. A missed cutoff marks the scheduler as overdue. |
| A gateway woke from a stall, and its timer fired before the reply arrived | One more placement time, at most 10 ms, unless that risks a refusal that is still in time. |
| In any overload the only tenant is shed, and had no credit. On the real fleet, gateways had a balance nearly all the time at load 1.2. | Its first attempts may use half of the grant while under 40% of them are refused. They still hedge first. |

Simulator, load 1.4, seeds 11, 12 and 13, which were not used for tuning. The first five rows were measured together. The last column's build also has
other changes of the scheduler.

| | Before | First five changes | And the credit |
| --- | --- | --- | --- |
| `unavailable` | 2.4, 2.2, 1.9% | 1.2, 1.4, 1.2% | 0.5, 0.8, 0.7% |
| Good | 87.6, 86.4, 91.0% | 88.7, 87.1, 91.4% | 90.1, 87.8, 92.4% |
| Good of the admitted | 99.77, 99.80, 99.86% | 99.81, 99.81, 99.83% | 99.77, 99.72, 99.90% |

At load 2, on seed 1, `unavailable` was 2.2% before, 1.2% with a limit of 20% refused, and 1.0% with 40%.

## What stands in the way

- About half of the remaining refusals follow a stall of the gateway itself, without credit. One that ends 40 to 50 ms after the arrival must refuse at once.
- The simulator has no decision time. On the real fleet at load 2 a decision took 150 to 240 us, and 9914ba1f, which lacks the last change, refused
  18 to 39% as `unavailable` on much noisier hosts. Gateways often had no balance then. A gateway can do nothing with neither a plan nor credit.
- Requests without credit still go to standbys when a reply is late, which is 5 to 8% of the plans in the simulated overloads.
