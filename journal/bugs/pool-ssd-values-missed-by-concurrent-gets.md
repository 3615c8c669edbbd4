# Concurrent gets missed values that were intact on SSD

**Found by** an independent tester (a model) in the area of the pool. Script:
`crashes-and-hangs/pool-ssd-values-missed-by-concurrent-gets.py`.

**Symptom.** About half of 9,600 gets missed.

**Cause.** Each stream reserved five model blocks, 92 MB, for a batch of 3.7 MB, and a failed reservation was answered
with `Missing`.

**Fix.** That of `pool-ssd-reads-exceed-dram.md`. Now none of the 9,600 miss.

**Tests.** `value_sizes::concurrent_gets_from_ssd_reserve_their_real_bytes_and_all_hit`, which fails when slots count as
model blocks. The script and its control exit 0.
