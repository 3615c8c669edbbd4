# A salt's deletion through a scheduler of 0.3.0 missed that release's pool values

**Found by** the model that fixed `bug-retention-mixed-release-values-survive-deletion.md`. There is no script.

**Symptom.** Store pool values of the model's block size on 0.3.0, upgrade only the workers, and delete a salt. The workers
confirmed the record and kept the values. The same happened to a deletion that was pending when its worker was upgraded.

**Cause.** Such values have `AMBIGUOUS_SALT`, whose epoch omits the records of 0.3.0, so that the deletions which a directory has
already applied do not erase what it stored later.

**Fix.** Each record that is new to an upgraded worker covers its tenant's extents with that salt, whoever issued it. The worker
saves a record only after the erasure, so after a crash it is new again. A worker that retains such a record also refuses those
extents in a handover, because the sender may lack it.

**What remains.** A deletion that a worker confirmed while it ran 0.3.0, through a scheduler of 0.3.0, stays as that release executed it.
Neither a record nor a slot has a time of creation, so applying it at the upgrade would also erase everything that was stored after it.
The records that directories of 0.2.0 exchange at their conversion are exempt too: there, a pending deletion must leave
unsalted documents whole (`released_directories_are_adopted_with_and_without_a_scheduler_directory`). The upgrade steps say to repeat both.

**Tests.** The `a_released_schedulers_deletion_*` tests in `crates/store/tests/store/released_values.rs`. The expected failure
`an_upgrade_erases_the_values_of_a_deletion_that_release_0_3_0_has_confirmed` shows what remains for 0.3.0.

**Cost.** Like any later one, such a deletion also erases the tenant's unsalted request blocks from 0.3.0 that no request has used
since the upgrade. If it was pending at the upgrade, that happens on the workers that had not confirmed it. While the log retains
a salt's record of 0.3.0, a decommission drops those blocks and values of that tenant.
