# One tenant's tiny values evicted those of a tenant within its share

**Found by** an independent tester (a model) of the operator's tools. Script: the tester's `backup-tiny-values-evict-other-tenant.py`.

**Symptom.** Two workers have 28.6 MB of DRAM each. Tenant B stores 200 values of 100 KB. Tenant A stores 60,000 values of 32 bytes,
each in its own chain. B kept 100, although A took 82% of the DRAM. 0.3.0 charges no bookkeeping, and kept all.

**Cause.** The capacity charged each value's bookkeeping, but shares counted only payload bytes.

**Fix.** A tenant's size includes the bookkeeping of its home and SSD copies. DRAM eviction, demotion and SSD eviction still use one size,
because a demotion compares its rank with that of the SSD's victim. `kvfleet_tenant_cache_bytes` still counts payload bytes.

**Test.** `the_bookkeeping_of_tiny_values_counts_toward_their_tenants_share`.

**Cost.** Eight bytes for each extent, and one more sum when it changes. Not measured. Model blocks have no charged bookkeeping.
