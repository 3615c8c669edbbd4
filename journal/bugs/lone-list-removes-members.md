# One scheduler that listed only itself removed the other members (L6)

**Found by.** An independent tester (a model), as lead L6.

**Symptom.** It became the only member of the log, with a good verdict.

**Cause.** A change needed the agreement of the new list alone.

**Fix.** It also needs a majority of each old membership to have the new list.

**Test.** `crates/scheduler/src/deletion/tests/`:
`a_scheduler_that_lists_only_itself_does_not_remove_the_other_members`. Fails with the fix removed.

**Cost.** Removing half or more of the schedulers needs a reload of those that leave, which the docs already prescribed.
