# One mechanism for a heap in huge pages

## Problem

The simulator and the scheduler each had a thread that kept heap memory resident. The simulator's
heap was all huge pages, and its thread touched 128 MB of free memory. The scheduler's thread made
only the chunks that it had allocated itself eligible, from 128 MB on. So the first 128 MB had small
pages, and they hold what every decision reads: the workers' views, the bookings and the decision
log. With `MIMALLOC_ALLOW_THP=2` the mean decision fell from 17.4 to 12.4 us, in one run each. Much of
that was the host's variation: alternating runs later showed about a tenth, for all changes together
([scheduler-cold-decisions.md](scheduler-cold-decisions.md)).

## Decision

A command that needs huge pages restarts with mimalloc's whole heap eligible. One thread finds the
chunks that the allocator will use next by allocating a probe of each class of sizes. It populates
them with `MADV_POPULATE_WRITE`, which changes no contents, so it need not own them.

| Version | Result with `examples/load` |
| --- | --- |
| Populate the chunks of the probes | Round trips of 8.9 and 9.4 ms. The decision log lay untouched in a chunk that no probe named any more, and a huge page takes 9 ms to fault in here. |
| Also the chunks of the process's start, and the gaps between populated chunks | No decision over 1 ms. Chosen. |

| `simulate --prefill 400`, 20 s, 8 cores, alternating; equal reports | Old | New |
| --- | --- | --- |
| Times real time | 4.49, 5.73, 4.80 | 6.16, 5.92, 6.02 |
| System time, s | 11.9, 5.8, 8.6 | 1.8, 2.1, 2.9 |
| Peak memory, MB | 1,183, 1,177, 1,184 | 1,130, 1,130, 1,130 |

The old version ran first in each pair, so the new one may have got memory that the host had just
backed. We conclude only that it is no worse. The new binary also has the faster routing of
[scheduler-cold-decisions.md](scheduler-cold-decisions.md).

## Costs

- The full scheduler took 9.40 bytes for each block instead of 9.09, before the smaller runs of
  [block-index.md](block-index.md).
- Below the threshold of 128 MiB, and when the heap grows faster than the thread populates it, the
  allocating thread faults in a huge page itself. The old scheduler fell back to small pages. The
  second case arises while a new scheduler first fills its index, when gateways prefer a replica
  whose index is complete.

Populating from the start would give every small scheduler 192 MiB. Populating only a few pages
ahead within each chunk would need the allocator's position, and residency does not tell used pages
from populated ones. Neither was built.
