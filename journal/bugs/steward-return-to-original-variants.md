# More returns to an original scheduler directory got a false 200

**Found by** an independent tester (a model) of upgrades and the operator's tools. Script: `steward-return-to-original-variants.py`.

**Symptom.** The schedulers run on a stand-in, workers join and stop, and the originals return. A deletion got a 200 without those workers if `--data-dir`
became a link to the renamed original (`symlink`), if the stand-in was an earlier backup (`backup`), or if the files were moved out and back (`files`).

**Cause.** `is_read_and_renamed` needs a read of the log, and a rename after the directory's last modification.

**Fix.** For `symlink`, see `backup-renewed-access-time-hides-return.md`.

**Still open.** `backup` leaves the times of a directory that was only moved, and `files` those of a directory whose entries a scheduler has changed. Expected failures:
`a_return_to_an_original_directory_that_was_not_read_is_noticed` and `a_return_to_the_original_directory_is_noticed_after_a_change_of_its_entries`.

**No exact fix exists.** No scheduler opens the original while the stand-in runs, and the stand-in is gone afterwards. So the original can differ from a current directory only in
the times that the operator's commands set, and the same commands without the stand-in's run set the same times. Counting every rename as a restore would make each move need
`confirm-roster`, and would still miss an original that is mounted again. This is the snapshot of `restore-known-only-to-stopped-workers.md`.
