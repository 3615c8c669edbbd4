# Learned orders of SSD admission and eviction

## Problem

At 3 drive writes a day an SSD takes under a tenth of the new blocks, and LRU gives it those that are about to leave DRAM, most of which are never used
again. LRU also loses a frequent document to a scan, and hits nothing of a loop that exceeds the pool.

## Which lever matters

A throwaway model of whole documents in one pooled cache ran the sessions of `returning` at load 0.65. It gives the share of tokens that are computed:

| | 3 drive writes a day | 10 |
| --- | --- | --- |
| LRU | 64.3% | 51.8% |
| Eviction by hit density alone, in both tiers | 61.5% | 50.0% |
| Admission alone, of the oldest block of the best class | 59.9% | 47.4% |
| Admission alone, also of the youngest | 59.7% | 45.9% |
| That and eviction | 59.5% | 45.9% |
| Also the last think time as a feature | 59.2% | 45.4% |
| Admission and eviction, with turn counts that a miss resets | 62.0% | 47.0% |

So admission gives nearly everything, DRAM can stay LRU, and think times are not worth a feature. The first plan, for workers to count uses alone, was a wrong guess:
it loses half of the gain at 3. No variant reached the aim of 12% fewer tokens at 3; the best saves 8%.

## Design

A scheduler keeps one entry for each session, and sends the turn count and the idle time with the plan. The worker that stores a missed chain
counts it as a reuse of that age. The statistics therefore cover ages beyond eviction, without keeping sample blocks for longer.

- Only idle periods that are old enough count toward an age. Otherwise a class that has just appeared, as in each pass of a loop, looks worthless.
- A class gets a lifetime, and queues order by last use plus lifetime. That keeps one queue for each tenant instead of one for each class.
  A sweep renews the lifetimes, or those of a quiet night would outrank all blocks of the next peak.
- Filling the capacity strictly by hit density failed on loops: in each pass that changed the class, hits fell from 48% to 6%, because the new class evicted the old. Classes near the
  threshold now each keep a share, chosen by hash. A store's test gets over 40% after four passes, against none for LRU.

## Results in the simulator

| Run | LRU | Learned | Levers |
| --- | --- | --- | --- |
| `returning`, load 0.5, flat cap of 3, seed 1, fast links and short answers | 43.7% hits | 46.4% (4.8% fewer computed tokens) | Admission |
| The same as a short run | 41.5% | 44.0% | Admission; eviction changes nothing, as the SSD never fills |
| `rated`, load 1.12, seed 4401, 10 minutes after 45 | 69.0%, and 99.33% good | 69.0%, and 99.32% good | Both |
| Mooncake's trace, caches of 3%, 10% and 30% of its blocks | 10.3%, 26.2%, 36.2% | 11.1%, 26.8%, 36.1% | Both |
| The same, 10% in DRAM only | 28.1% | 28.6% | Eviction |
| Bailian's first 3,000 rows, 4% (DRAM only), 10% and 30% | 10.4%, 13.0%, 26.0% | 11.1%, 14.7%, 25.1% | Both |

`random` seeds 4401 to 4500 ran on 2+3 workers with 48 GB of DRAM and 64 GB of SSD, at load 0.6 for 400 s after 200 s. Both levers together gained 1.9 points of hits on average and
up to 14, but five seeds lost over a point, the worst 5.2. On the three worst, admission alone lost 6.1, 2.3 and 1.0 points, and eviction alone, without cache shares, gained 0.7 to 1.8.
Under a cap of 139 MB/s, admission alone gained 3.0 points on average over the first 12 seeds, and lost at most 0.6.

So both stay off by default, except for admission under a wear budget.

## The gap to the model

On `returning` at load 0.5 under a flat cap of 3, a second document model saved 8.5% of the computed tokens, and 15% as an oracle that knows each session's probability
of continuing. Turn counts therefore cannot give 12%. Printing the learned probabilities showed why the simulator saved only 5%: all had reached 1.

| Seed 4411; LRU hits 44.0% | Hits |
| --- | --- |
| As above | 46.7% |
| Plans carry the history too, which only copy orders did. With more reuses counted, the prior on unobserved ages saturated every class and reversed the order. | 45.3% |
| The prior is a hazard, and an answer's blocks are no reuse of its prompt, which had added 0.2 to each probability on decode workers. | 47.5% |
| A use within DRAM's retention counts half, because the write frees DRAM. | 47.9% |
| For comparison, a fixed order by turns, which cannot adapt | 48.3% |

On the unused seed 4421, hits rose from 43.7% to 47.7%, which is 7.2% fewer computed tokens. `rated` at load 1.12 was 99.37% good against 99.40% for LRU.
Whole, divided and striped homes were within 0.2 points of each other (with the reversed order), which gives no reason to decide chains together.

Admission now selects only if the SSD keeps blocks four times as long as DRAM. Of `random` seeds 1 to 100, that halved the four that lost over a point. On seeds 5501 to 5600, both
levers gain 1.8 points on average, and one seed loses over a point (1.4). That is within the noise: LRU with 2% more network latency loses over a point to itself on four, up to 2.4.

## Loops on a fleet

Documents of 60,000 tokens that exceed the pool of 8+12 workers by half, as a trace with Poisson arrivals, scored from the fifth pass. LRU hits nothing.

| Change; each row adds to the last | Period of 233 s | 525 s |
| --- | --- | --- |
| The share of a class that is kept follows the hash of each extent's first key | 29.9% | |
| Schedulers give all turns and homes of a session one hash. SSD writes halve. | 40.6% | 35.9% |
| A reuse counts at 1.1 times its bin's mean age, not at the bin's end | 40.7% | 47.0% |

Three further loops with other sizes, rates and seeds hit 44.6, 45.2 and 46.6%. With `pool.placement=whole`, the second row gave 29%.

On `random` seeds 7801 to 7900, both levers gain 2.0 points on average, and the worst loses 0.98. With caches of 3, 10 and 30% of the distinct blocks, they change the hits by
+1.0, +0.5 and -0.1 points on Mooncake's trace, and by +1.0 (4%), +0.9 and -1.5 on Bailian's first 3,000 rows. That last loss is eviction's, and no constant removes it:
a density margin of 1.2 left -1.0, but cost the loop 5 points, and filling 1.3 times the capacity took the loop under 20%. So eviction stays LRU by default.

## Next

Seed 14, whose documents take a fifth of an SSD, lost 5 points to learned eviction before these changes. Pool values get no turn counts,
and the table's cost with 1,000 workers was not measured. Size and tenant are not features yet.

## Detailed rules at 6cdf2c10

Schedulers count the turns of each session, also across
evictions, and forget a session after two idle hours. Each worker learns how soon the blocks of each count are used again. It starts anew after a
restart. The baseline policies always use `lru`.

| Setting | With `learned` |
| --- | --- |
| `pool.ssd_admission` | While over a tenth of the home copies leave DRAM unwritten, and the SSD keeps blocks four times as long as DRAM, it gets those with the most expected hits. |
| `pool.eviction` | The SSD, or DRAM if there is none, keeps blocks for as long as their expected hits are worth the space. A scan does not displace a document of many turns, and a loop that exceeds the pool keeps hitting a part of it. Cache shares take precedence. |
