# The first converted directory was verified against an empty log

**Found by.** An independent tester (a model), testing the operator's tools.

**Symptom.** A worker missed a deletion on 0.2.0, was upgraded first, and served the deleted data.

**Script.** `deletions/operator-upgrade-ignores-pending-deletion.py`. It exits 0 unchanged, also with `--control`.

**Cause.** In 0.2.0 any one worker may have the only copy of a deletion, and the new log had not read the others yet.

**Fix.** A converted directory stays unverified while the roster has an unconverted one, until an operator confirms the
roster. An entry of 0.2.0 is now removed only after a majority has saved that directory's records; before, it went with
the worker's first message.

**Rejected.** Waiting only for connected workers of 0.2.0 would keep the hits with a machine down, but misses a
stop-and-start upgrade. Only a scheduler without a disk, which cannot be confirmed, uses that rule.

**Test.** `crates/scheduler/src/deletion/tests/`: `a_converted_directory_waits_for_the_deletions_of_the_others`. Fails
with the fix removed. `released_directories_are_adopted_with_and_without_a_scheduler_directory` has an absent worker,
and gained the `confirm-roster` step.

**Cost.** During an upgrade from 0.2.0, stored blocks are misses until the last worker is converted.
