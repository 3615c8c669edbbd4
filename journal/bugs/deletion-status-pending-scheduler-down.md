# `GET /v1/cache` was pending whenever a scheduler was down

**Found by.** An independent tester (a model), testing deletions.

**Symptom.** After a 200 and the stop of one scheduler, the status listed that scheduler.

**Script.** `other-promises/deletion-status-pending-scheduler-down.py`. It exits 0, also with `--control`, from a copy
that adds `confirm-roster` after the new cluster's first start.

**Cause.** It listed every member that had not answered the status request's own round.

**Fix.** Schedulers track and exchange the version that all members have saved. It needs no disk, because a restarted
scheduler is vouched by all members.

**Rejected.** As a part of the replicated state, it would change the revision with each deletion, and a decommission
waits for a revision to be saved. Not built.

**Test.** `crates/scheduler/src/deletion/tests/`: `the_status_lists_a_stopped_scheduler_only_if_it_lacks_a_deletion`.
Fails with the fix removed.

**Cost.** One more version vector between schedulers.
