# A role switch waits for a few answers while prefill refuses requests (fault seeds 7301187 and 9505044, fixed)

**Found by** the simulator, in fault seeds 7300000..7301500 and 9500000..9510000. Both seeds fail on bf89039.

**Cause.** A decode worker that accepts a switch takes no new request, and lets its answers finish for the proposal's `migrate_after`. That
time was chosen once, from the demand estimate. In 7301187 it was 28 s: the worker ran at most six answers from 13 s to 32 s, while the one
prefill worker refused a third of the requests. In 9505044, three of eight workers waited in that way until the run ended.

**Fix.** A migration costs at most one request its latency target, and so does a refusal. The scheduler counts the refusals for lack of prefill
while any decode worker is leaving. Once they reach the number of answers to migrate, it repeats the proposal with a `migrate_after` of zero.
It does so only in a second that had a refusal, if every deadline allows a pause of five first-token targets, and if the remaining decode
workers cover the estimated demand. The worker keeps its epoch, so the switch counts once. Large sequences keep their time to finish.

| Seed | Completed after healing, before | After |
| --- | --- | --- |
| 7301187 | 41 of 63 | 59 |
| 9505044 | 60 of 88 | 88 |

**Tried and failed.** Without the condition on decode demand, failed requests in seed 8200211 rose from 18 to 71. Both pools were overloaded,
and a switch that would have been cancelled had already ended. With the condition they are 18 again.

**Tests.** `a_small_elastic_fleet_recovers_under_a_baseline` and `an_elastic_fleet_regains_its_prefill_workers_after_a_partition` fail without
the fix. `sequences_migrate_early_once_refusals_outnumber_them` and `repeated_proposal_can_only_shorten_the_wait_and_keeps_the_epoch` cover the rules.

**Cost.** More streams pause for a migration while prefill is overloaded. No message changes. A worker of release 0.3.0 ignores a repeated
proposal, and waits as before. Simulated good share, one run for each case:

| Elastic fleet | bf89039 | a3bbecf, before the fix | With the fix |
| --- | --- | --- | --- |
| 10 workers, `rated` at load 1 | 100% | 100% | 100% |
| The same at load 1.5 | 88.35% | 88.35% | 88.35% |
| The same at load 3 | 47.54% | 46.25% | 46.25% |
| 10 workers, `shifting-mix` at loads 0.8 and 1, mean of 4 runs | 94.55% | 94.55% | 94.96% |
| 8 workers, mean of 30 `random` workloads of 120 s | 91.00% | 91.01% | 91.08% |

The fix changed 9 of 39 runs: seven gained up to 1.1 points, and two lost 0.2. No request failed.
