# A drive that is absent at a truncation loses later pool values (open)

**Found by** an independent tester (a model) of the pool. Script: the tester's `pool-absent-drive-loses-values-at-truncation.py`.

**Symptom.** A salt was deleted, and 40 pool values were put under it afterwards. Workers with two drives ran without one while the log
dropped the deletion's record, and then restarted with both. 20 values hit, against 40 without the absence. 0.5.0 loses all 40 in both cases,
so this remains of [truncation-erases-later-values.md](truncation-erases-later-values.md).

**Cause**, from reading the code. Only `Store::truncate_log` gives such values their new epoch. `merge_logs` takes the truncation from the other
drive without that step, so the returning values count as covered.

**Fix.** None has been tried.

**Test.** `a_returning_drive_keeps_the_values_that_followed_a_truncated_deletion`, which is expected to fail.
