# The restore of a backup of 0.3.0 went unnoticed

**Found by** the model that fixed `bug-restore-known-only-to-stopped-workers.md`. There is no script.

**Symptom.** On 0.3.0, back up the schedulers, let a worker join, and stop everything. Restore the backup, and start this release without
that worker. Deletions got a 200, and even the worker's return reported no loss.

**Cause.** That release wrote neither a marker nor a roster version.

**Fix.** A log without a marker counts as a lost disk if it was modified before its file was created, as after `cp -a`, `rsync -a` or `tar`.
A worker that has the cluster's id, no roster version, and no completed join in a majority's roster makes the roster unconfirmed.

**Still open.** A plain `cp` gives the times of a log that was just compacted, and `cp -a` over the old file those of a `chown`. Counting
every log of 0.3.0 as restored would make an upgrade with a full stop, or with one scheduler, need `confirm-roster`; that was not built.
These cases are noticed when the worker returns.

**Tests.** `a_copied_log_of_release_0_3_0_counts_as_a_lost_disk_until_a_write_saves_that` and
`a_returning_worker_reveals_a_restore_that_lacks_its_join_under_release_0_3_0`, in the scheduler.

**Cost.** If a majority's directories are copied between the last stop of 0.3.0 and the first start of this release, deletions get a 202
until `confirm-roster`, as for any later copy. `up` needs no step if the roster has all of its workers.
