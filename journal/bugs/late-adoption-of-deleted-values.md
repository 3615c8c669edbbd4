# Deleted pool values that a handover delivered late were served

**Found by** an independent tester (a model) who read the deletion code (lead L2). There is no script.

**Symptom.** Reproduced on the worker's state machine: a get that starts after the receiver has applied a deletion waits
for an adoption from before it, and receives the deleted values. By the code, they could also enter a newer extent,
because a pool value keeps its key.

**Cause.** The receiver compared the run's owner with the log only when it accepted the offer.

**Fix.** It compares again before each insertion, also with the owners of the extents that have the run's keys, and
otherwise declines the offer.

**Tests.** `handover::deleted_values_that_arrive_late_are_not_served`, which fails without the fix.
