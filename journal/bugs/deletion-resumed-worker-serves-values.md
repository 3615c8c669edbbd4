# A worker that resumed after a pause served deleted pool values

**Found by** an independent tester (a model), in the area of deletions. Script: `deletions/deletion-resumed-worker-serves-values.py`.

**How it showed.** After a 202, gets returned the deleted values for up to 92 ms from the worker's resumption.

**Cause.** A pause keeps a worker's connections, so it stays verified. The scheduler listed it as a holder again at its first
report, before it had the record. Pool keys have no epoch.

**Fix.** A scheduler omits from a `Locate` answer each worker whose last reported log lacks a record that covers the queried scope.
It counts records that it does not know to be accepted, since another scheduler may have answered for them. Omitting every
worker that lacks any record was not built: under a stream of deletions, every worker is nearly always behind.

**Test.** `a_worker_holds_no_values_of_a_scope_until_it_has_the_deletion` in `crates/scheduler/tests/deletion_fence.rs`.

**Cost.** One comparison of log versions for each holder in an answer, not measured. A worker that lacks a dropped record holds
no value of any scope, and one that lacks over 4,096 records of an issuer none of a scope that was ever deleted.
