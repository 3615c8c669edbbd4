# A log created from nothing confirmed deletions (K2)

**Found by.** The review of the docs (a model), confirmed by independent testers (models).

**Symptom.** After the loss of every scheduler's disk, `DELETE` got a 200 until some node that knew the old log had
rejoined.

**Cause.** A first start and a total loss look the same, and the schedulers took the empty roster as complete.

**Fix.** The creation is recorded as an unconfirmed entry of `ClusterState::losses`, which schedulers of 0.3.0 honour
too. `confirm-roster` confirms it. `up` confirms only that entry (`POST /new-roster`), and only if the roster names
every worker directory of its state directory, so it cannot confirm a real loss by accident.

**Rejected.** Confirming when a worker with an empty directory joins needs no new step, but one new or diskless worker
after a total loss then gives the same false 200. A `--new-cluster` flag would stay in the unit file, and confirm the
next loss as well. Neither was built.

**Scripts.** A script that starts a cluster by hand and waits for a 200 therefore needs that step. Its nodes have the same
state as new workers beside schedulers that have lost their disks, while the old workers are stopped. So any rule that gave
the script its 200 would give a false one there.

**Test.** `tests/http_api/deletion_log/`: `a_new_log_stays_unconfirmed_although_no_running_node_knew_the_lost_one`.
Fails on release 0.3.0.

**Cost.** A cluster that is started by hand needs `confirm-roster` once, and answers 202 until then. Existing logs need
nothing, which a log file written by 0.3.0 tests.
