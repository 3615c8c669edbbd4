# A worker of 0.2.0 served what the upgraded cluster had deleted

**Found by.** An independent tester (a model), testing the operator's tools.

**Symptom.** A worker that missed the upgrade returned on 0.2.0, and deleted values and documents hit.

**Script.** `deletions/operator-old-worker-serves-deleted-data.py`. It exits 0 unchanged, also with `--control`.

**Cause.** Such a worker got the complete batch that starts its reports, whatever the log held.

**Fix.** It gets that batch only while its version includes the log and the version of every other such worker. One that
falls behind is disconnected.

**Test.** `crates/scheduler/src/deletion/tests/`: `a_released_worker_that_lacks_a_deletion_of_the_log_is_not_admitted`
and `a_released_worker_that_lacks_a_deletion_of_another_is_disconnected`. Both fail with the fix removed.

**Cost.** A version of 0.2.0 also counts roster records, so a worker that has missed only those gets no work either
until it is upgraded.
