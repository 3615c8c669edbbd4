# Role switches removed the decode memory of running answers

**Found by** an independent tester (a model) of the core.

**How it showed.** On six elastic workers, 96 streams of 120,000 + 5,000 tokens held 75% of the decode memory. New 60,000-token
prompts with short answers, 14 a second, then overloaded prefill. Two decode workers switched, and 32 streams stalled for 107 s and failed.

**Cause.** The demand estimate counts only offered requests, and a donor aborts its sequences whether or not they have a destination.

**Fix.** A decode worker is a donor only if the planner's memory forecast fits its sequences, whole, on the healthy remaining workers
with 5% to spare. A switch that is still emptying is cancelled once they no longer fit. All 96 streams now complete, with a longest gap
of 0.2 s. With 76 streams one worker switches while they run, and the longest gap is 1.2 s. [The refill of an empty prefill pool](refill-displaces-running-answers.md) is exempt.

**Tests.** `the_decode_pool_keeps_the_workers_that_its_running_sequences_need`,
`a_switch_is_cancelled_when_its_sequences_no_longer_fit_on_the_other_workers`.

**Cost.** New requests are refused for longer while running answers fill the decode pool. The good share of `simulate --workload shifting-mix
--mix-period 10m --duration 10m` did not fall. The new build also had other fixes, so its gains are not all from this one.

| Workers, load, seed | 0.3.0 | New |
| --- | --- | --- |
| 20, 1.0, 1 | 98.81% | 99.03% |
| 20, 1.0, 2 | 96.63% | 98.94% |
| 20, 1.15, 3 | 95.14% | 95.91% |
| 20, 1.5, 4 | 83.23%, 94 migrations | 84.43%, 156 migrations, 8 answers with a long gap |
| 8, 1.0, 5 | 98.74% | 98.75% |
