# Dropping a salt's record erased later values, and failed unrelated scopes (K61, partly open)

**Found by** a model that followed a lead from reading the code. An independent tester (a model) found the scopes. There is no script.

**Symptom.** Delete a salt, store a pool value with that salt or `UNKNOWN_SALT`, and let the log drop the record. At the worker's next verification, the value was a miss.
Puts also got `NotStored` in a scope that was opened after the deletion, and in any scope of any tenant that was opened before it.

**Cause.** An epoch includes the record's hash, which the truncation subtracts, and the log covers every epoch but its own. A dropped record no longer showed its scope,
so it counted for every scope that had not seen it.

**Fix.** At a truncation, a worker gives the new epoch to the values that were uncovered just before it, and rewrites their records. That need not be atomic with the log's
write: after a crash between the two, the epochs differ, which is a miss. Each log also keeps the last 1,024 dropped records of each issuer in memory. With them, schedulers
and workers convert a scope's epoch, unless one of those records followed the scope and covers it. A node that lacks one of them refuses the put as before.

A digest for each tenant in the log was rejected. Nodes of 0.5.0 subtract the hash, so each node's digest would depend on when it was upgraded, and they would disagree for good.

**Tests.** `truncating_a_salts_record_keeps_the_values_that_were_stored_after_it`, which was an expected failure, `crates/store/tests/store/truncation.rs`, and
`a_truncation_fails_only_the_puts_in_scopes_that_a_deletion_has_covered`. `test_a_store_that_is_delayed_past_the_retention_revives_nothing` asserted that an unrelated salt
stores nothing, and now asserts that only of the deleted salt.

**Cost.** A truncation rewrites 96 bytes for each such value on SSD. Each node keeps up to 16 KiB for each issuer.

**Still open.** The keys of a request contain its salt's epoch, so the blocks of a reused salt become misses at the truncation. A fix needs an epoch that never returns, which
needs a record for each deleted salt for ever. None was tried. The expected failure is `a_truncation_keeps_the_keys_of_the_requests_that_reuse_a_salt`.
