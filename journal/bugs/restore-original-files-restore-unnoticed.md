# A restore of the original files went unnoticed

**Found by** an independent tester (a model) of restores. Script: the tester's `restore-original-files-restore-unnoticed.py`.

**Symptom.** Back up each scheduler with `cp -al` and let its log be compacted, or with `mv DIRECTORY BACKUP; cp -a BACKUP
DIRECTORY`. Let two workers join and store blocks while the others are stopped. Stop everything, rename the backups into
place, and start the earlier workers. A deletion got a 200 without the two.

**Cause.** A hard link and a rename keep the marker's birth time.

**Fix, for hard links.** The marker's name also has its directory's birth time. The script exits 0 with `--hard-links` and
with `--control`. Test: `a_restore_of_hard_links_counts_as_a_lost_disk`.

For hard links in the original directory, see `marker-hard-link-files-restore-unnoticed.md`.

**Fix, for renames.** Since the scheduler last used it, the log was read, which any copy needs, and the directory was renamed. A rename
sets the directory's change time and its parent's modification time, but not the log's change time. That tells it from `chmod` and from
the `chown -R` of a Kubernetes mount. Neither sign would do alone: a backup reads the log, and a move renames the directory.
Opening the log resets these times, so the scheduler first adds an invalid marker. The script exits 0 without a flag too.
Tests: `a_return_from_a_copy_to_the_original_directory_counts_as_a_lost_disk` and
`a_move_or_a_backup_of_a_stopped_scheduler_does_not_count_as_a_lost_disk`.

**Still open.** An original that is mounted again, or named by `--data-dir` again, equals one of which a backup was taken. On a `noatime`
volume, a renamed one equals one that was only moved. These are the rollback to a snapshot of
`restore-known-only-to-stopped-workers.md`.

**Cost.** Files that are moved into another directory count as a copy. So does a directory that is backed up and then moved with no
write of the log between, or that is backed up and gets a non-recursive `chmod` or `chown` before an entry of its parent changes.
`backup-renewed-access-time-hides-return.md` has the present rule and its cost.
