# A deleted tenant's pages hit again after SGLang changed to another tenant

Found by an independent tester (a model) of the connectors. The script is `finds/connect-sglang-other-tenant-restores-deleted-pages.py`.

**Symptom.** After a tenant's deletion, a server detached the back end and attached it with the key of a tenant without deletions. Deleted prompts had 320 cached tokens.

**Cause.** The local salt omitted the tenant, so the second tenant's epoch 0 restored the original salt.

**Fix.** A Python client's scope names its tenant. `RollbackDetector` treats a new tenant like a new log, in all three adapters. SGLang stores no page of an earlier request for the new tenant.

**Test.** `test_another_tenant_restores_no_local_blocks` in `tests/engines/test_dropped_records.py`.

**Cost.** An engine's own cache is cold after its tenant changes.
