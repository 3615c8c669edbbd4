# The upgrade erased two thirds of the small pool values

**Found by** an independent tester (a model) of upgrades. Script: the tester's `upgrade-small-values-lost-at-first-start.py`.

**Symptom.** With default capacities, each worker of 0.3.0 stores 100,000 single values of 1,000 bytes. After the upgrade,
692 of 2,000 sampled values hit.

**Cause.** The new limit on the bookkeeping of SSD-only values, half of DRAM, also applied to what 0.3.0 had stored.

**Fix.** Those values are not charged while they are only on SSD. Their sequence numbers identify them at later starts too.
They leave by expiry or in LRU order, also when new values reach the limit.

**Rejected.** Charging them without evicting them: their 83 MB would displace everything from 57 MB of DRAM. Not built.

**Test.** `small_values_open_whole_although_their_bookkeeping_exceeds_dram`, which fails without the fix. The script and
its control exit 0.

**Cost.** Until those values leave, a worker needs about 800 bytes beyond its capacity for each of their chains, which
0.3.0 did not charge either.
