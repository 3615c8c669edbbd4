# A restore of the original files went unnoticed

**Found by** an independent tester (a model) of restores. Script: the tester's `restore-original-files-restore-unnoticed.py`.

**Symptom.** Back up each scheduler with `cp -al` and let its log be compacted, or with `mv DIRECTORY BACKUP; cp -a BACKUP
DIRECTORY`. Let two workers join and store blocks while the others are stopped. Stop everything, rename the backups into
place, and start the earlier workers. A deletion got a 200 without the two.

**Cause.** A hard link and a rename keep the marker's birth time.

**Fix, for hard links.** The marker's name also has its directory's birth time. The script exits 0 with `--hard-links` and
with `--control`. Test: `a_restore_of_hard_links_counts_as_a_lost_disk`.

**Still open.** Without a flag, the script exits 1. A return to the original directory is the rollback to a snapshot of
`bug-restore-known-only-to-stopped-workers.md`: an old volume that is mounted again has no trace of the copy. For
hard links in the original directory, see `bug-marker-hard-link-files-restore-unnoticed.md`. The script's `mv` does set the directory's change time, but so do `chmod` and
`chown`, which would then need `confirm-roster`; that was not built.
`a_return_from_a_copy_to_the_original_directory_counts_as_a_lost_disk` is the expected failure.

**Cost.** Files that are moved into another directory count as a copy.
