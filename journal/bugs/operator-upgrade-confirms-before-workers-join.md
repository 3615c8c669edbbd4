# A stop-and-start upgrade confirmed deletions without any worker

**Found by.** An independent tester (a model), testing the operator's tools.

**Symptom.** After a stop-and-start upgrade from 0.2.0, a deletion got a 200 before the first worker had joined.

**Script.** `deletions/operator-upgrade-confirms-before-workers-join.py`. It exits 0 unchanged, also with `--control`.

**Cause.** A gateway was enough to create a log with an empty roster, and the roster of 0.2.0 arrives only with a
worker.

**Fix.** A new log is unconfirmed (`new-log-passes-for-complete.md`). It confirms itself once it has adopted a
roster of 0.2.0 and every directory on it, so the upgrade needs no new step. Like 0.2.0 itself, that trusts the rosters
of the directories that have joined. `steward-stale-released-roster-confirms-log.md` limits that confirmation to rolling upgrades.

**Test.** `crates/scheduler/src/deletion/tests/`: `a_converted_directory_waits_for_the_deletions_of_the_others` and
`a_new_log_completes_no_deletion_before_its_roster_is_confirmed`. The test that fails on 0.3.0 is that of the file named
above.

**Cost.** Release 0.1.0 had no roster, so an upgrade from it needs `confirm-roster`.
