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

## A new worker's first fetch

At 2.8 GB/s, the faults for a 2.1 GB prefix take 750 ms whatever the transfer does. The only way to meet
150 ms is to take them earlier, so a worker with large blocks touches the memory for
`transport.prefault_tokens` on all cores before it joins. That takes 0.7 s for 2.1 GB here, and the first
fetch of three new workers then took 127, 115 and 120 ms, like the later ones.

- Prefaulting the whole capacity by default was rejected. A local cluster's capacities often exceed
  the machine's memory, and it works as long as they are not filled. For the same reason prefaulting
  stops at a quarter of the machine's memory, and an operator can raise the key.
- A background thread that stays ahead of the use was not built. At 0.24 GB/s it could not keep up on the
  machines that need it, and on others a fault is cheap.
- Joining first and prefaulting meanwhile would let the scheduler plan with a speed that the worker
  does not have yet.

Only buffers of the model's block size are prefaulted, not pool values of other sizes.

## Faults with full-size blocks

`chaos` with 18 MB blocks and the Mooncake trace had missed the recovery target. With the same capacities
the simulator serves that trace 100% well, so neither the policy nor the capacities were the cause. On 3+3
workers with 6.5 GB each and 16 cores, p99 TTFT was 3.5 s even before the first fault. There were two causes:

- Each worker's DRAM beyond the prefaulted part was touched under load.
- The fault proxies carry every block. They had four threads, BBR and reads of 64 KiB, and took half of all
  CPU time. They now have a thread for each core, the nodes' congestion control, and buffers that grow.

With both changed, and the same seed, p99 TTFT of completed requests fell from 3.0 to 1.4 s, late first
tokens from 16 to 0, and 100% were good after healing instead of 85%.

## The whole capacity

`transport.prefault_tokens` left the faults on the request path by default. With full-size blocks, 87 to 97% of
requests were good, and 98.4% with the key raised. So the rejection above was wrong, and the key is gone: a worker
now touches its whole capacity. Three workers with 20 GB each are ready after 1.4 to 2.1 s on 16 cores, or after
14 to 17 s if the host has taken the memory back.

- The objection was a local cluster whose capacities exceed the machine. Such a worker was killed once its cache
  filled, so it now lowers its capacity to the memory that it got, and the launcher divides the machine in advance.
- A slab of one size used to give its pages back before another size could use them. Free slabs now merge into one
  resident range, from which any size is cut, best fit first.
- The pages of an aborted zero-copy send of plaintext are still replaced, but a background thread touches the new
  ones. Ciphertext needs no replacement.

`kvfleet_buffer_pool_faulted_bytes_total` counts what is allocated beyond the resident memory, and
`benchmarks/full_size.py` prints it. [Full-size blocks](full-size-blocks.md) has the runs.

## Workers that share a memory limit

Two workers under one cgroup limit of 2 GiB took 1,800 MiB each. Each compared its capacity with the whole limit, and the check
between its steps read only the machine's memory. That check now also reads the cgroup's anonymous memory, which covers an engine in
the same container too. Counting the other workers instead would miss such programs, and workers that start a moment later.

Two constants also had to follow the limit: 32 threads passed the check at once with 64 MiB each, and the first GiB was unconditional.

In three runs with 2,048 MiB free under a mocked limit, two simultaneous workers peaked at 1,683 to 1,726 MiB together, and each
had at least 703 MiB. A mocked limit must exceed what the cgroup's other processes hold, or the workers get only their minimum.

What remains:

- A running worker returns no memory to a later one, which gets a thirtieth of the limit, up to 1 GiB.
- Memory in sibling cgroups under a parent's limit is not counted, nor is shared memory.
- Workers with scaled-down blocks take their memory gradually, and make the same check each second while they grow. A tier that grows
  by over a tenth of the limit in that second can pass it.

## Detailed rules at 6cdf2c10

Before it joins, such a worker makes its whole DRAM capacity resident, plus about 7% for rounding and
blocks in transit, so that no transfer waits for a page fault. A worker with unscaled capacities does
the same for pool values. In a virtual machine whose host backs memory on demand, this takes about 4
core-seconds for each GB. If less than a tenth of the machine's or the cgroup's memory remains available, the worker
stops there, lowers its capacity to match and logs a warning. A tier of small blocks stops growing at that point. A worker that starts later then gets little, so
set `hardware.dram_capacity` to divide a shared limit evenly. `kvfleet up` lowers the capacities in
advance if its workers do not fit on the machine together.

A worker also lowers its capacity until all block memory fits in 90% of its memory limit. That memory is the capacity,
a sixteenth of it and 32 MiB. With certificates it includes up to 256 MiB of plaintext on its way to or from the SSD.
