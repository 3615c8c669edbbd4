# A worker that was decommissioned on 0.2.0 rejoined the roster (L8)

**Found by.** An independent tester (a model), as lead L8.

**Symptom.** If its process still ran during the upgrade, deletions waited for it. Reproduced only in the unit test.

**Cause.** The state of 0.2.0 has `is_decommissioned` at its top level, where nothing read it.

**Fix.** The scheduler reads it, and removes the entry.

**Test.** `crates/scheduler/src/deletion/tests/`: `a_decommissioned_released_worker_stays_off_the_roster`. Fails with
the fix removed.

**Cost.** None.
