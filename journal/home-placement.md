# Where home copies go

## Problem

New blocks arrive at 2 TB/s, two thirds of what all 1,000 SSDs can write, and the scheduler's view is
300 ms old. Homes must be spread evenly enough that no SSD falls behind and every worker keeps blocks
for the same time, and two requests for one new document must not create two homes.

## Placement

- **Least loaded by reports** (oldest home, write backlog) was the first idea and was not built. Every
  decision within one report delay would choose the same workers unless writes were booked, and two
  decisions about one stripe would differ.
- **A hash ring** is consistent, but 256 points for each worker leave 6% of imbalance, and rebuilding
  it for 10,000 workers would stall decisions.
- **Rejection sampling from a sequence seeded by the stripe's first key** was chosen. Each draw names a
  worker slot, which accepts with probability weight / maximum weight. It is exact in expectation, takes
  constant time, has no table, and moves only the keys of a worker that changes. An SSD holds thousands
  of stripes, so the random imbalance is about 1%.

With that, the pool reaches 99.9% of the hit ratio of one LRU cache at full size (20+30, scored from
2,400 s), so there was nothing for feedback to gain.

Hashing alone does not prevent duplicates. When a report shows the first half of a stripe, the second half
starts at another key, so ordered stripes are remembered until they are reported. Hashing the first key
of the *aligned* stripe would avoid that, but would send all branches of a hot prefix (14 GB/s), and the
first stripe of every chain of the conversation trace, to one worker.

## Stripe size

About two thirds of follow-ups read SSD at full size. That was a surprise, since DRAM holds 4.2 minutes
of new blocks and the median think time is 2 minutes, but a session stays in DRAM only until its first
long pause. A model of promoting such sessions back to DRAM gave the same 31% of DRAM hits, because the
promoted copies displace others, so a read from SSD does not promote. The SSDs then run at 45% of their
read rate, and queueing behind whole stripes sets the tail.

`rated` at load 1.0, 40+60, short run, with the first demotion rule:

| Stripe blocks | Follow-up from SSD, p50 | p99 | Hit ratio of the reference | Simulator speed |
| --- | --- | --- | --- | --- |
| 12 | 123 ms | 354 ms | 99.85% | 3.2x |
| 16 | 126 ms | 323 ms | 99.86% | 3.0x |
| 24 | 153 ms | 395 ms | 99.86% | 3.3x |
| 32 | 174 ms | 454 ms | 99.75% | 3.9x |
| 48 | 209 ms | 491 ms | 99.17% | 3.8x |
| 96 | 287 ms | 746 ms | 95.45% | 4.1x |

The lost hits at 48 and 96 hide part of the tail: once demotion kept those blocks, the p99 at 48 was
652 ms. The default is 24, the largest size with a wide margin under 0.7 s and no loss of hits. Its cost
is streams: a follow-up opens about five, which matters where 1,000 processes share one machine's CPUs.

## Hot prefixes

Requests spread a hot prefix themselves, because a worker that is still fetching it already forwards it.
Replication adds copies at background priority, up to one for each quarter of a link of forecast demand.
Its order queue is not shared between schedulers: only the one that planned the latest request
replicates, while all of them send drops, which are idempotent and must happen even with no traffic.

## A stall in the decision thread

The maps of recent demand and orders have two generations. Clearing the older one freed up to 12,000
chains inside one decision, several milliseconds. The expired generation is now drained four entries at
a time, and the next one is allocated at its expected size.

## Detailed rules at 6cdf2c10

- **Stripes.** A stripe's first key selects a worker of the decode worker's domain by consistent hashing, weighted by DRAM plus
  usable SSD. A draining worker gets no new homes, and one whose SSD cannot keep up gets half its share.
- **Follow-ups.** New blocks join the home of the block before them, up to the next multiple of
  `pool.stripe_blocks`. They do not if several recent requests continued from that block, because one
  worker would then collect every continuation of a popular prefix.
- **Late reports.** The scheduler remembers the homes that it has chosen until reports show them, so a
  second request for the same blocks does not create further homes.
- **Lost homes.** When a worker fails, surplus copies of its blocks become homes, for the last 8,192
  requests. Any other chain gets a new home from its next request, which computes only the missing blocks.
