# The index of small values on SSD had no bound

**Found by** an independent tester (a model) in the area of operators' tools.

**Symptom.** With default capacities (57 MB of DRAM, 446 MB of SSD), put 2,000,000 values of 256 bytes, in chains of
length 1, into two workers. One peaked at 676 MiB, and again at its next start. The files of such a tier took 611 MB.

**Cause.** An extent that was only on SSD was charged no DRAM, and a slot's record of 96 bytes no SSD space.

**Fix.** The bookkeeping of SSD-only values counts against DRAM, and the SSD tier evicts when it exceeds half. Recovery
applies the same bound, but keeps at least 128 MiB until the worker is verified. The records of values count toward the
SSD capacity.

**Tests.** In the store's `value_sizes.rs`: `the_bookkeeping_of_small_values_in_both_tiers_fits_in_dram`,
`recovery_bounds_the_bookkeeping_that_a_larger_capacity_left` and
`the_records_of_small_values_count_toward_the_ssd_capacity`. Each fails without its part of the fix.

**Limit.** The values that 0.3.0 stored are exempt (`upgrade-small-values-lost-at-first-start.md`).

**Result.** The tester's script and its control exit 0. The peak is now 85 MiB during the puts and 80 MiB at the next start.

The tester's script is `operator-ssd-index-exceeds-memory-limit.py`.
