# A change of value size took a worker past its DRAM capacity

**Found by** the author of the buffer pool, a model (K11, `worker-driver.md`). There is no script.

**Symptom.** Fill a worker of 300 MB with values of 100 kB, keep one in 16 in use, and put values of 3 MiB: release
0.3.0 is resident at 588 MB.

**Cause.** A slab was released only when all of its slots were free.

**Fix.** A pool beyond its limit returns the pages of free slots to the kernel (`trimmed_slots.rs`). Free bytes that
share a page with a value are charged to the store. So is the heap that stays resident after the bookkeeping of many
small values is freed, up to the peak of that bookkeeping.

**What failed.** Without the charge for the heap, the run below reached 1,308 MB after its phase of empty values.
`MADV_NOHUGEPAGE` on trimmed slabs was rejected, because it splits mappings without a bound; the pool repeats its
discards instead, faster than `khugepaged` undoes them.

**Measured.** Two workers with 1,000 MB of DRAM and 1 GB of SSD got 2.2 to 3 GB each of values of 100 kB, 256 MiB, 33
kB, 0 B, 5 MiB, 3 kB, random sizes, 65,537 B and 200 MiB, while earlier values were kept in use and compared. They
started at about 1,125 MB and peaked at 1,141 and 1,173 MB (one run). With certificates, before the charge for the heap,
the peak was 1,526 MB, which includes the plaintext copy of one value. No memory limit was enforced.

**Tests.** `changing_value_sizes_keep_a_worker_near_its_capacity`, which fails on 0.3.0, and
`a_storage_pool_trims_and_wipes_only_its_free_memory`, which fails without trimming.

**Cost.** A trimmed slot takes page faults at its next use. The small blocks of a scaled model are on the heap, so after
a flood of tiny values they can be charged twice until a restart.
