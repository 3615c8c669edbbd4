# The worker's CPU time in a 400+600 simulation

## Problem

The first simulation of 400+600 workers at 3,000 requests/s ran at 0.5 to 0.7 times real time on one
core: 180 events for each request, at over 3 us each. The profile was flat. A pointer chase explains
it: on this virtual machine a dependent load costs 260 ns in a 128 MB working set (165 ns with huge
pages), and consecutive events belong to different workers, so nearly every first touch is a miss. The
levers are fewer events and cheaper misses, not fewer instructions.

## Changes

`simulate --prefill 400 --stream-interval 100ms --policy kvfleet`, on a machine that other jobs shared,
one run each. Counts are exact; times are good to about 10%.

| Change | Block messages for each request | Effect on time |
| --- | --- | --- |
| One message for each prefill chunk and each 5 ms of a link | 19.1 | |
| Publish computed blocks in full slices | 10.3 | Handling them: 437,000 to 282,000 cycles for each request |
| `worker.transfer_quantum = 50ms` | 5.4 | 0.60 to 0.73 times real time; p99 TTFT 471 against 477 ms |
| `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | | None: the heap grows in steps below 2 MB |
| The same with `glibc.malloc.top_pad=268435456` | | 26.8 to 18.1 CPU-seconds |
| mimalloc 2.0 | | 26.8 to 20.5 CPU-seconds; 18.3 with large pages |

Coalescing costs no latency because a link is 8.7 times faster than prefill: slices shrink towards the
end of the prompt, so the link has caught up by the last block. It broke one property at first, as a
test showed: a cancelled request lost its unpublished blocks. They are now published before the task
ends.

Long slices would add their length at every hop of a forwarding chain. The limiters therefore credit a
forwarded slice with the time in which it was arriving, as cut-through forwarding would. A chain of five
hops then differs by under 5 ms between 5 ms and 50 ms slices. The default stays 5 ms, because on real
sockets a longer slice is a burst above the link rate.

After these changes the worker had 31% of the profile and the store 17%, with no line above 2.2%.
