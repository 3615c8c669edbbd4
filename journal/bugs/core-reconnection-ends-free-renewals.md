# Renewals were refused after a reconnection or failover, and could exceed the quota (K58, K59)

**Found by** an independent tester (a model), area: the core. The review of the docs (a model) found the failover and the burst.

**Symptom.** A tenant at its quota could not renew a lifetime after its workers reconnected, or at another scheduler. Conversely, a burst of renewals of
grants that had never begun was free until the next report, and exceeded the quota.

**Cause.** A scheduler decided that a renewal was free from its own memory of grants. That lacked other schedulers' grants, was discarded with each new
report stream, and included the grants of cancelled requests.

**Fix.** Extent events say which runs have a lifetime, and the index keeps that in one bit of each holder. A renewal is free only for such blocks, or while
an earlier booking of the same blocks is still charged. The table of granted prefixes is gone. Of several homes, a renewal selects the one with the lifetime.
Sharing grants with the standbys was rejected, because a rolling restart would still lose them, and they would still be unconfirmed.

**Tests.** `crates/scheduler/src/replication/tests/lifetimes.rs`, and `test_a_renewal_is_free_after_workers_reconnect`, which was an expected failure.

**Cost.** `ExtentEvent::Stored` has an optional field. Workers of 0.5.0 do not send it, so renewals on them need capacity. An extent that has a lifetime
only in part is reported as two runs. The index has 2^19 owners instead of 2^20.
