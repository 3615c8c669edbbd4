# A restore went unnoticed if only stopped workers knew the later roster

**Found by.** The model that fixed `operator-restored-roster-omits-worker.md`. There is no script.

**Symptom.** Back up the schedulers, let a worker join and store blocks, stop the cluster, restore the schedulers, and
start only nodes that were down during that join. A deletion got a 200 although the stopped worker had the blocks.

**Cause.** The only evidence of a restore was the memory of other nodes.

**Fix.** A scheduler's directory has an empty marker file, whose name has its own birth time and the log's number of
joins. A copy has another birth time. A restore over the existing files creates an earlier marker again, or leaves a
marker that is ahead of the log. Such a disk counts like an empty one, so a majority of them makes the roster
unconfirmed, and a minority needs no action. The marker is renamed after the log is synced, so no crash makes it look
ahead. `up` accepts copied logs whose roster has every worker of its state directory, as it does a new log.

The same mistake elsewhere: a scheduler knew only in memory that its disk had been empty. One that got the log from a
peer and restarted again before it was vouched no longer counted toward a lost majority. That flag is now in the log.

**Rejected.** A change time also reveals a restore in place, but `chown` sets it, and Kubernetes runs that at every mount
with `fsGroup`, as in our manifests. An inode number is often reused after `rm -r`, so it serves only where the file
system has no birth time. Renaming the marker at every write would make `cp -r` of a running scheduler fail often. None
was built.

**Tests.** `a_restore_is_noticed_although_only_stopped_workers_knew_the_later_roster` (real processes, one and three
schedulers) fails on the previous binary. `a_restore_counts_as_a_lost_disk_and_other_file_operations_do_not` and
`an_empty_disk_counts_as_lost_after_a_second_restart` are in the scheduler. No reboot or remount was run; neither changes
a birth time.

**What no fix can close.** Take two histories. In one, the cluster stops at time T and starts again. In the other, it
starts after T, a worker joins and stops, and every other machine that ran returns to its snapshot from T. Each running
process then reads the same bytes, the same inodes and the same clock in both, and gets the same messages. So it gives the
same answer, and the first history must get a 200 without an operator. Telling them apart needs state that the rollback
does not reach, and only the stopped worker has any.
`a_snapshot_is_noticed_although_only_stopped_workers_knew_the_later_roster` is the expected failure. When that worker returns, it
erases the blocks and the roster becomes unconfirmed (`workers_that_a_snapshot_lacks_erase_and_report_the_loss_when_they_return`).
For backups of release 0.3.0, see `restore-of-released-backup-unnoticed.md`. `restore-in-place-restore-unnoticed.md` and
`restore-original-files-restore-unnoticed.md` extend the marker.

**Cost.** After the only scheduler's directory, or a majority's, is copied to another volume, deletions get a 202 until
`confirm-roster`. One rename for each log write, and a new field in the log, which 0.3.0 skips.
