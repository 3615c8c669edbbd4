# `GET /v1/cache` showed other tenants' deletions (K17)

**Found by.** The review of the docs (a model).

**Symptom.** Any tenant saw that another's deletion was pending, and the names of the nodes that it waited for.

**Cause.** The request had no tenant.

**Fix.** The gateway sends the tenant in a message of its own, which 0.3.0 skips. The log indexes each tenant's last
record, and a worker's confirmed version is saved when it disconnects. Names appear only for a pending deletion, as in a
202.

**Limits.** A dropped record has no tenant, so it counts for all. So does any record that a worker lacks which never
disconnected from a running scheduler. `confirmed_worker_count` still shows the fleet's size.

**Test.** `tests/http_api/deletion_log/`: `the_status_shows_a_tenant_only_its_own_deletions`. Fails on release 0.3.0.

**Cost.** One map entry for each tenant and issuer with retained records, and an optional field in saved roster entries.
