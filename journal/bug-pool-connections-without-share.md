# One tenant could take every pool connection (K16)

A design review by a model recorded it.

Cause: one semaphore for all tenants. Fix: the quota of `bug-gateway-one-tenant-takes-all-requests.md`. The refusal keeps its text, so clients of 0.3.0
treat it as before. Test: `one_tenant_leaves_pool_connections_for_another`, which fails without the shares.

Handshakes still have no rate limit. 21,600 TLS handshakes without a key in 5 s took 1.4 cores of the only scheduler, on 3 shared cores, and 113 of
113 requests were served meanwhile. No larger flood was tried. A limit for all peers would let a smaller flood exclude nodes, and a limit for each address would exclude the
nodes that share a host with a client, so neither was added.
