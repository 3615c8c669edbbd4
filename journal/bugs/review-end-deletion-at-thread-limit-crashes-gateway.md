# At its thread limit, a gateway crashes on a deletion or SIGHUP

**Found by** an independent tester (a model), area: review of the last fixes. Script: `review-end-deletion-at-thread-limit-crashes-gateway.py`.

**Symptom.** With a limit of 64 threads and a burst of stored responses, `DELETE /v1/cache` made the main thread panic. Release 0.5.0 does too.

**Cause.** The store's threads take the whole limit, and Tokio's `spawn_blocking` panics if its pool has no thread and cannot start one.

**Not fixed.** No fix was tried, and only the script shows it.
