# To restore 1 MiB of its reserve, a worker evicted 82% of its small values

**Found by** an independent tester (a model) of upgrades. Script: the tester's `upgrade-reserve-evicts-small-values.py`.

**Symptom.** Store 32 MB of 250-byte values on a volume of 64 MiB, read them in random order, and fill the volume with another
file. The worker evicted 26.3 MB.

**Cause.** It evicted in LRU order, but a page is freed only with all of its slots, so it repeated that each second.

**Fix.** If the least recently used copy is a value under 16 KiB, the worker evicts that value and its neighbors in the file.
`marker-reserve-evicts-protected-tenant.md` limits that to the neighbors that share its pages.

**Test.** `a_shortfall_frees_whole_pages_of_small_values_that_were_used_in_any_order`.

**Cost.** Those neighbors may be in use. Finding them scans the store under the worker's lock, once a second during a shortfall.
