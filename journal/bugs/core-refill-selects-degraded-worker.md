# An empty pool was refilled with a degraded worker

**Found by** an independent tester (a model), area: the core. Script: `core-refill-selects-degraded-worker.py`.

**Symptom.** One decode worker was cut off from the other workers, and then both prefill workers were killed. The degraded worker switched,
9 to 12 admitted requests failed, and the outage lasted 29 s.

**Cause.** Donors were sorted by load, and a degraded worker has none. Ordinary switches made the same choice.

**Fix.** A degraded worker is a donor only for an empty pool, and only if no healthy one can be spared. It no longer counts as the worker that
its own pool keeps. The script's outage now lasts 12 s, as without the cut, and no admitted request fails.

**Tests.** `a_degraded_worker_is_the_last_resort_of_a_refill` and `a_shortage_takes_no_degraded_worker_and_leaves_a_healthy_one`.

**Cost.** A slightly degraded worker keeps its role in a shortage.
