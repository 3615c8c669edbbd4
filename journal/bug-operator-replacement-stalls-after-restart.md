# Replacing a dead scheduler stalled after another had restarted

**Found by.** An independent tester (a model), testing the operator's tools.

**Symptom.** Kill one of three schedulers, restart a second, and follow "Replace a scheduler". The members never
changed, and deletions got a 503.

**Script.** The tester's `operator-replacement-stalls-after-restart.py`. It exits 0, also with `--control`, from a copy
that adds `confirm-roster` after the new cluster's first start. The copy also runs `confirm-roster` after step 3, which
is the new documented step.

**Cause.** The restarted scheduler cannot be vouched without the dead one, so the old members have no majority.

**Fix.** The wait stays, and the procedure gains its missing step. The 503 and `status` name `confirm-roster` once all
listed schedulers agree on the new list.

**Rejected.** Going on automatically. A deletion may be on the dead and the restarted scheduler only, and nothing shows
whether the latter's disk is old. Not built.

**Test.** `tests/http_api/deletion_log/`: `a_restarted_scheduler_says_how_to_go_on_without_a_removed_member`. Fails on
release 0.3.0.

**Cost.** One manual step in this case.
