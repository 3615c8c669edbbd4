# The restore of a backup of 0.3.0 went unnoticed

**Found by** the model that fixed `restore-known-only-to-stopped-workers.md`. There is no script.

**Symptom.** On 0.3.0, back up the schedulers, let a worker join, and stop everything. Restore the backup, and start this release without
that worker. Deletions got a 200, and even the worker's return reported no loss.

**Cause.** That release wrote neither a marker nor a roster version.

**Fix.** A log without a marker counts as a lost disk if it was modified before its file was created, as after `cp -a`, `rsync -a` or `tar`.
A worker that has the cluster's id, no roster version, and no completed join in a majority's roster makes the roster unconfirmed.

**Still open.** A plain `cp` gives the times of a log that was just compacted, and `cp -a` over the old file those of a `chown`. Counting
every log of 0.3.0 as restored would make an upgrade with a full stop, or with one scheduler, need `confirm-roster`; that was not built.
These cases are noticed when the worker returns.

**No exact fix exists.** A compaction by 0.3.0 creates a file and writes it once, as `cp` does. A restore in place with `cp -a` leaves the earlier content and
modification time in the same inode, and sets only the change time, as `chown` does. Each restore thus gives this release the input of an ordinary upgrade.
A threshold for the time from a log's birth to its modification was measured too, on ext4. In ten clusters of 0.3.0 with one scheduler and no deletion, that time was 11 to 21 ms
for the intact log and 0 to 7 ms for its copy. The gap is one step of the file clock, and depends on the disk's sync latency, so no threshold was added.

**Tests.** `a_copied_log_of_release_0_3_0_counts_as_a_lost_disk_until_a_write_saves_that` and
`a_returning_worker_reveals_a_restore_that_lacks_its_join_under_release_0_3_0`, in the scheduler.

**Cost.** If a majority's directories are copied between the last stop of 0.3.0 and the first start of this release, deletions get a 202
until `confirm-roster`, as for any later copy. `up` needs no step if the roster has all of its workers.
