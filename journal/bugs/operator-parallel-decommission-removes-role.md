# Concurrent decommissions removed a whole role

**Found by.** An independent tester (a model), testing the operator's tools.

**Symptom.** Run `decommission` for both decode workers at once. Both succeeded, and requests got a 503.

**Script.** The tester's `operator-parallel-decommission-removes-role.py`. It exits 0 unchanged, also with `--control`.

**Cause.** Each command read the status before the other had any effect.

**Fix.** The command reserves the departure at the ready scheduler with the least name, which counts reserved workers as
gone for 30 s. Commands whose `--url` lists lead to different schedulers are not ordered.

**Test.** `tests/http_api/deletion_log/`: `concurrent_decommissions_leave_a_worker_of_the_role`. Fails on release 0.3.0.

**Cost.** None.
