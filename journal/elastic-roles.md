# Elastic roles

A fixed 40:60 split leaves one pool idle on most mixes. The question was what should move workers, and how
a decode worker should empty. Unless stated, figures are from the simulator with a 300 ms report delay, 10%
jitter, a 100 ms stream interval and a start at 40:60. Each is one run on seed 1, the seed used for tuning.

## Forecast against feedback

Both give the same estimate, the busy workers of each pool, to the same rules.

| Workload | `forecast` | `feedback` |
| --- | --- | --- |
| `shifting-mix`, 100 workers, 318 requests/s | 99.93% good | 99.55% |
| The same at 330 requests/s, 94% of the fleet ceiling | 99.77% | 98.65% |
| Conversation trace, 20 workers, 249 requests/s | 100.00%, 4 switches | 98.14%, 5 |
| Outputs triple, 100 workers | 99.98%, 20 switches | 99.75%, 17 |
| `rated`, 20 workers | 100%, no switch | 99.63%, 1 |
| `bursty`, 20 workers | 99.69%, no switch | 99.69%, 4 |
| `hot-prefix`, 100 workers (fixed: 100%) | 99.86%, 13 switches | 100%, none |

Feedback sees a longer answer only once it fills memory, and cannot see how far a saturated pool is from
enough. Forecast is the default. It loses on the hot prefix, which changes the mix for five minutes: it
moves workers that then have to come back.

## Finish against migrate

| Workload | Finish, migrate after 60 s | Migrate at once |
| --- | --- | --- |
| `shifting-mix` at 330 requests/s | 99.77% good, 25 s a switch, longest gap 130 ms | 99.84%, 17 s, 1,747 ms |
| 14 of 40 prefill workers lost at load 0.7 | 99.70%, 28 s, 123 ms | 99.70%, 18 s, 1,567 ms |
| Conversation trace | 100.00%, 30 s, 131 ms | 100.00%, 11 s, 131 ms |

Migration was the first default. But a decode worker leaves exactly when prefill is short, and a resumed
stream needs prefill, so the gaps come when they cannot be absorbed. A finishing worker still does useful
work, which is why its longer switch costs almost no goodput.

## What failed on the way

| Version | Failure | Change, and its result |
| --- | --- | --- |
| A line through the longest consistent window | It took a step for a trend. After outputs tripled, prefill fell to 8 workers instead of 20: 98.39% good, 45 switches. | Both halves of the window must show the slope, and noise is a median: 99.98%, 20 switches. |
| The offered mix, always | At load 2 the follow-ups of refused uploads are uncached, so prefill grew to 61 and was 55% busy while decode refused. | The admitted mix in overload: 71.0% good, against 71.1% for the fixed fleet. The 41% before is not comparable, because admission changed in between. |
| Trust in the cost model | Before any answer had ended, `random` seed 6 gave prefill workers at 100% to a decode pool at 30%. | A saturated pool gives none to an idle one: 19 switches became 13. |
| Any recent refusal starts a switch | After a loss of workers, old refusals moved workers back and forth. | Refusals during a switch are forgotten: 21 switches became 12. |
| Round the ideal split, and move all the way | In fault seeds, fleets of 4 to 18 workers ended with too few decode workers: about 25 of 10,000 seeds missed the recovery check. | Minimize the higher utilization, stop at 1.15 times the need, refill without spares, and keep a second worker for 30 s. Not measured one by one. |
| A tighter trigger for the hot prefix | None of it removed those switches: 20, then 13, then 15. | Open. |

A larger decode margin (0.8 times the root instead of 0.4) and a tolerance of one deviation instead of two
changed `shifting-mix` by under 0.1 points, so neither was kept.

## Switch time

| Switch time | `shifting-mix`, 100 workers, highest passing rate tried | Outputs triple | Conversation trace, 249 requests/s |
| --- | --- | --- | --- |
| 1 s | 339 requests/s | 99.98% good | 100.00% |
| 10 s | 330 | 99.98% | 100.00% |
| 120 s | 264; 285 fails | 99.00% | 99.99% |

