# `up` failed to start on a volume without a free block

**Found by** an independent tester (a model), area: the latest fixes. Script: the tester's `final-up-full-volume-fails-or-hangs.py`, which was not kept.
The fix was checked with `roster-up-full-volume.py`, which shows both symptoms without it.

**Symptom.** Another file takes all free space while `up` is stopped. In 8 of 8 runs, the first or second restart failed with `No space left on device`,
or waited for the schedulers to save their logs and exited after 120 s. Nothing was lost. 0.3.0 fails too.

**Cause.** `cluster.json` and the schedulers' logs need a block, and `up` required both. [The earlier fix](verify-up-fails-on-full-volume.md) covered only the config file.

**Fix.** If the cluster is not ready after 5 s, can serve, and a test write to the state directory fails, `up` prints that error and keeps running. It repeats the rest of the start,
which includes the confirmation of a new roster, until that succeeds. The 5 s let the SSD tiers free their reserve. `bench` and `chaos` fail with the same error.
A stop renames `cluster.json` to `cluster.json.old`, whose blocks the next start overwrites, so that commands find the cluster. The same mistake elsewhere: `security.sha256` was rewritten at every start.

Three restarts in a row now serve on a full tmpfs and a full ext4 volume, with and without stored blocks. Where the logs could not grow, a deletion got a 503, and a 200 once the other file was removed.

**Tests.** `up_serves_while_no_file_can_be_written_and_accepts_deletions_afterwards`, `a_first_start_without_space_names_the_file_that_it_cannot_write`, and
`up_starts_again_on_a_volume_without_a_free_block`, which was the expected failure. All fail without the fix.

**Cost.** A stopped cluster's directory has one more file. A start that must change the generated config file still needs space, and fails at once with that file's name.
