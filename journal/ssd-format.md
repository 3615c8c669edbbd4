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

## Detailed rules at 6cdf2c10

Model blocks have slots of exactly their size. A pool client's value of another size takes
a slot that is at most an eighth larger, and at least 256 bytes. All sizes share the SSD capacity, and so do the values' records. The
files are sparse, so their lengths can exceed the space that they take.

`crates/store/src/disk/` defines the layout. Slots of 64 KiB and more bypass the page cache when the
value's size is a multiple of 4 KiB. Blocks are not synced, and none is trusted until its checksum, which is
bound to the key, has passed.

| Disk | Result |
| --- | --- |
| Intact | Every block that had reached the SSD and has not expired hits again, once the schedulers have verified the worker. |
| Old | Its blocks are still right, because keys are content addresses. Those deleted or expired since are erased. |
| Empty, or of format 1 with another block size | Nothing is recovered. |
| Larger than a lowered capacity | The least recently used blocks are evicted, but only once the schedulers have accepted the worker. Their space is freed at once, and the files get shorter as the blocks beyond the capacity leave. A start that is refused for a wrong `[model]` loses nothing. |
| Truncated or damaged | The affected blocks are dropped at startup or at their first read, and recomputed. |
| Full up to the reserve, or writes fail | The tier shrinks to the slots that hold data, reports that size, and tries the others again after 30 s. |
| Too full to open or convert | The last blocks of the largest file are dropped until it opens. |
| The files cannot be opened | The worker runs without an SSD tier, and confirms no deletion. |
| Locked by another worker | The worker refuses to start. |

The tier leaves 1/64 of its volume free, at least 64 KiB and at most 1 GiB, so that the deletion logs and other files
on the volume can grow. Each second, a worker evicts and erases as many blocks as those files have taken from the reserve.
It evicts in the usual order. A volume frees only whole pages, so a value under 16 KiB is evicted together with those that
share its pages, whatever their tenant and last use.

```sh
cargo run --release -p kvfleet-store --example store_operations
cargo run --release -p kvfleet-store --example ssd_throughput -- DIRECTORY
kvfleet simulate --prefill 40 --workload hot-prefix --report-delay 300ms
```
