# Plans named workers that could not hold the prompt

Found by an independent tester (a model) of the scheduler. Script: `other-promises/scheduler-mixed-dram-idle-refusal.py`.

**Symptom.** With ten small and two large workers, most long prompts got 429 `workers_busy` from an idle cluster.

**Cause.** Candidates were chosen without regard to `max_context_tokens`.

**Fix.** `can_hold_request` filters the candidates, the choice of the minimum weight, and the number of workers over
which a budget assumes a split.

**Test.** `plans_use_only_workers_that_can_hold_the_prompt`.

**Cost.** A small worker computes no segment of a prompt that it cannot hold whole. A decision scans the ranking until
it finds large workers.