The best fixed split that was tried, 50+50, passes at 252 requests/s.

The controller and switch-time tables predate the last two rows of the table of failures. With those
changes, `shifting-mix` at 318 requests/s gave 99.96% and the trace 99.99%.

## Losing a whole pool

An empty pool went through the usual path: the hold time, then up to 60 s for the donors' answers. Gateways gave up on a
stream after 10 s without workers. Now the second observation of an empty pool sends one urgent proposal, and the
scheduler tells gateways to wait. The other donors still wait for the hold time, so a short partition costs one worker.

| Real processes, 10 workers, 18 answers of 6,000 tokens | 0.2.0 | After |
| --- | --- | --- |
| All prefill workers killed: outage; answers completed | 74.6 s; 18 | 11.4 s; 18 |
| All decode workers killed | 14.3 s; 0 | 12.2 s; 18 |

## Switches that faults caused

Five of the fault seeds 300000..310000 missed the recovery check with elastic workers: 301445, 303783, 305533, 306933
and 307533. [recovery-backlog.md](recovery-backlog.md) has the causes outside the controller.

| Change | Result |
| --- | --- |
| Use `feedback` while the forecast contradicts the measured utilization | Dropped. It alternated between the two: 22 switches instead of 4 in 306933. The forecast's input was wrong |
| Migrate at once when a pool's demand is 1.5 times its size | Dropped. Under `local-cache` each migration is a full prefill: 307533 fell to 48% completed |
| The wait falls linearly to zero at twice the size | 86% in 307533 |
| Keep the estimate from before an outage, and give each pool two new workers first | 301445 had put five of six workers in prefill: 81%, then 97% |

The controller also counted each deferral of a resumed stream as a refusal, and a standby took its few hedged requests
for the whole demand. Neither counts now. These two were not measured alone.

The fault schedules of `chaos --workers 20 --duration 150s` for seeds 1 to 14, replayed in the simulator:

| | 0.2.0 | After | Fixed roles |
| --- | --- | --- | --- |
| Runs that miss the recovery check | 5 | 0 | 0 |
| Switches | 54 | 3 | |
| Lowest completed share | 92.5% | 98.1% | 98.1% |

`shifting-mix` on 20 workers at 58 requests/s was 99.90% good before and 99.89% after.

## Still open

- On 32 unseen `random` seeds the capacity was 1.01 times that of the best of up to three fixed splits around
  the ideal one, by the geometric mean. Seeds 7005 and 7023 reached only 0.86 and 0.93, and five more just under 0.95.
- On 1,000 workers, `shifting-mix` with a 10-minute period gave 98.64% good at 92% of the fleet ceiling. The
  run with the full period did not finish.

## A simpler controller

Half of the scheduling bugs were in this controller. Each fix had added a rule with its own state, and the rules read each other's. The rewrite has 23 constants instead of 47, and as many lines.

| Before | Now |
| --- | --- |
| Two controllers, and a timeout that chose between their estimates | One forecast, whose samples are predicted or measured |
| Noise from the median of second differences of blocks; three thresholds of significance; a drift flag that changed the trigger | Noise from successive differences, one threshold, and a pool grows when it lacks its need |
| Two rules that shorten a decode worker's wait: a ramp over the demand, and a count of refusals | The count, from the start of the imbalance |
| Waits of 20, 30 and 50 s, whatever the switch time | The hold time, and one multiple of it |
| A timer for shortages and one for zones; a record of the refilled pool and of its worker | Functions without state return the most important imbalance, and one timer confirms it. After a change of membership it is no burst |
| A refill ignored the deadlines of answers that fit elsewhere | One order of donors: a pause, a wait for memory, a missed deadline |

The causes of the fault seeds that failed:

