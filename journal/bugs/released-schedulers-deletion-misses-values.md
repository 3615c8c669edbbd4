# A salt's deletion through a scheduler of 0.3.0 missed that release's pool values

**Found by** the model that fixed `retention-mixed-release-values-survive-deletion.md`. There is no script.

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

**A failed attempt.** At a directory's first open, `convert_released_owner` covered each value that is not of the model's size if the log retained
a salt's record of its tenant. `released-deletion-misses-values.py` puts 20 values and deletes a salt on 0.3.0, in both orders, and then upgrades:

| On 0.3.0 | Values after the upgrade | With the attempt | Required |
| --- | --- | --- | --- |
| Put | 20 | 20 | 20 |
| Put, delete | 20 | 0 | 0, if they are that salt's |
| Delete, put | 20 | 0 | 20 |

It was undone, because one deletion would cost a tenant all of its later values, and released directories must open whole. It also left
the values of the model's size, and those of a dropped record, so the deletion would still have to be repeated.

**No exact fix exists.** The last two histories leave the same slots and the same log. A slot of 0.3.0 has salt 0, and an epoch that counts only
deletions of the whole tenant. Its key is opaque. A record has no time, and any later record replaces the log file's modification time. The new release
thus reads the same input in both histories, and must erase in one and keep in the other. Only the tenant can choose, by repeating the deletion.
The same holds for a record that a worker of 0.2.0 has saved. For one that was pending, a value of the model's size has the same slot fields as an unsalted document, which must stay.

**Tests.** The `a_released_schedulers_deletion_*` tests in `crates/store/tests/store/released_values.rs`. The expected failure
`an_upgrade_erases_the_values_of_a_deletion_that_release_0_3_0_has_confirmed` shows what remains for 0.3.0.

**Cost.** Like any later one, such a deletion also erases the tenant's unsalted request blocks from 0.3.0 that no request has used
since the upgrade. If it was pending at the upgrade, that happens on the workers that had not confirmed it. While the log retains
a salt's record of 0.3.0, a decommission drops those blocks and values of that tenant.
