# The worker driver

## Problem

One driver serves two regimes: 1,000 single-threaded workers on one machine with 512-byte blocks, and
one worker that moves 18 MB blocks at tens of GB/s without delaying a heartbeat.

## A lock, not a channel

A transfer calls the state machine for every slice. Through a channel, each call would be a thread
switch of about 50 us on this virtual machine, and a put would need two before its first byte. So the
state machine sits behind a mutex, and whichever task has an input applies it and executes the
outputs. Nothing under the lock touches a large block's bytes. The channel design was not built.

## Wake-ups with small blocks

At 1,000 processes a wake-up costs 70 to 100 us, because the caches are cold, and a request opens
about six fetch streams, nearly all to a peer that the pool of 64 idle connections does not hold.
Keeping every pair connected would take about 500,000 connections, so new ones were made cheap:

- `TCP_DEFER_ACCEPT`, a read straight after `accept` and a write straight after `connect`. The
  handshake shares one packet with the request, and the welcome one with the first reply.
- While the pool is full, a connection to another peer is single-use and the holder closes it with its
  last reply. Evicting an idle connection instead would wake its peer.
- Tokio's timer wheel wakes its thread at every 64 ms boundary that a deadline crosses, or 16 times a
  second. The state machine's timer is now a `timerfd`.

Together, on 40+60 workers with a pool of 6 at load 0.3, two alternating runs each: 137 and 138
wake-ups per worker per second before, 125 and 124 after. The workers' CPU time did not change (1.14
and 1.17 cores against 1.14 and 1.20). The changes were not measured one by one. Most wake-ups came
from the state machine's own slices, steps and reports; after those were cut the same run had 58.

A cap on wake-ups, by sleeping before each poll, was not built: the link limiters make up for only
5 ms of lateness, and a cap of 200 a second is above the rate that remained.

## Resident memory

Buffers of 64 KiB or more come from a pool that keeps unused slabs while its total is within 104% of
the DRAM capacity plus 32 MiB. Fetches, puts and SSD reads reserve capacity before they allocate. With
18 MB blocks, 2 GB of capacity, 44 GB evicted in 30 s and twelve slow or stalled readers, the peak
resident size was 2.063 GB on both workers, or 3.2% over. Of that, 2.9% is the rounding of a 17.5 MiB
block to whole huge pages.

Values below 2 MiB share slabs, and a slab is released only when all its slots are free. A workload
that changes its value size and keeps a few old values hot can therefore hold more than that.
