# With certificates, small values' free slots were trimmed at every small put, and never after large ones

**Found by** a model that [measured the fixes' costs](../cost-of-0.4.0-fixes.md), with `bench-pool --clients 4 --seconds 2 --tls --value-size 4KiB`.
The model that traced the cause found the second symptom, for which no script is kept.

**Symptoms.** Encrypted puts of 4 KiB had a sixth of the throughput of 0.3.0 in that measurement, and half of it on 4 cores. No put failed.
Also, a worker of 300 MB stayed resident at 578 MB after values of 3 MiB had evicted 15 of each 16 values of 32 KiB.

**Cause.** Both come from [the trimming of free slots](changing-value-sizes-exceed-dram.md) in 7fe5687. With per-block encryption, values under 64 KiB are stored in the plaintext pool,
whose limit is sized for blocks in transit: at most an eighth of the capacity. They kept it beyond that limit, so each allocation returned every free slot to the kernel
under the pool's lock, and each value took a page fault. Conversely, only an allocation or an empty slab trimmed that pool, and a large put causes neither.

**Fix.** Small buffers in use no longer count toward the plaintext pool's limit. The ciphertext pool still makes room for all that the plaintext pool holds beyond that limit,
so their sum has the same bound. `balance_pools` also trims the plaintext pool, at least once a second.

**Rejected.** Lending the ciphertext pool's unused limit to the plaintext pool would keep a whole tier of free slots resident until the next `balance_pools`.

**Measured.** Three alternating runs on 4 cores of a busy machine:

| Encrypted puts of 4 KiB | 0.3.0 | 08e5245 | With the fix |
| --- | --- | --- | --- |
| GB/s | 1.34, 1.42, 1.49 | 0.65, 0.65, 0.75 | 1.56, 1.56, 1.51 |
| CPU-s/GB | 2.82, 2.69, 2.56 | 5.24, 5.26, 4.51 | 2.47, 2.45, 2.53 |

The worker of 300 MB starts at 395 MB. Through six value sizes it now peaked at 422 MB, and was at 343 MB after the values of 3 MiB (one run).

**Tests.** `the_slots_of_evicted_small_values_stay_resident_for_the_next_put` and `large_values_get_the_memory_of_evicted_small_values`. Both fail without the fix.

**Cost.** The plaintext pool keeps its memory for blocks in transit resident beside small values too. The worker's budget already includes it.
