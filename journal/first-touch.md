# First touch of block memory

## Problem

While four pool clients first filled two workers' DRAM, the control threads stalled for 350 to 950 ms
and the scheduler counted the workers as silent. An earlier guess, an `mmap` for each slab, had
removed only the short stalls.

## What a fault costs

A C program that touches 3 GB of huge pages, on 16 vCPUs of a Firecracker guest with free page
reporting. The host takes back memory that has been free for 2 s.

| Threads | Memory that the host took back | Memory freed just before |
| --- | --- | --- |
| 1 | 0.24 GB/s | 19.6 GB/s |
| 4 | 0.93 GB/s | 34.5 GB/s |
| 16 | 2.8 GB/s | 85 GB/s |

So one huge page costs 8.5 ms, and up to 40 ms with all cores busy. That is why the stall came and
went: a run that followed another reused its memory. Beside those faults, a thread that slept, touched
a small page or called `mmap` waited 27 ms at most. Slow faults alone do not explain the stall.

## Root cause

The kernel stacks of both control threads, sampled every 2 ms from `/proc` during
`bench-pool --value-size 16MiB --clients 4`. Time in uninterruptible sleep, two runs:

| Stack | ms |
| --- | --- |
| `vm_mmap_pgoff` | 548, 457 |
| `mmap_read_lock_killable` under `_copy_to_iter` | 473, 448 |
| `do_mprotect_pkey` | 150, 260 |

The bulk threads took their faults inside `recv`. On x86-64 a fault in user mode locks only its own
mapping, but one in kernel mode takes the lock of the whole address space for reading. The control
thread starts a bulk thread for each new connection, and each stack needs that lock for writing several
times. Every time, it waited for all faults in progress. The C program faulted in user mode, so it
did not show this.

## Fix

The reader writes the first and last byte of each 512 KiB chunk before `recv`, and SSD reads touch
their buffers before `preadv`. An unadvised tail keeps a new 1 GiB mapping from merging with the previous
one, which would wait for that one's faults; this was not measured by itself.

With nothing else changed, the longest `/health` call during the first fill took 42 ms and 11 ms in two
runs with four clients, which is the wait for a core. With [bulk threads that yield](small-transfers.md)
it is 2 to 13 ms. `bench-pool` no longer retries failed puts in its warm-up, and `--probe` reports
that phase.

Starting all threads in advance was not built: it costs 48 idle threads in each of 1,000 workers, and
any other `mmap` would still stall.
