# Bulk transfer

## Problem

Real blocks have 64 KiB to 18 MB. The goal is twice Mooncake Store's throughput, or 85% of plain TCP,
with checksums on. All figures are from 16 of 32 vCPUs of an EPYC (family 26) guest on Linux 7.3, over
loopback, while builds loaded the other 16. Two runs of the same binary differ by up to 20%, so smaller
differences below mean nothing. Most steps were single runs; only the final comparison has three.

## Roofline

Blocking sockets that send a 1 GiB working set into 256 MiB, with no protocol:

| Variant | Streams | GB/s | CPU-s/GB |
| --- | --- | --- | --- |
| `write`, cubic | 1 / 8 / 16 / 32 | 3.1 / 21.1 / 38.0 / 27.2 | 0.37 to 0.43 |
| reno / BBR | 8 | 23.1 / 14.9 | 0.38 / 0.60 |
| 4 KiB pages | 8 | 19.6 | 0.42 |
| 256 KiB socket buffers | 8 | 21.9 | 0.40 |
| `MSG_ZEROCOPY` | 8 | 15.1 | 0.59 |
| io_uring `send` / `send_zc`, depth 1 | 8 | 21.8 / 15.2 | 0.51 / 0.74 |
| `vmsplice` and `splice` | 8 / 16 | 33.8 / 47.2 | 0.32 / 0.26 |
| the same with 4 KiB pages | 16 | 31.2 | 0.33 |

Both zero-copy socket calls lose, as loopback copies their pages anyway, and io_uring saves nothing at
one call for each MiB. `vmsplice` wins because it avoids the sender's copy and also the zeroing of
socket pages, which this kernel does on allocation (15% of a profile).

XXH3 hashes 32 GB/s in cache and 15.5 from DRAM; CRC-64 with VPCLMULQDQ does 37 and 16.8, but 10
against 16 on 512-byte blocks. That gain is 1% of a transfer, so XXH3 stayed. The checksums follow a
run's bytes, so both sides hash each chunk next to its socket call.

## Steps

GB/s of `bench-pool`, as put / get:

| Change | Case | Before | After | Kept |
| --- | --- | --- | --- | --- |
| cubic in place of the system's BBR | 1 MiB, 1 client | 11.9 / 11.1 | 15.1 / 16.2 | yes |
| | 16 MiB, 4 clients | 15.8 / 19.3 | 21.5 / 21.8 | |
| `vmsplice` | 1 MiB, 1 client | 16.4 / 13.0 | 16.2 / 22.1 | yes |
| | 16 MiB, 4 clients | 18.7 / 17.8 | 27.6 / 33.1 | |
| Slices of 4 MiB, not 1 | 1 MiB, 1 client | 16.2 / 22.1 | 17.0 / 22.9 | yes: get CPU 0.46 to 0.40 |
| Chunks of 512 KiB and pipes of 1 MiB, not half | 16 MiB, 4 clients | 28.0 / 35.0 | 31.8 / 39.4 | yes |
| An event loop for each thread, not work stealing | 16 MiB, 1 client | 19.1 / 20.3 | 21.3 / 27.4 | yes |
| Chunks of 2 MiB | 16 MiB, 1 client | 19.9 / 23.6 | 20.2 / 22.5 | no |
| `SO_RCVLOWAT` of one chunk | 16 MiB, 1 client | 19.9 / 23.6 | 20.5 / 20.9 | no |
| Socket buffers of 512 KiB | 16 MiB, 4 clients | 28.0 / 35.0 | 25.8 / 34.7 | no |
| 32 client threads | 1 MiB, 1 client | 17.0 / 22.9 | 17.6 / 20.1 | no |
| Pieces of 4 MiB, for work stealing | 1 MiB, 1 client | 17.0 / 22.9 | 18.5 / 21.6 | no |
| Client threads pinned to cores | 16 MiB, 1 client | 17.8 / 20.6 | 17.5 / 18.0 | no |

One client keeps only about 10 of 16 cores busy. A call waits for its slowest stream, and in a trace of
16 values of 16 MiB the streams ended between 4 and 10 ms. Calls of 64 values reached 28 GB/s for get.

A worker fetches a 2.1 GB prefix over 8 streams and has its first token after 83 to 133 ms. With 16
streams it took 85 to 120 ms, which did not justify twice the connections.

## Zero-copy and buffer reuse

After `splice` returns, the reader's socket still references the holder's pages, even after a reset.
So the reader confirms each run, and only that counts as flushed and ends the pin. When a stalled
reader is dropped instead, its blocks' pages go back to the kernel on eviction and are never reused.
Without that step the test's stalled reader finds its queued bytes overwritten by a later value.
Discarding the pages of every block that was ever sent would need no confirmation, but would add a
fault and zeroing to nearly every block.

A reader that confirms early could still watch those pages. That is acceptable only because zero-copy
needs plain TCP, which needs loopback, where every process is trusted. It also means that **a cluster
on several machines does not get this gain**: it runs TLS, at 9 to 12 GB/s and 1.2 to 1.4 CPU-s/GB.
Kernel TLS was not tried.

## The idle third of one client's cores

A scheduler trace of one client with 16 values of 16 MiB shows all cores busy for 7 ms, then two to four
late streams for another 5 ms, and 1.3 ms between calls. The host's load changed throughput by 40% between
runs, so the comparison is by busy cores, as put / get, two runs each:

| Variant | Busy cores of 16 | Kept |
| --- | --- | --- |
| Bulk threads that yield every 250 µs | 11.3 / 9.6, 11.7 / 9.6 | |
| Bulk threads that do not [yield](small-transfers.md) | 12.1 / 10.9, 11.7 / 10.7 | as a switch; the interval is now 800 µs |
| One `spawn` for each thread, not recursive splitting | 11.4 / 9.2, 10.5 / 9.3 | no |
| `broadcast` | 11.3 / 9.5, 10.3 / 9.1 | no |
| Client threads pinned to cores | 11.3 / 11.1, 10.9 / 11.1 | no: nothing for puts, and a library cannot know which cores are free |

In a put with four clients, the receiver's copy takes 20% of all CPU time, the sender's checksum from DRAM
13% and the receiver's 8%. No other function is above 3%.

Latency beside these transfers is in [small transfers](small-transfers.md), and page faults are in
[first touch](first-touch.md).

## Comparison with one store

The first comparison used two workers against one store, and all twelve
cases met the target. `--one-worker` gives every chain the same first key and makes a stripe as long as a chain,
so one worker holds everything; a scheduler is not ready without both roles. That costs the 16 MiB cases 2 to 8%.
One client with 16 MiB values then reaches 1.89 and 1.98 times the peer, which misses the target. Splitting a
value over several streams would shorten the tail of a call, but changes the protocol and was not built.
