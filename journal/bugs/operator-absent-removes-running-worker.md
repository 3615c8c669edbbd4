# `decommission --absent` removed the disk that still existed

**Found by.** An independent tester (a model), testing the operator's tools.

**Symptom.** Replace a worker's disk, cut one of three schedulers off from all nodes for 35 s, run `decommission NAME
--absent`, stop the worker and heal the partition. A deletion then got a 200 with its blocks on the new disk. The same
happened without a partition if the worker was stopped during the command.

**Script.** The tester's `operator-absent-removes-running-worker.py`. It exits 0, also with `--control`, from a copy
that adds `confirm-roster` after the new cluster's first start.

**Cause.** Each scheduler removes every directory of the name that is not connected to it, and the command asked all of
them.

**Fix.** With a running worker, it asks only the schedulers that have its connection, and checks that before each
request. Without one, several disks need `--force`.

**Test.** `tests/http_api/deletion_log/`: `a_scheduler_without_the_running_workers_connection_does_not_remove_it`. Fails
on release 0.3.0.

**Cost.** Declaring several disks of one stopped worker absent needs `--force`.
