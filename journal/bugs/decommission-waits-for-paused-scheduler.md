# `decommission` took 36 s while a scheduler was paused

**Found by.** An independent tester (a model). There is no script.

**Symptom.** Send SIGSTOP to one of three schedulers, and decommission a worker. The command took 35.6 s for a handover of
1.4 s.

**Cause.** Each of its queries went to every scheduler, and waited 5 s for the paused one.

**Fix.** After a scheduler has failed a query that another has answered, it gets the next only if it answers a probe within
200 ms. So no order waits in its socket either. The command now takes 8.0 s (one run).

**Test.** `decommission_waits_for_a_paused_scheduler_only_once`, which counts the queries that reach a port that never
answers: one, against five with 0.3.0. It replaces a bound of 25 s. A probe has the path `/deletions?probe`, so that the test can
tell it from a query. `an_unanswered_probe_ends_before_a_longer_timer` covers the probe's timeout.

**Cost.** None.
