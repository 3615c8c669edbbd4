# Finished choices filled a decode worker's memory

**Found by** an independent tester (a model) of tenants and billing. Script: the tester's `tenants-finished-choices-exhaust-worker-memory.py`.

**Symptom.** After 57,000 streams with `n: 16` and a deadline of a day, an idle worker had 640 MiB and used 20% of a core.

**Cause.** Each finished choice stayed until its deadline, nothing limited leases, and a scan visited all of them every 250 ms.

**Fix.** Ended leases with their prompts, and all deltas, are charged to their tenant. Beyond a limit, the largest tenant loses its oldest. Ended leases expire from a
queue, and only running and background ones are scanned. The script and its control exit 0.

**Test.** `a_tenant_loses_its_own_oldest_answers_beyond_its_memory` and `the_largest_tenant_loses_deltas_beyond_the_memory_of_all_leases`.

**Cost.** An evicted answer cannot be resumed, unless it can be generated again.
