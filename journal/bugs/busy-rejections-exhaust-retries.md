# Rejections by busy workers counted as having no worker (L18)

Found by an independent tester (a model), who read it in the code.

**Symptom.** In the gateway's state machine, an admitted request whose plans busy workers kept rejecting failed with
`retries_exhausted` after 10 s. It was not run on real processes.

**Cause.** Only a scheduler's deferral restarted the recovery timeout.

**Fix.** A rejection for memory or lateness restarts it too.

**Test.** `rejections_by_busy_workers_do_not_exhaust_the_retries`.

**Cost.** Such a request retries until its deadline.
