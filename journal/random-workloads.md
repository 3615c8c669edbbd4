# Random workloads and their ceiling

**Problem.** The policy reached 97% of the ceiling on `rated` and lost to Algorithm 1 on a trace that
it was not tuned on. It needed traffic that nobody had looked at, and a load scale that no policy sets.

**Think times are counted in requests.** With think times in seconds, the sequence of requests depends
on the rate, the ceiling on the sequence, and the rate on the ceiling. A fixed point of that is noisy
for heavy-tailed prompts, so it was rejected without a run. Now every load replays one sequence, and
the ceiling is computed from the requests that load 1 scores. On seeds 0 to 31, the offered rate
over the ceiling of the run's own requests was 0.83 to 0.91 at load 0.85, and 1.87 to 2.07 at load 2.
The cost is that think times shrink in overload.

**The ceiling's links.** A strict bound counts only new tokens, since a policy could pin each session to
one pair of workers; then links never limit anything. The ceiling sends each prompt once into a decode
worker, and nothing into prefill workers. It is therefore not a bound in either direction: on seed 17
at load 2, `mooncake` reached 149% of it, and on seed 11 (slow links, long sessions) neither it nor the policy of 0.1.0 passed 15%.

**The ceiling's SSDs.** A perfect LRU cache of the fleet's DRAM gives the hits that need an SSD. Those
beyond the read rate, and the share of new blocks beyond the write rate, are recomputed. This lowers
the fleet ceiling of `shifting-mix` from 348 to 321 requests/s on 100 workers at its 70% peak, which
first looked like an error in the generator.

**Tenants share one mix.** With a tenant for each application, fair shares rightly refuse the tenant
with long prompts, which contradicts the criterion on prompt lengths. Tenant fairness has its own tests.

**Hidden output lengths.** The model ends an answer after a geometric number of tokens, with one mean for
the cluster. Other distributions need `ignore_eos` or `min_tokens`, both of which the scheduler sees.
So heavy tails are never fully hidden from it, in `random`, `shifting-mix` or `--output-steps`.

**The extended budget** uses the tokens that the request computed, not the reference cache's misses. A
follow-up of a refused parent is cold through no fault of the scheduler, which cannot know the parent.
It also favors a policy with a worse cache, which errs on the baselines' side.

**Run length** comes from a CPU model: 30 s of simulation, but at least 450 simulated seconds. The model
is low by about half: 124 runs took 57 s on average, and 258 s at most.

**The policy of 0.1.0** on seeds 0 to 31 (`--report-delay 300ms --jitter 10% --stream-interval 100ms`;
4 of 128 runs were stopped unfinished): `mooncake` won 15 of 60 pairs. At load 0.85 the mean good share
was 88.9% against 90.6%, and the p99 TTFT of completed requests 0.77 of `mooncake`'s.

## Detailed rules at 6cdf2c10

Most ranges are log-uniform.

| Drawn | Range |
| --- | --- |
| Prompts | Log-normal for each application, from 100 to 1,000,000 tokens |
| Sessions | None, or 20% to 95% follow-ups that add 10 to 200,000 tokens after a median of 3 to 300 s. Some sessions branch. |
| Shared prefixes | None, 10 to 100,000 documents of Zipf popularity, or a hot prefix that changes every 5 to 300 s |
| Outputs | 1 to 10,000 tokens: light-tailed, heavy-tailed or bimodal. `max_tokens` is exact or far too high. |
| Arrivals | Poisson, a sine or square wave, log-normal gaps, or episodes of Pareto duration |
| Tenants | 1 to 100 with Zipf shares, all with the same mix and priority |
| Links | A quarter to four times `hardware.link_rate` |
| Fleet | 5 to 200 workers. Half of the seeds have the ideal split between prefill and decode, a third 40:60, and the rest any from 20:80 to 80:20. |
| Run | 450 to 3,600 s, longer for seeds that are cheap to simulate. The last third is scored. |

Every load replays the same requests faster or slower, so these think times apply at load 1. A workload whose ceiling
exceeds 3,000 requests/s is drawn again. `--prefill` and `--decode` replace the drawn fleet, which `bench` never uses,
and the load is then a share of the new fleet's ceiling. A seed means the same workload in every release.

It lists the runs in which another policy beats `kvfleet`, by 0.1 percentage points of good requests or by one point of the
attainable share. It also lists the runs in which `kvfleet` misses a criterion:

| Runs | Criterion |
| --- | --- |
| All | No promise is broken, 99.5% of admitted requests are good, and at most 0.5% of prefill is wasted. |
| All | Under 1% of first tokens are over 200 ms later than predicted, and the median error is under 50 ms. |
| Another policy is 99% good | The good share is at most 0.1 points lower. |
| Load above 1 | The attainable share is 95%, and each range of prompt lengths has at least half the overall good share. |
| Load 0.85 | The p99 TTFT is at most half of `mooncake`'s, as a geometric mean over the seeds in which both are finite. It is infinite in no more seeds than `mooncake`'s. |
