# The status hid schedulers that could not save the log

**Found by.** An independent tester (a model), testing the operator's tools.

**Symptom.** Make log writes fail on two of three running schedulers, as with `RLIMIT_FSIZE`. Deletions got a 503, while
`status` was good and `deletions_available` was 1.

**Script.** The tester's `operator-status-hides-failed-log-disks.py`. It exits 0 unchanged, also with `--control`.

**Cause.** The status counted connections, not answers.

**Fix.** It names the connected members that have not answered a round after 3 to 4 s, and reports an obstacle if that
round is not complete. That also covers a hung disk and a silent link.

**Test.** `crates/scheduler/src/deletion/tests/`: `the_status_names_connected_members_that_do_not_save_the_log`. Fails
with the fix removed.

**Cost.** None.
