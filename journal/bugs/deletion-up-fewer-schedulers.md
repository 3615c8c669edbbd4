# `up` waited for a scheduler whose directory was gone

**Found by.** An independent tester (a model), testing deletions.

**Symptom.** After `up --schedulers 3` and the removal of `scheduler-2/`, `up --schedulers 2` never became ready.

**Script.** `crashes-and-hangs/deletion-up-fewer-schedulers.py`. It exits 0 unchanged, also with `--control`.

**Cause.** `up` changed the members only if a dropped directory had a log.

**Fix.** It also does so if the log has a member that it will not start. If most members have no log, it records a loss.

**Test.** `tests/http_api/deletion_log/`: `up_starts_with_fewer_schedulers_although_the_others_directories_are_lost`.
Fails on release 0.3.0.

**Cost.** `up` reads the logs once more at each start.
