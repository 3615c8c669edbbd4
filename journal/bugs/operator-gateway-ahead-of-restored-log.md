# A gateway hid a deletion that a restore had lost

**Found by.** An independent tester (a model), testing the operator's tools.

**Symptom.** Back up all schedulers and workers, delete a tenant, and restore them while a gateway keeps running.
Nothing reported the loss, deleted documents hit through other gateways, and nothing of the tenant hit through this one.

**Script.** The tester's `operator-gateway-ahead-of-restored-log.py`. It exits 0, also with `--control`, from a copy
that adds `confirm-roster` after the new cluster's first start.

**Cause.** Only a worker's version was compared with the log.

**Fix.** A gateway that is ahead of the read records a loss too, and returns its records like a worker.

**Test.** `tests/http_api/deletion_log/`: `a_gateway_returns_a_deletion_that_all_restored_disks_lack`. Fails on release
0.3.0.

**Cost.** None.
