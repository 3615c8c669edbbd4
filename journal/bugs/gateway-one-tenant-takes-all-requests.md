# One tenant's uploads made a gateway refuse every other tenant

Found by an independent tester (a model), area: gateway. Script: `security/gateway-one-tenant-takes-all-requests.py`.

With 16,384 unfinished uploads of one tenant, 20 of 20 requests of another were refused. Now none is.

Cause: requests in progress had one count for all tenants. So had connections and pool connections.

Fix: `TenantQuota` counts these three and body memory. One of several tenants may hold three times what stays free. By that rule alone
seven tenants could take everything, so the last eighth is reserved in equal parts. Fixed equal shares were rejected without a trial, because
they leave most of a gateway unused when one tenant sends most traffic.

Two more resources had no bound, and needed no key: HTTP/2 streams whose rejected body is being discarded, and responses queued behind a
window of one byte. Together they are now limited to 16,384, and a response is queued only as far as its window is open, under a timeout.
This was found by reading, and the limit has no test of its own. `docs/api.md` lists every resource.

Tests: `tests/http_api/tenant_shares.rs`, which fails on 0.3.0, and `quota::tests`. Cost: one of several tenants gets at most 3/4 of
`gateway.max_connections`, and a request takes one more short lock.
