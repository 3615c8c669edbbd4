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
