# Workers labelled a tenant that a reload had added with a hash

**Found by.** An independent tester (a model), testing the operator's tools. Script: `ops-reloaded-tenant-has-hash-label.py`.

**Symptom.** Add a key for a new tenant, reload every node and send a request. `kvfleet_tenant_cache_bytes` had the tenant's hash as its label.

**Cause.** The worker's metrics took the names from the configuration at the start.

**Fix.** A reload hook adds names. A removed tenant keeps its name, because its blocks stay.

**Test.** `a_worker_labels_a_tenant_that_a_reload_adds_with_its_name`.

**Cost.** None.
