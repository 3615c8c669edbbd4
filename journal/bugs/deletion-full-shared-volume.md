# Deletions got a 503 once SSD tiers had filled the schedulers' volume

**Found by** an independent tester (a model) in the area of deletions. Script:
`deletions/deletion-full-shared-volume.py`.

**Symptom.** With all data directories on one volume, as under `up`, every deletion was refused after the tiers had
filled it.

**Cause.** The schedulers' logs could not grow, and only a deletion would have freed space.

**Fix.** The reserve of `deletion-full-worker-volume.md`. Workers restore it each second whichever file took it,
also before they are verified, so a scheduler's retry succeeds.

**Tests.** `small_volume::a_full_tier_leaves_a_reserve_and_restores_it`, which fails without the check of the reserve.
The script and its control exit 0.

**Limit.** Only a running worker can free space. If other programs fill a volume that has no blocks left to evict,
deletions still get a 503, and the scheduler logs the cause.
