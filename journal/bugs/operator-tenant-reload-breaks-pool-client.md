# A pool client failed for good once its key had another tenant

Found by an independent tester (a model) of the operator's tools. Script: `operator-tenant-reload-breaks-pool-client.py`.

Connect a pool client with an `api_key` to a cluster without API keys, add that key with a tenant other than `default` to
`security.api_keys`, and send every node SIGHUP. Every later put failed its checksum at the worker, and gets missed.

**Cause.** Checksums are bound to storage keys, which the client derived from the tenant of its first handshake.

**Fix.** Each connection keeps the tenant of its handshake, and the client takes that of the scheduler's connection at
every query. A put that fails across such a change is repeated once. While only some nodes have reloaded, puts to the
others still fail.

**Rejected.** Taking the tenant of the latest handshake: that may be with a node that has not reloaded yet.

**Test.** `tests/engines/test_pool_client.py`: `test_a_client_follows_its_key_to_another_tenant`.

**Cost.** A lock and a copy of the tenant's name for each call.
