# To restore its reserve, a worker evicted a protected tenant's recent values

**Found by** an independent tester (a model) of the deletion and store fixes. Script: the tester's `marker-reserve-evicts-protected-tenant.py`.

**Symptom.** On volumes of 64 MiB, tenant A stores 10 values of 8,000 bytes and 600 of 100,000. Tenant B stores and reads 200 of
8,000 bytes. Another file takes 1 MiB of the reserve. B kept 6 values, and A 597 large ones.

**Cause.** A regression from `upgrade-reserve-evicts-small-values.md`, in no release. If the first victim was small, its slot
class provided the whole shortfall, by distance in the file.

**Fix.** Every victim comes from the eviction queue. A small one takes only its slot group with it: the fewest slots that fill whole pages.

**Tests.** `a_shortfall_keeps_recent_small_values_that_share_no_page_with_an_old_one`,
`a_shortfall_evicts_only_the_shared_pages_of_adjacent_chains`.

**Cost.** A recent or protected value in a victim's group is still evicted. A group need not free a page of the record file, so
a shortfall of very small values can take further rounds: `upgrade-reserve-evicts-small-values.py` loses 1.4 MB for 1 MiB.
