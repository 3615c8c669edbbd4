# Searching for a fleet

**Problem.** `simulate --rate 30 --workload decode-bound --find fleet` answered 4+13 in 11 s. Its runs
lasted a minute from empty, before the decode workers had filled. The load keeps 15.6 of them busy.

**Steady state.** Runs now warm up for 20 minutes. The same command answers 4+17, which is 99.90% and
99.87% good on two seeds, after 13 runs and 16 CPU minutes. 3+17 is 89.6% good, and 5+16 and 6+16 serve
only 96.5% of the prompts over 150k tokens.

**One grid for both searches.** Bisecting decode and then prefill runs one candidate at a time. The grid
assumes that more of a resource never hurts, and picks the candidates that decide the most points.
Near the objective that assumption is only roughly true, so a failure overrides a smaller fleet's pass.

**The scale model missed its aim.** `--rate 3000` should answer in 10 minutes on 32 cores. The plan was
two rounds of 80 workers at about 90 s each, then one at full size. In one run on 32 virtual cores it had no
answer after 880 s:

| Round | Runs | Ended at |
| --- | --- | --- |
| 1 | 32 at 279 requests/s | 390 s |
| 2 | 6 at 279 requests/s | 562 s |
| 3 | Not recorded, since no run of it ended | Stopped at 880 s |

The 90 s came from one thread's speed with empty caches on an otherwise idle machine, which was a wrong
guess by a factor of four. The model's smallest passing fleet was 33+50, and 32+52 missed the objective.
That is only a few percent above the ceiling, so the model told little.

**Skipping the model missed too.** A large search now first runs the ceiling plus 3% and plus 7% at full size, on two seeds at
once. On 01f0057 it printed its estimate of 347+513 within a second, but none of the four runs had ended after 940 s on 32
cores, of which the first two minutes were shared with tests. Four runs of seven threads each are too slow for 20 minutes of
warm-up.

**Two runs of 14 threads fit.** A large fleet now runs on one seed, which scores 180,000 requests at this rate. That is a weaker
confirmation than two seeds, but only two candidates compete for a lucky pass. On 1ab23a5, the search answered 355+527 after
754 s in one run, at 1.9 times real time. That fleet is 99.99% good at 97% of its ceiling, so a slightly smaller one may pass too.

## Detailed rules at 6cdf2c10

- Each run warms up for 20 minutes, and then scores about 30,000 requests over 1 to 30 minutes. A trace is repeated,
  and whole passes are scored. The times of steps, bursts and faults count from the end of the warm-up.
  `--warm-up` and `--short-run` turn all of this off, and `returning`, `daily` and `random` have their own times.
- The search starts at the ceiling, and runs `--jobs` candidates at a time. Results near the limit are
  noisy, so another `--jobs` can give a neighboring answer.
- The answer must also pass with the next seed, except for `random` and for the large fleets below.
- `--find fleet` first prints the number of workers that the load would keep fully busy. If that is over
  240, it tries fleets with 3% and 7% more. If both fail, it finds the headroom that 80 workers need under a proportionally
  smaller load, and tries that at full size. Either answer can be a few percent above the smallest fleet.

Searches are slow. `--rate 30 --workload decode-bound --find fleet` takes about 16 CPU minutes, and
`--rate 3000 --find fleet` estimates 347+513 workers at once. It confirms 355+527, which are 99.99% good on one seed,
after 13 minutes on 32 cores and with 31 GB of memory.