| Seed | Cause | Completed after healing, before | After |
| --- | --- | --- | --- |
| 110, 7200150 | A switch took a zone's only decode worker, so all of its handoffs crossed the zone's link. A zone now keeps or regains one worker of each role. | 21 of 29; 51 of 72 | 29; 72 |
| 6107516 | The last spare waited 30 s for a switch of 2 s. With only that fixed, 36 completed: the scheduler had restarted and took the returning worker for growth, and the donor waited 10 s for refusals to count again. | 36 of 47 | 44 |
| 9320012 | Resumed answers with near deadlines made the only decode worker refuse requests at 65% of its memory. `feedback` scaled both pools by all refusals, so it saw no reason to move. Refusals now count for the pool that made them. | 38 of 68 | 47. Both pools are then short until the backlog ends |

Tried and dropped, on the tuning seeds:

| Change | Result |
| --- | --- |
| Three deviations instead of two for a change of the mix | It saved one switch at load 3 (+0.5 points), but `shifting-mix` at load 1.5 fell from 85.4% to 81.9% good |
| A tolerance that shrinks with the refused share | No effect on 9320012, whose estimate was wrong and not uncertain |
| No trend in windows under 30 s; refusals added to predicted demand too | No effect on three `shifting-mix` runs |

**Why a refill can still fail an answer.** A worker has one role, and a moved answer needs a prefill worker for the tokens after its last block.
With no prefill worker, either one decode worker's answers pause for the switch, or no prompt is computed until they end, admitted ones included.
So if every decode worker has an answer that can neither pause nor end within `roles.migrate_after`, some deadline is missed by either choice.
Copying a sequence between decode workers would remove the pause where memory is free. It needs an engine call that exports a partial block, and was not built.

### On unseen seeds

Good share and switches, one simulation each on seeds 3001 to 3025. `shifting-mix` has a period of 10 minutes. The new build also has other changes of
admission, which cost 0.3 points in a run without a switch.

| Workload, workers, load | Before | After |
| --- | --- | --- |
| `shifting-mix`, 40, 1.05 | 99.12%, 44 | 99.46%, 53 |
| `shifting-mix`, 20, at 1, 1.15 and 1.5 | 99.37, 95.87, 83.31%; 79 | 99.55, 96.58, 85.23%; 66 |
| `shifting-mix`, 8, 1; and 3, 0.8 | 98.19, 96.69% | 98.05, 97.27% |
| `shifting-mix`, 24 in three zones, 0.8 | 99.87%, 20 | 99.99%, 19 |
| `shifting-mix` under `mooncake`, 10, 0.9 | 98.60%, 5 | 99.19%, 9 |
| `rated`, 20, 1; and 10, 1.5 | 100, 86.88%; 0 | 100, 86.58%; 0 |
| `rated`, 10, 3 | 45.65%, 2 | 43.38%, 7 |
| `bursty`, 20 and 3 | 99.72, 94.20%; 0 | 99.70, 94.20%; 0 |
| Outputs triple, 20 | 98.63%, 11 | 99.95%, 4 |
| 4 of 8 prefill workers lost, 20, 0.7 | 99.87%, 3 | 99.87%, 3 |
| Mean of 10 `random` workloads, 8, 0.9 | 93.98%, 16 | 94.06%, 15; from 3.5 points less to 5.1 more |

### Oscillation in overload

At load 3 the controller moved between 2+8 and 6+4 workers for the whole run. In overload it follows the admitted mix, which changes for tens of seconds after each
switch, while decode memory fills or empties. Successive differences miss such slow noise, so the forecast extrapolated it.

Good share and switches in short runs, seeds 1 to 4.

| Option | `rated`, 10 workers, load 3 | `shifting-mix`, 12, load 1.5 |
| --- | --- | --- |
| Before | 39.4%, 55 | 79.2%, 78 |
| No trend above 1.5 times the fleet's capacity | 46.4%, 0 | 79.1%, 50 |
| A saturated pool gives no worker, even to a saturated one | 41.3%, 43 | 79.7%, 65 |
| Noise times the root of demand over capacity (chosen) | 46.4%, 0 | 80.2%, 69 |

## Detailed rules at 6cdf2c10

Workers move to a pool when all of the following have been true for the **hold time**, which is 40% of the switch
time, from 1 to 20 s:

