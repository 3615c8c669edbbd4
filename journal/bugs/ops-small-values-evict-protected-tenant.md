# One tenant's small values evicted all values of another

**Found by** an independent tester (a model) of the operator's tools. Script: the tester's `ops-small-values-evict-protected-tenant.py`.

**Symptom.** Tenant B stores and reads 100 values of 100 KB. Tenant A stores 400 MiB in values of 4 KiB, each in its own chain.
B kept none, in an SSD tier that was 38% full.

**Cause.** The limit on the bookkeeping of values on SSD, which is in no release, evicted in plain LRU order.

**Fix.** That eviction protects the tenants within their share of that bookkeeping. Shares of bytes would not do: a tenant with a few large
values would lose them all, and free almost nothing.

**Test.** `excess_bookkeeping_evicts_the_values_of_the_tenant_that_causes_it`.

**Cost.** Eight bytes for each extent, and a second pass over the tenants for each such eviction. Not measured.
