# A tenant that a reload adds has no reserved share (open)

Found by an independent tester (a model), area: server. Script: `server-reloaded-tenant-has-no-share.py`.

**Symptom.** A gateway starts with one tenant, and SIGHUP adds a second. The first then opens `gateway.max_connections`
idle connections, and the second gets 429 for completions and deletions.

**Cause.** `TenantQuota` takes its tenants from the keys at the start, and counts a later one only from its first
charge. By reading, requests, body memory and pool connections have the same gap, and a removed tenant counts until a
restart.

**Test.** `connections_of_one_tenant_leave_a_share_for_a_tenant_that_a_reload_adds` is expected to fail. No fix was
tried.
