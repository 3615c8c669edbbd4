# A copied directory replaced an original that was killed, paused or cut off (K2)

**Found by** reading the design, and reproduced by an independent tester (a model).

**Symptom.** A copy started, and a deletion got a 200 while the original had the blocks.

**Cause.** The copy had the last revision that the schedulers knew, so its start looked like a restart.

**Fix.** `../roster.md` had rejected two options separately: the inode, because a snapshot keeps it, and replacing only a cleanly stopped
start, because every crash would need an operator. Together, the first limits the second to copies. Until its clean stop, a start has a marker whose
name is a digest of the inode and the birth time of its id's file. `cp`, `rsync` and `tar` change both. A start that finds a marker with another digest
does not replace that earlier start, so deletions wait for the original. The file is used instead of the directory, because the roots of two
volumes can have the same inode.

**What stays open.** A snapshot of a volume or a machine has the same bytes and inodes as a restart, so no fix is possible that spares
crashes an operator. `a_deletion_waits_for_an_original_with_an_unreported_write` is still expected to fail. A start of 0.5.0 has no marker.

**Tests.** `a_copy_replaces_only_a_start_that_has_stopped_cleanly_and_a_restart_replaces_any` in the store, and
`a_deletion_waits_for_a_killed_worker_whose_copy_has_its_last_revision` on processes.

**Cost.** A crashed worker's directory that is moved to another file system needs `--absent` for the original. A start creates one
more empty file and lists the directory once more, and has no further sync or message.
