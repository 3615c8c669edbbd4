# A decommission evicted the receivers' values

**Found by** an independent tester (a model) in the area of the pool. Script:
`crashes-and-hangs/pool-decommission-evicts-receivers-values.py`.

**Symptom.** 30 to 40% of all values were lost from workers that were 80% empty. Runs of 24 values of 32 MiB were
dropped.

**Cause.** The receiver raised an offer's reservation to its block count times the model's block size. Runs and open
offers were limited only in number.

**Fix.** An adoption keeps the reservation of its real size. A run of values ends at 16 MiB or one value, and the open
offers at a quarter of the source's DRAM. With three workers of 500 MB, decommissions of values of 1, 32 and 200 MiB
lost none (one run each).

**Tests.** `value_sizes::a_receiver_with_capacity_for_the_offered_values_evicts_nothing` and
`large_values_are_offered_one_at_a_time`; both fail without the fix. The script and its control exit 0.
