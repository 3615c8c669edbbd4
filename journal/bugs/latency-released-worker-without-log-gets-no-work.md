# A worker of 0.2.0 without a saved log gets no work from upgraded schedulers (open)

**Found by** an independent tester (a model), area: the latest fixes. Script: `latency-released-worker-without-log-gets-no-work.py`.

**Symptom.** After the schedulers' upgrade, a worker starts on 0.2.0 with an empty directory or none. It stays suspended, although no deletion was sent. As the only prefill worker, it leaves every request with 503.

**Cause.** `admit_current_workers` requires every record that another worker of 0.2.0 has had. That release's version counts roster changes and deletions alike, and upgraded schedulers send such workers no records.

**Status.** No fix was tried. From its version, the worker cannot be told from one that lacks a deletion and would serve deleted blocks. Start it on this release instead.

**Test.** `a_released_worker_that_lacks_only_roster_changes_is_admitted` is an expected failure.
