# When to write a home copy to SSD

## Problem

Writing at once makes DRAM a copy of the SSD's newest part, which wastes 11% of the pool. Writing late
loses blocks: a reservation for a 200,000-token prompt takes 7 GB at once, and the SSD writes 3 GB/s.
The target is 98% of the hit ratio of one LRU cache with all the bytes. With a quarter of the capacity,
a lost 5% of capacity costs about 2% of the hits, because each miss also writes new blocks.

While the SSD has free space, writing early costs nothing, so idle copies are written then. The rest of
this entry is about a full SSD.

## Options

Hit ratio as a share of the reference, simulator, 300 ms report delay. "Short" is `rated` at load 1.0 on
40+60 in a short run (51 GB of DRAM). "Quarter" is load 0.8 with 128 GB and 1 TB, scored from 900 s.

| Headroom that is free or evictable without loss | Stripe | Short | Quarter |
| --- | --- | --- | --- |
| 15% of DRAM, surplus copies not counted as headroom | 48 | 99.17% | 97.60% |
| the same, and at least 1,200 blocks | 48 | 99.73% | 97.92% |
| the same | 32 | 99.80% | 98.06% |
| 5% and at least 1,000 blocks, surplus copies counted | 32 | 99.73% | 98.99% |
| the same (chosen) | 24 | 99.84% | 99.07% |
| the same with 500 blocks | 24 | 95.47% | 96.36% |

Counting surplus copies as headroom was the largest gain: they were already evictable, so the first
rule set the same space aside twice. (That step also halved the SSD's spare slots, which is 0.2% of the
capacity.) The cliff at 500 blocks is about the size of one long prompt.

**Adaptive headroom, not kept.** The cliff suggested following each worker's recent peak of pinned and
reserved bytes (half-life 90 s) plus a margin. On 20+30:

| Rule | Quarter | Hit ratio at load 1.5, short |
| --- | --- | --- |
| fixed 1,000 blocks | 98.99% | 68.9% |
| fixed 1,500 | 98.67% | 69.1% |
| fixed 3,000 (writes at once) | not run | 69.0% |
| peak + 300 | 98.95% | 69.3% |
| peak + 500 | 98.91% | 68.9% |
| peak + 800 | 98.67% | 69.0% |

No variant is clearly better than the constant, and even writing at once gains nothing in overload, so
the constant is not losing blocks there.

## A limit that remains

A short run at a quarter of the capacity has 12.8 GB of DRAM, 700 blocks. Two long prompts fill it, so
home copies are evicted before they are written whatever the rule: with writing at once, the hit ratio
was 86% of the reference and 8% of requests were refused.

## A small SSD only duplicated DRAM

Fault seed 21984 (3+4 workers, 1,390 blocks of DRAM and 555 of SSD each) completed 64% of its
requests after healing. Prefill was fully busy, and home copies lived for only 3 to 7 s. With a
headroom larger than the SSD, every block was written at once, so the SSD held the newest blocks,
which DRAM had too. That wasted 29% of the pool. The headroom is now at most a share of the SSD.

Token hit ratio of `simulate --prefill 3 --decode 4 --short-run --load 0.5 --warm-up 0s --duration
600s`, one run each, by DRAM and SSD of each worker:

| Most headroom | 25 and 10 GB (good) | 50 and 10 GB | 25 and 40 GB | Seed 21984, good after healing |
| --- | --- | --- | --- | --- |
| No bound | 24.2% (89.2%) | 47.6% | 45.9% | 59% |
| The whole SSD | 24.3% (89.3%) | 47.9% | 45.9% | 77% |
| Half | 26.9% (91.2%) | 50.2% | 45.9% | 85% |
| A quarter (chosen) | 28.1% (92.2%) | 50.6% | 50.7% | 89% |
| A tenth | 28.6% (92.3%) | 50.5% | 50.6% | 86% |

The bound changes nothing for an SSD of 4,000 blocks or more that is also a fifth of DRAM or more.

Not tried: a reservation evicts at admission, although most of its blocks are computed up to 2 s
later. In that seed the queue's reservations took an estimated third of DRAM. Evicting on insertion
would keep those blocks, but a later pin could then take the space that admission promised.

## Detailed rules at 6cdf2c10

Demotion is the writing of a home copy to SSD. While the SSD has free space, a copy is written after 0.5 s without use. Once the SSD is full,
copies are written only to keep a headroom of DRAM evictable without loss, so that the two tiers hold
different blocks. The headroom is 5% of DRAM, and 15% on a worker that has ever had to evict an
unwritten home copy. It is at least 1,000 blocks, and at most a quarter of the SSD. A draining worker writes every home copy that it has time for.

## Writing at once when it costs no hits

**Problem.** With a full SSD, a kill lost every home copy in DRAM. At the full size of the caches that is 4 minutes of documents, which most follow-ups need. Short runs hide it,
since their headroom is a third of DRAM or more. Each copy is written once either way, so writing late buys only retention, and on `rated` almost no follow-up is old enough to use that.

**Change.** Workers already count the hits on blocks older than 70% of their eviction age. From those, a worker estimates the hits that it would lose if the SSD also held DRAM's copies. While that is
under 0.5% of both its hits and its new bytes, it writes idle copies at once. It needs a DRAM's worth of writes after its first eviction as evidence, so a working set that fits both tiers together is never evicted for this.

`simulate --prefill 8 --schedulers 1 --gateways 1 --load 0.9 --retries 2 --warm-up 0s --duration 4600s --fault 4200s:kill:workers:4s`, seeds 1 and 2, with this change alone:

| | Before | After |
| --- | --- | --- |
| Good in each 20 s after the restart, seed 1 | 84, 88, 81, 95, 93, 95, 96, 97% | 86, 99, 100% |
| The same, seed 2 | 84, 89, 81, 94, 95, 95, 97% | 82, 100% |
| Refused requests | 923, 830 | 310, 337 |
| Failed answers | 0, 6 | 0, 0 |
| Longest stall of an interrupted answer | 65, 69 s | 25, 62 s |
| Hits in 3,400-4,100 s, of the reference's | 99.87, 99.84% | 99.78, 99.71% |
| Drive writes a day | 35.7, 35.0 | 37.1, 36.4 |

**Cost.** 0.1% of the hits, which is 0.3% more prefill. The added writes are about one DRAM's worth, once. With a quarter of the capacity (128 GB and 1 TB, load 0.8) no worker ever wrote early, and the result is identical.
A worker that has just restarted has no evidence, and writes late until it has.
