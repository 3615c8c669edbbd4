# `GET /v1/cache` still showed other tenants' deletions (K77, partly open)

**Found by** the review of the docs (a model), in the limits of [the first fix](cache-status-shows-other-tenants.md).

**Symptom.** A tenant saw `pending` for another's deletion once the log had dropped its record, or if the lagging worker was lost together with the schedulers.

**Cause.** The log forgot the tenant of a dropped record. The roster saved which records a worker had confirmed only at its disconnection, and otherwise only their number.

**Fix.** The log keeps the index of each tenant's last record beyond the truncation, and passes those on with it, also in a compacted file. The roster saves the
confirmed version whenever it saves the number. A record that a node of 0.5.0 has dropped still counts for all tenants.

**Tests.** `the_status_hides_another_tenants_pending_deletion_after_its_record_is_dropped`, which was an expected failure, and the last two tests in
`crates/scheduler/src/deletion/tests/reconnections.rs`.

**Cost.** An optional field in a segment, and one entry for each tenant and issuer with a deletion, which is never dropped. A roster entry has a version, of the size
that each confirmation already sends.

**Still open.** The answer has the number of workers, and names the unconfirmed nodes. Those fields are in the documented API of 0.5.0, so hiding them would break programs,
and a further access level for keys is a feature. Only a key with `full` access sees them, and it can also learn workers' addresses from a pool connection.
The expected failure is `the_status_hides_the_names_of_workers`.