- The pool lacks its need, or a request was refused since the last switch and within the **burst time** of 7.5 hold times (30 s).
- Moving a worker lowers the utilization of the busier pool, by more than the error of the estimate.
- The other pool can spare the worker. A pool that is over 90% busy gives none to a pool that is not.
- If it is a decode worker, the others have memory for its running answers, with 5% of their memory to spare.

The pool grows until the two are equally busy, but not beyond 1.15 times its need. Within each domain, the least loaded elastic
workers move first. Each zone keeps one worker of each role. A pool keeps a second until the imbalance has lasted the burst time, unless a worker
has just left or joined. A pool that a fault has left with one worker gets a second as soon as the best split has two.

The estimate averages steady traffic over up to 3 minutes, extrapolates a trend past the switch time, and follows a sudden change within seconds.
`roles.controller` selects its input:

| Value | Input |
| --- | --- |
| `forecast` (default) | The predicted cost of each offered request, including refused ones. A long text counts as uncached until it is tokenized. When no split could serve the load, the mix is that of the admitted requests. Clients can cancel answers, so decode work counts as at most 1.5 times what admitted requests turn out to need. |
| `feedback` | The workers' measured utilization, the prefill queues and each pool's refusals. Policies other than `kvfleet` always use it. |

The wait ends once, since the imbalance began, the prefill pool has refused as many requests as the leaving workers have answers, if the other decode workers
cover the demand and each answer's deadline allows a pause of five first-token targets (10 s). The switch of a worker that still has requests is cancelled if the imbalance reverses, or if its
answers no longer fit on the other decode workers, unless it is the one that refills an empty pool.

It accepts proposals from only one of the schedulers that it has heard in the last 3 s. It prefers one that plans most
requests, then one that reaches both pools, then the highest rank. That scheduler must know
of its last switch, and `worker.min_role_time` must have passed since then. The worker then rejects new reservations:

| Present role | Its running requests |
| --- | --- |
| Prefill | They finish, or move after `worker.drain_timeout` |
| Decode | They finish until the time that the proposal gives. The rest then move, the smallest first, at half the link's rate. A sequence with over 100 ms of link time (140,000 tokens) gets another 60 s to finish, since moving it would stall its stream. A request stays until its first token, except that under a baseline policy an interrupted one whose first token is seconds away moves at once. |

If the other pool has no worker, the minimum time does not apply and all requests move at once. Until the worker is
empty, a proposal of its present role cancels the switch. A repeated proposal of the new role can start the migration sooner, and
leaves the large sequences their time.

| Event | Result |
| --- | --- |
| A new worker has no role | Within a second and without a switch, it joins a pool that has fewer than two workers, or else the pool that is further below its share. Without traffic the shares are 40:60. |
| A worker restarts | It resumes the role that it saved in its data directory. |
| Some workers are lost | The others are rebalanced by the rules above. |
| A pool loses every worker, or has none on one side of a partition | After 1 to 2 s, one worker of the other pool hands its requests back to their gateways and switches at once. More follow after the hold time, unless the lost workers return. New requests get 503 until the first switch ends, about 12 s in all. Admitted requests wait for it and then continue. |
| The prefill pool is lost, and every decode worker has an answer that would miss its deadline by moving | The switch is deferred until one has none, for at most `roles.migrate_after`. If that time would not save those answers, it is deferred for one switch time, in which the lost workers may return. The 503s, and the wait of admitted prompts, last that much longer. |
| A zone loses every worker of one role | After the hold time, one of its other workers switches, if it has two. |
| A pool is lost while a worker switches to the other one | The same, even if that takes the other pool's only serving worker. If that one has a fixed role, the switching worker finishes and switches back. |
| The active scheduler fails, or the gateways leave it | Workers follow the scheduler that now plans the requests, which starts its own estimate. |
| A scheduler is cut off from one pool | Workers ignore it while they hear a scheduler that reaches both pools. |
| Every gateway is cut off from one pool | The pool counts as lost, and is refilled from the workers that gateways reach. This needs a request in each second. |
| A proposal to switch is lost or ignored | After 3 s the scheduler asks another worker. |
