# What the slowest 1% of decisions do

## Problem

With 1,000 workers, 3,000 requests a second and 246 million blocks, the decision's p99 was 80 to
100 us against a target of 50. At ten times the rate it was 40 to 50 us.

## Method

A temporary build read the time stamp counter at 18 points of each decision, and logged them with
the CPU number and the time since the previous decision. The guest has no performance counters.
Each figure below is from the second half of one run of `examples/load`, 4,500 to 31,000 decisions.

| Mean of the old version, us | 8 cores of a busy guest | Idle guest |
| --- | --- | --- |
| One to three stripes, within a burst | 16 | 14 |
| The same after 150 us without a decision | 28 | 18 |
| 13 stripes or more | 43 | 35 |
| The first decision on another CPU | 54 | 61 |
| Share of such decisions: of all; of the slowest 2% | 3%; 42% | Under 0.5%; 9% |

There were four causes:

- **Page faults.** The decision log was allocated but untouched, so 3.7% of the first 65,536
  decisions faulted, for about 25 us each. They were a fifth of the slowest 2%'s time on the idle guest.
- **Small pages** under the workers' views and the bookings ([huge-page-heap.md](huge-page-heap.md)).
- **The index lock.** The relay held it for 16 events, which took over 10 us at times.
- **A cold CPU.** After a migration every phase takes 2 to 8 times as long, also those that read
  almost no data. The host can presumably move a halted vCPU too, which the guest does not see.

## Changes

| Change | Before | After | Runs | Kept |
| --- | --- | --- | --- | --- |
| The whole heap in huge pages, idle guest: mean, p99 | 17.4, 58 us | 12.4, 35 us | 1 each | Yes |
| Routing sweeps over sorted sender positions, without sorting senders and boundaries: decode routes of 13 stripes or more | 7.8, 8.1 us | 5.7, 5.7, 6.0 us | Not alternating | Yes |
| The relay releases the lock after 4 events if a decision waits: decisions that wait over 10 us | 0.9, 1.4, 1.2% | 0.3, 0.3, 0.3% | 3, alternating | Yes |
| Prefetch only each stripe's first and last key, not the whole chain: that phase for long chains | 2.2, 2.9, 2.8 us | 2.7, 2.4, 2.3 us | 3, alternating | No |
| Prefetch the 138 KB of a decision's code after a sleep: p99, busy guest | 94, 98 us | 80, 108 us | 2, alternating | No |
| `scheduler.busy_poll=2ms`: p99, busy guest | 94, 98 us | 71, 49 us | 2, alternating | As a switch |

The 35 us of the first row did not recur in the next run on the idle guest, half an hour later: it
had a p99 of 60 to 80 us. The median round trip had risen from 222 to 395 us too, so we attribute
that to the host's other guests. The first row therefore overstates the gain of huge pages; see
"Old against new".

Polling takes the decision thread from 0.2 to 0.99 cores. A machine that also runs 1,000 workers
cannot spare that, and the gain is tens of microseconds in a first token of hundreds of milliseconds,
so it is off by default. We did not try to pin the thread: it would then wait for whatever runs on
its CPU, for milliseconds.

What remains is flat. In a profile of the four largest functions of a decision, no line but the
lock had 3% of the samples. The largest phases of a long prompt are the lookup (6 to 7 us), the decode routes
and the booking (5 to 6 us each). One record for each root ([block-index.md](block-index.md)) could
shorten the first, and has not been tried.

## Old against new

Old is 0663662 and new is a94a175. They ran alternately on the idle guest, without the time stamps:
`examples/load --seconds 4`, seeds 931 to 933.

| | Old | New | New with `busy_poll=2ms` |
| --- | --- | --- | --- |
| Mean decision, us | 19.3, 19.1, 18.8 | 18.5, 14.5, 17.3 | 14.4, 14.1, 21.2 |
| p99 bucket, us | 80, 80, 80 | 80, 50, 60 | 50, 40, 80 |
| Median round trip, us | 340, 365, 317 | 345, 305, 334 | 270, 257, 307 |

One shorter comparison before it gave a p99 of 60, 80 and 40 us, with means of 19.1, 18.6 and 11.2.
So the default gains about a tenth in the mean and still misses the target in most runs. Polling met
it in three of four. The fourth was slow throughout, although the thread never slept; we did not find why.

Polling by default whenever the machine has idle cores would be the next step. It needs a reliable
sign of CPU shortage, also under a container's quota, and was not built.
