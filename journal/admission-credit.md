# Admission credit

## Problem

A request has 2 s for its first token, but was refused if its plan took 30 ms. On 57 machines an
admission took 17 ms at the median, and 3 to 8% of arrivals were refused by a fleet that had room. On one
machine, schedulers or gateways that paused for 70 ms twice a second cost 7 to 10%, and a round trip of
32 ms cost everything. The 50 ms promise is about refusals. Nothing required an admission to be as quick.

## Options

| Option | Verdict |
| --- | --- |
| Wait longer for the plan | Then a refusal is late |
| Admit every request whose plan is late | An overload during a stall, or dead schedulers, become failures after admission |
| The scheduler grants each gateway a share of its headroom (chosen) | Bounded in amount and in time |
| The same, with each grant booked as load in the planner | Not built. Credit is almost never spent, so booking it would refuse bursts that fit. Grants are instead equal shares of one headroom figure, each replacing the last, and that figure fills prefill queues to only half of the first-token target. The step to load 3 below shows no cost. |

## Details that mattered

- The gateway cannot know what is cached, so it charges the whole prompt. I expected that to be too
  strict on 8+12 workers with three gateways, and planned to scale it by the measured miss ratio. With the last
  request allowed to overdraw, no request was refused at load 0.8, so there is no such estimate.
- A grant that was computed before the scheduler read the waiting requests would pay for them twice.
  The gateway subtracts what has no plan yet from every new grant.
- Grants still arrive through a partition towards the scheduler. They are ignored once a reply is 50 ms
  overdue, so the credit expires.
- My first version used credit when a scheduler answered `Unavailable`. A gateway that is cut off from
  one pool would then admit and fail requests for as long as the cut lasts. Credit covers only silence.
- A tight deadline gets no credit. The scheduler might have refused it, and a refusal must not turn
  into a failure.
- A refusal that arrives after the admission is for a request that the scheduler took as new. The
  gateway asks again with `is_credited`, which is never refused.
- The simulator dated a request's arrival at the end of its gateway's pause, which hid the problem there:
  it showed 99.7% good under gateway stalls, where real processes had 90%.
- The round-trip estimate was capped at 25 ms. Uncapped, a 32 ms network stops hedging, and its plans
  arrive before the cutoff, which moves to at most 40 ms. Credit covers only the first second, until the
  estimate has converged.

## Results

Simulator, 8+12 workers, load 0.8, 60 s, seed 1. The planner was the same before and after.

| | Before | After | Admitted on credit |
| --- | --- | --- | --- |
| Schedulers pause 70 ms each 500 ms: good during the stalls | 90.9% | 100% | 272 of 4,300 |
| Gateways do | Not comparable, see above | 100% | 203 |
| 32 ms round trip | 0% | 100% | 59 |
| 1% loss everywhere | 99.4% | 100% | 1 |
| Every scheduler loses power: admitted and failed | 0 | 12, or 0.25 s of arrivals | 12 |

With a step from load 0.5 to 3, 99.04% of admitted requests were good without stalls and 99.14% with them,
34 of them on credit. With the planner of [one cost model](cost-model.md) it is 99.84% and 99.91%. In
sustained overload the only tenant is over its share and has no credit, so a stall refuses as before.

## Credit broke admitted deadlines

Six answers needed 21 s of their 24.5 s, and the scheduler refused further load for them. Six long prompts that arrived in a 300 ms pause were admitted on
credit, which counted free memory, and their plans skipped every check. All six answers failed.

Credit now counts a worker's memory only up to the batch that its deadlines allow. A grant can be overdrawn or out of date, so a credited
request also follows the rule for interrupted answers: it waits for a deadline within 30 s, if its own leaves the time. Deferring it for any deadline would
only move the failure to the credited request.

## Late first tokens while schedulers stall in overload

In that step to load 3, 22 admitted requests over six seeds had their first token after 2.0 to 2.2 s. The guess was too much
credit, but half the headroom gave 36. A trace showed that they were not admitted on credit. They had waited up to 30 ms in a
paused scheduler's socket, and were then planned against their whole budget and old reports. The gateway now refuses an overdue plan
that uses over 92% of the budget, which leaves 5.

## Detailed rules at 6cdf2c10

| Situation | Outcome |
| --- | --- |
| The scheduler returns a plan, and its workers accept. | The request is admitted. |
| The scheduler refuses, workers reject four plans, or a late plan would barely meet the first-token target. | It is refused at once. |
| At the cutoff there is a plan, and no worker has rejected the request. | It is admitted. It starts once the workers accept, or moves to others. |
| At the cutoff there is no such plan, because a scheduler or the gateway itself has stalled. | It is admitted if the gateway has credit, and otherwise refused. |
| The body takes longer than the cutoff to decode, such as a million token ids in gzip. | It is admitted or refused once it is decoded. A refusal can then take over 50 ms, which breaks P3: see the known issues. |
| No scheduler has usable workers; or every scheduler's reply is 50 ms overdue and there is no credit. | It is refused at once. |
| An HTTP thread of the gateway has had a queue for 25 ms. | Requests that wait 5 ms for that thread are refused until the overload ends, unless another tenant causes it. |

**Credit** is a gateway's share of the fleet's spare prefill time and decode memory. It lets the gateway admit a
request without a plan, which then costs the credit its whole prompt. The scheduler renews the credit at least every
100 ms. It expires after 550 ms, or 400 ms after its first use, so it outlasts a stall of either node of under 400 ms. There is no credit:

- for a tenant that is over its share of an overloaded fleet, unless the scarce resource has room: a queue under 10% of
  `requests.first_token_target`, or over 20% of the decode memory available;
- for a deadline shorter than `requests.first_token_target` plus `requests.token_interval_target`
  for each of `max_tokens`, because only a scheduler can tell whether such a deadline can be met;
- on a gateway that reaches half of the workers or fewer, or whose reservations no worker has answered
  for 500 ms. Such a gateway does not admit on a plan alone either.

If no reply comes within about 11 ms, a gateway asks the next scheduler too. A scheduler that is often late is asked last,
unless it replies before the cutoff and the others are slower.
