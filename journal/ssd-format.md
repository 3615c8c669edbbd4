# The SSD tier's format and I/O

## Problem

Blocks range from 512 bytes (1,000 workers on one disk) to 18 MB. Any fault of the disk may cost only
recomputation, a restart must recover chains, and throughput should reach 80% of `fio`.

## Format

Considered and not built: a file for each extent (thousands of creations and deletions a second on a
shared disk, and tail eviction by truncation), and a log with compaction (it rewrites live blocks, and
the write rate is already two thirds used).

Chosen: fixed slots with a 56-byte record each, in two files without headers. Eviction does no I/O. A
stale record is harmless, since keys are content addresses, and a torn write fails the payload's
checksum, so nothing is synced. The version, block size and slot seed each record's checksum, so "foreign",
"damaged" and "never written" are one case, and there is no header whose loss would cost the whole disk.
The price is that only values of the model's block size reach the SSD.

The store allocates the slots, so the in-memory disk of the simulator shares allocation, the handling of
failed writes and recovery with the real one. A job is one contiguous range of slots. Evicting exactly what
a write needs would add a boundary with each write and never remove one, so one slot in 512 is kept
free and allocation is best-fit.

## Throughput

`ssd_throughput` against `fio --direct=1` with the same transfer size and queue depth, on a shared
virtual disk (ext4), alternately. `fio` itself varies between 2.5 and 5.5 GB/s from run to run.

| Change | Case | Before, GB/s | After, GB/s |
| --- | --- | --- | --- |
| One `preadv` or `pwritev` for each job, not a call for each block | 64 KiB, 3 threads, overwrite | 1.11, 1.09 | 4.24, 3.90, 3.99 |
| | 64 KiB, 3 threads, read | 1.13, 0.96 | 3.59, 2.82, 2.56 |
| `fallocate` in steps of 1 GiB (direct writes that extend a file run one at a time) | 64 KiB, first write | 2.41, 2.63, 2.40 | 2.88, 3.99, 3.61 |
| | 18 MB, first write | 2.97, 3.88, 3.06 | 2.96, 3.98, 3.72 |

Two wrong turns. The first comparison showed twice the speed of `fio`, only because our buffers are huge
pages; `fio` now runs with `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`. And 18 MB reads, at 70 to 85% of
`fio`, looked like the cost of mapping fresh buffers, but retaining every buffer changed nothing.

## 18 MB blocks again

Three pairs of runs had put reads at 79% of `fio` and first writes at 78%. Sampling `/sys/block/vda/stat`
showed a queue of about 60 requests throughout our reads, as under `fio`, so the checksums do not starve
the disk. During first writes the queue fell to 2 to 8 at each `fallocate`. Other threads saw the new length
before the call had finished, overtook it and extended the file one at a time. They now wait for it.

Five runs each in rotating order, on 8 cores. GB/s, median and range; `fio`'s read is its better pass:

| | First write | Overwrite | Read |
| --- | --- | --- | --- |
| `fio` | 4.61 (2.81 to 5.10) | 4.54 (3.63 to 7.04) | 5.72 (4.15 to 6.18) |
| Before | 3.80 (3.43 to 5.18) | 5.27 (4.89 to 8.09) | 5.70 (4.19 to 7.11) |
| After | 4.27 (3.55 to 4.33) | 5.48 (4.26 to 7.61) | 5.83 (4.48 to 7.07) |

The read path did not change, so its earlier miss was the disk's variance. The gain in first writes is
within that variance too: the means are equal. A series in fixed order had shown 2.4 against 4.5 GB/s,
which this one does not support.
