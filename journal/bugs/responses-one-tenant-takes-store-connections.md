# One tenant took all of a gateway's store operations

**Found by.** An independent tester (a model), testing stored responses.

**Symptom.** 80 small requests a second on a conversation of 64 turns made another tenant's follow-ups wait for 2 s or
get 503.

**Script.** `outages-and-leaks/responses-one-tenant-takes-store-connections.py`. It exits 0, also with `--control`.

**Cause.** All operations and the stall probe waited in one FIFO queue for 128 permits.

**Fix.** Only one operation of each tenant waits for a permit, so tenants get them in round-robin order, and a lone
tenant still gets all. Expiry counts as a tenant, and the probe takes no permit.

**Test.** `crates/gateway/src/storage/tests.rs`: `a_tenant_does_not_wait_for_the_backlog_of_another`.

**Cost.** None measured. A tenant that needs more than the 128 operations still gets `store_failed` itself.
