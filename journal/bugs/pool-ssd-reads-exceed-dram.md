# SSD reads of large values exceeded the DRAM capacity

**Found by** an independent tester (a model) in the area of the pool. Script:
`crashes-and-hangs/pool-ssd-reads-exceed-dram.py`.

**Symptom.** 24 readers of 128 MiB values raised a worker of 500 MB to 941 MB.

**Cause.** A stream reserved its read buffers, and sized its reads, in model blocks. Probe reads reserved nothing.

**Fix.** Both use the real slot sizes. A get that lacks DRAM only because of other streams' buffers waits for them, for
up to 10 s; without that wait the fix would have turned the excess into misses. Probes skip slots over 16 MiB, and the
scrub reserves them. With certificates, only one plaintext copy of such a value exists at a time. The peak is now 595
MB, as before the gets, and all 120 gets hit.

**Tests.** `value_sizes::concurrent_gets_from_ssd_reserve_their_real_bytes_and_all_hit`, which fails when slots count as
model blocks. The script and its control exit 0.

**Cost.** With certificates, SSD jobs on values over 16 MiB run one at a time.
