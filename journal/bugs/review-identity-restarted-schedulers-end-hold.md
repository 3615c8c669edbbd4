# A rollout of both roles refused every request if the schedulers restarted with it

**Found by** an independent tester (a model) of cluster identity and labels. Script: `review-identity-restarted-schedulers-end-hold.py`.

**Symptom.** The schedulers restarted while an old decode worker drained. The last old prefill worker then stopped, and requests got 503 for
38 s.

**Cause.** A scheduler expected a replacement only after it had seen a count of workers fall.

**Fix.** A draining worker counts too. A worker that exited before every scheduler started still leaves no evidence, so that case is open.

**Test.** `a_scheduler_that_starts_during_a_drain_keeps_the_last_old_prefill_worker`.

**Cost.** None.
