# Lowering `scheduler.replicas` hides stored blocks and refuses deletions (open)

**Found by** an independent tester (a model), area: operations. Script: `operations-helm-fewer-schedulers-disables-cache.py`.

**Symptom.** After `helm upgrade` from 5 schedulers to 3, every pod is ready. But no stored block hits, and deletions get 503 until `kvfleet confirm-roster`.

**Cause.** The list is in each pod's arguments, so the remaining schedulers restart while the surplus ones stop. One whose witness was removed waits for
all five logs, which leaves no majority to change the members.

**No fix was tried.** It needs a change of the deletion log's recovery rules. The chart now has an alert for the state, which had none.

**Test.** `test_deletions_survive_the_removal_of_two_schedulers_in_one_upgrade` is an expected failure.
