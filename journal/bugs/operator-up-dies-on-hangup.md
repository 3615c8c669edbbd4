# SIGHUP killed `up`, and its stale cluster.json misdirected commands

Found by an independent tester (a model), area: operator's tools. Script: `deletions/operator-up-dies-on-hangup.py`.

After SIGHUP, `delete-cache --state-dir` for the dead cluster erased another cluster that had taken its port, and exited
with 0.

Cause: `up` had no handler for SIGHUP, and commands trusted `cluster.json` without testing `cluster.lock`.

Fix: `up` ignores SIGHUP. Every command that reads the file requires that a process holds the lock, which also covers
SIGKILL and a reboot. The probe takes a shared lock, and a starting `up` waits for such a lock instead of failing.

Tests: `hangup_does_not_end_up` and `commands_refuse_the_manifest_of_a_cluster_that_was_killed` in `tests/up.rs`; both
fail without the fix. Cost: nodes that were restarted from `argv` after `up` has died must be named with `--url`.
