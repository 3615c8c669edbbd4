# A tenant that a reload adds had no reserved share

Found by an independent tester (a model), area: server. Script: `server-reloaded-tenant-has-no-share.py`.

**Symptom.** A gateway starts with one tenant, and SIGHUP adds a second. The first then opens `gateway.max_connections`
idle connections, and the second gets 429 for completions and deletions.

**Cause.** `TenantQuota` took its tenants from the keys at the start, and counted a later one only from its first
charge. Requests, body memory and pool connections had the same gap. A removed tenant counted until a restart, and its client could keep its
connections' permits with requests for `/health`.

**Fix.** Each quota has a reload hook. A tenant within its reserved part passes even if a formerly sole tenant holds the whole limit.
A connection that is charged to a removed tenant closes after its next request. Nothing is taken from the first tenant, whose streams would fail.

**Cost.** After such a reload, a limit can be exceeded by up to an eighth until the first tenant releases its excess.

**Tests.** `connections_of_one_tenant_leave_a_share_for_a_tenant_that_a_reload_adds`, which was an expected failure,
`a_tenant_that_a_reload_removes_loses_its_share_and_its_connections` and `shares_follow_the_tenants_of_a_reload`.
