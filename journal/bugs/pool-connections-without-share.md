# One tenant could take every pool connection (K16)

A design review by a model recorded it.

Cause: one semaphore for all tenants. Fix: the quota of `gateway-one-tenant-takes-all-requests.md`. The refusal keeps its text, so clients of 0.3.0
treat it as before. Test: `one_tenant_leaves_pool_connections_for_another`, which fails without the shares.

For the rate of handshakes, see `handshakes-without-rate-limit.md`.

**Cost.** One of several tenants cannot use all of a node's pool connections.
