# A copy replaced a lost drive that had written blocks since

**Found by** an independent tester (a model) in the area of the core. Script: `core-lost-drive-counts-as-backup.py`.

**Symptom.** A drive was copied, got blocks, and was unmounted within 5 s. The worker restarted with the copy, and a
deletion got a 200 while the lost drive had 36 to 60 of its blocks.

**Cause.** Revisions follow writes by up to 5 s, and a lost drive got no further one.

**Fix.** Once its running jobs have ended, a lost drive saves one more revision through its open directory, and the
worker reports it. A drive that cannot save it has the limit of a killed worker (`../roster.md`). Reporting an unsaved
revision was rejected: the drive's own return would then not replace its entry, so every failure of a busy drive would
need `--absent`.

**Tests.** `a_copy_from_before_the_loss_of_a_drive_does_not_replace_it`.

**Cost.** An optional field in the worker's state.
