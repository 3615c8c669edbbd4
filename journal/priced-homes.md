# Priced homes

## Problem

In 65b9c36 every document was striped over all workers by hash. An upload crossed the network twice (to
its decode worker, then to its homes), and so did a follow-up (to its prefill and its decode worker). On
12.5 GB/s links, `rated` was 91.6% good at load 1.0 on 40+60. Both workers of a request have the whole
prompt anyway, so keeping it there should halve the bytes.

Unless noted, figures are from single runs of `simulate --report-delay 300ms --jitter 10%` on `rated` with
full-size caches. Tuning used 16+24 workers, seed 1, and 7 to 10 minutes of warm-up (about 90 CPU seconds).
"Bytes" are network bytes for each prompt byte.

## Design

docs/internals/pool.md has the rules. These are the reasons.

- **Two numbers describe every placement:** the blocks that the prefill worker keeps, and those that the
  decode worker keeps. If they sum to less than the document the rest is striped, and if to more the
  overlap is a second copy. The search is a grid of 9 x 9 evaluations without a lookup, and each fixed
  placement is a subset of that grid.
- **The overlap is the tail.** A worker reads its SSD in chain order, so the blocks that the other
  worker waits for come first. Eviction takes a chain's tail first, so it takes the second copy first.
- **A write has no latency price.** With the reads' formula, a second copy at 85% write utilization
  would cost seven times what it saves. Writes are background work, and cost only the hits that they lose.
  One percent more homes shorten retention by one percent, and so lose the hits at those ages, which
  workers count. An SSD that falls behind loses blocks unwritten, which workers count too, so no write
  rate has to be known.
- **Follow-ups have no affinity rule.** Holders are candidates, and win by their lower link cost.

## The four placements

Capacity on 8+12 after 20 minutes of warm-up (`link_speeds.py`, seed 8102, steps of 2.5%):

| Placement | 6.25 GB/s | 12.5 GB/s |
| --- | --- | --- |
| 65b9c36 | 0.44 | 0.77 |
| `striped` | 0.44 | 0.84 |
| `whole` | 0.62 | 1.02 |
| `divided` | 0.62 | 1.10 |
| `priced` (default) | 0.91 | 1.07 |
| `priced`, elastic roles | 0.91 | 1.07 |
| `mooncake` with thresholds 1, 1.5, 4 | 0.14, 0.14, 0.13 | 0.36, 0.37, 0.40 |
| `local-cache` | 0.11 | 0.54 |
| `least-loaded` | 0.25 | 0.37 |

At 12.5 GB/s the second copy saves bytes but adds no capacity. At 3.125, 25 and 50 GB/s, `priced` carries 0.45,
1.13 and 1.13, and 65b9c36 0.13, 1.13 and 1.10. The cache-aware baselines' first tokens are far later than they
predict on slow links, so they miss 99% even near idle at 3.125 GB/s. FIFO links cost them a little more:
`mooncake` at 6.25 GB/s and load 0.2 is 96.5% good, against 97.9% in 65b9c36.

The plot therefore gives each baseline the better of its two results (`mooncake` with its best threshold):

| GB/s | 3.125 | 6.25 | 12.5 | 25 | 50 |
| --- | --- | --- | --- | --- | --- |
| `mooncake`: FIFO links, those of 65b9c36 | 0, 0.04 | 0.14, 0.16 | 0.40, 0.42 | 0.92, 1.00 | 1.05, 1.05 |
| `local-cache` | 0, 0.01 | 0.11, 0.18 | 0.54, 0.52 | 0.52, 0.51 | 0.52, 0.52 |
| `least-loaded` | 0.06, 0.06 | 0.25, 0.26 | 0.37, 0.38 | 0.37, 0.38 | 0.38, 0.38 |

Our capacities up to 12.5 GB/s are from the build of "Demote earlier once a burst has outrun the SSD". That build reached 97.8% of the ceiling at load 3 and 50 GB/s. On 400+600 at 12.5 GB/s and load
1.05, with only 7 minutes of warm-up and 30 s scored, the final code was 99.99% good and moved 0.82 bytes.
Losing 5% of 40+60 at 50 GB/s and load 1.0 misses its target of 99.9%: an earlier build was 99.76% good and
65b9c36 99.75% (7 minutes of warm-up), because computing the lost blocks again fills the prefill pool.

A trace of that crash (seed 1, 7 minutes of warm-up) confirmed it. All 56 lost requests were uploads: 49 refused and 7 late. No
moved stream was lost. Follow-ups compute their lost stripes, which raises the demand to 100 to 109% of the 38 remaining prefill workers for the
whole 50 s. The mean queue grew steadily, and reached 1.4 s after 36 s. By then 40% of the tokens had to be split, and refusals began. The
result therefore depends on how far a seed's demand exceeds 100%, and on how long the workers stay down.

The table of docs/internals/pool.md is from 1ab23a5, with `simulate --prefill 40 --seed 8201 --report-delay 300ms --jitter 10%` and the
link rate. Its two rows of seed 8101 are from the earlier build above. After 45 minutes that crash left 99.69% good: 53 refusals and 2 gaps. To save warm-ups, a run covered two rows:

- `--load 1.05 --load-steps 2880s:1 --warm-up 2900s --duration 180s`. The first load counts from 2,700 to 2,880 s.
- `--workload hot-prefix --hot-start 2700s --hot-end 2790s --warm-up 2900s --duration 60s --real-payloads=false --fault
  2910s:kill:prefill-0..2+decode-0..3:60s`, with `--load-steps 2800s:0.9` at 12.5 GB/s.

On 40+60 at 12.5 GB/s after 45 minutes of warm-up (seed 8201, 120 s at each load), the best baseline carries load 0.5:

| Good at load | 0.475 | 0.5 | 0.525 | 0.55 |
| --- | --- | --- | --- | --- |
| `mooncake`, threshold 4, links of 65b9c36 | 99.71% | 99.48% | 98.82% | 96.88% |
| The same on FIFO links | 99.87% | 99.00% | 97.54% | 96.43% |
| `local-cache`, links of 65b9c36 | 99.98% | 98.83% | 97.58% | 96.33% |
| The same on FIFO links | 99.95% | 98.76% | 97.54% | 96.11% |

## What each change gave

12.5 GB/s, load 1.05. The perfect cache hits 69.7%.

| Change | Good | Hits | Bytes | SSD writes, prefill and decode |
| --- | --- | --- | --- | --- |
| An SSD's utilization counts up to 1 | 99.98% | 67.9% | 0.90 | 85%, 87% |
| And its price is 0.3 of a link's (0.4 kept) | 99.92% | 68.4% | 0.87 | 88%, 86% |
| And a link's utilization counts up to 1 (not kept) | 99.91% | 68.4% | 0.88 | 87%, 86% |
| That, with overflow exponent 24 instead of 12 (20 kept) | 99.94% | 68.4% | 0.86 | 92%, 89% |
| That third row without the pool's link scarcity | 99.94% | 68.6% | 0.98 | 83%, 79% |
| That third row without migration copies | 99.95% | 68.4% | 0.87 | 88%, 87% |

The first version, at load 1.0, hit 66.9% and moved 0.89 bytes. One long read raised its SSD's
utilization over a second far above 1, and the cubic price made computing it again look cheaper.

On 40+60, a scarcity weight of 3.5 instead of 2 gave 0.81 bytes instead of 0.84, and a p99 TTFT of 1.56 s
instead of 1.48 s. I had expected the price of decode memory to drive follow-ups from their holders, but
multiplying it by 0.4 changed nothing.

**Migration copies** moved from a third worker to the prefill worker, where they cost no transfer. I had
expected them to decide the cost of a crash. Losing 2+3 of 40+60 at load 0.9 left 99.91% good with them and
99.90% without, because the playout buffer hides most recomputation. Releasing them at the end of the
answer was therefore not built.

**Demotion headroom.** Early in a run all of DRAM buffers writes. Once the SSD is full only the headroom
does, and in a short run the requests' pins take most of DRAM at times. Overflows then priced second
copies out.

| Load 1.05 | Headroom | Good | Hits | Bytes | SSD writes |
| --- | --- | --- | --- | --- | --- |
| 32 minutes of warm-up | 5% | 99.66% | 67.5% | 0.92 | 75%, 84% |
| | 15% | 99.74% | 67.6% | 0.88 | 90%, 91% |
| Short run | 1,000 blocks | 99.37% | 66.4% | 1.01 | 51%, 80% |
| | Tripled after an overflow (kept) | 99.86% | 67.5% | 0.89 | 89%, 91% |

**An old ordering bug.** One due time orders a request's compute and its transfers. A follow-up that
overtook another's few milliseconds of compute took that job's due time, and with it overtook a second of
booked SSD reads. Stripes had hidden this. At 6.25 GB/s and load 0.85, the 99th percentile of the
prediction error of follow-ups from SSD fell from 0.55 s to 0.11 s, and good rose from 99.77% to 99.93%.

**Two mistakes in recomputation.** An idle fleet computed half of a short document again to save a few
tens of milliseconds, so `cached_tokens` varied; blocks that arrive within a fifth of the target are now always
fetched. And a worker reads a block that is on its own SSD whatever the plan says. My first fix predicted that read without
pricing it, and 3% of all blocks then took that loophole. Such plans are now invalid.

**The narrow search** (about five candidates for each role instead of 27 in all) left the p99 TTFT of
100+150 at 50 GB/s at 0.52 s, as in 65b9c36, with 69.5% hits against 69.6%. At 12.5 GB/s and load 1.0, 10% of
uploads and 1% of follow-ups search a second time.

## What did not help `random`

Eleven or twelve tuning seeds that lose requests at load 0.9 (0, 11, 14, 23, 36, 40, 52, 56, 58, 60, 69, and 62), with
300 s of warm-up and 150 s scored. Each pair is from one build. None of these was kept.

| Idea | Mean good with | Without |
| --- | --- | --- |
| A request that would be refused delays queued work by up to 75% of its spare time | 91.39% | 91.40% |
| Every wide search may do that, so that fewer prompts are split | 90.01% | 90.34% |
| Shedding starts earlier (`BURST_REQUESTS` 0) | 90.13% | 90.34% |
| A late split tries two further orders of its workers | 90.19% | 90.34% |

Placement itself helped the two seeds whose prefill workers' inbound links were overloaded: seed 11 went from
69.9% to 79.1%, and seed 40 from 80.3% to 84.7%. The others were within 0.6 points of 65b9c36.

## `random` on fresh seeds: the target is missed

[random-losses.md](random-losses.md) traces these seeds, and has later figures.

Seeds 31000 to 31099 at load 0.9, with their own warm-up; 97 finished on both builds in the time allowed. The mean
good share is 96.68%, against 96.60% for 65b9c36 and a target of 98.5%. Seed 31040 gains 23.6 points, and without it
the mean is 0.17 points lower than before. Three other seeds gain over a point, and seven lose over a point:

| Seed | Good, before and after | Refused | Late first tokens |
| --- | --- | --- | --- |
| 31024 | 82.2%, 75.7% | 1,739, 1,828 | 14, 563 |
| 31029 | 91.0%, 87.5% | 1,046, 1,453 | 6, 16 |
| 31023 | 88.1%, 85.1% | 385, 388 | 1, 95 |
| 31025 | 90.9%, 88.1% | 894, 834 | 18, 362 |
| 31060 | 78.5%, 76.6% | 635, 658 | 2, 33 |
| 31015 | 96.4%, 94.6% | 507, 690 | 19, 92 |
| 31006 | 96.2%, 94.8% | 1,218, 1,618 | 10, 71 |

The builds also differ in their links and their scoring. Reports now extend a budget only for the reference
cache's misses, while the scheduler still extends it for its own. That is the likely cause of most of the late first
tokens: on 31023 none was over 0.1 s later than predicted, and `striped` has as many. The further
refusals of 31029, 31015 and 31006 are not explained. 31029 is short of decode memory, so the narrow search's
packing is the first thing to test.

The causes of the five worst are inferred from their workloads, ceilings and refusal reasons, not traced by request:

| Seed | Good | Likely cause |
| --- | --- | --- |
| 31093 | 72.0% | Episodes of several times the mean rate, which outlast the TTFT target, on 3+2 workers |
| 31024 | 75.7% | Bursts of turns that add 119,000 tokens, with prefill and links both at their ceilings |
| 31060 | 76.6% | Cold prompts of 314,000 tokens, at a rate whose peak is 1.5 times the ceiling |
| 31044 | 83.3% | Episodes that exceed the prefill pool; a refused turn's tokens fall to the next turn |
| 31077 | 84.2% | Prompts of 200,000 tokens on two prefill workers, with 9 s bursts above the ceiling |

I examined seed 31081 before the final run, so it is not fresh. It had fallen from 98.5% to 95.0% through
`deadline_too_short`. My first guess, that tiny reports inflated the sample count of the context fit, changed
nothing. A line through two reports has no residual, so its slope passed as significant. That worker then looked 46 times too
slow for a million tokens, stayed idle, and as the first free worker stood for its pool. With the fix the seed is 99.4% good.

## Figures at 6cdf2c10

[The plot](link-speeds.svg) shows the simulated capacity on `rated`, for 8+12 workers after 20 minutes of warm-up, from one
seed. Release 0.2.0 runs on its own simulator, whose links have priorities. Each baseline has the better
of its results on the two simulators, and `mooncake` the best of three thresholds at each speed.

These single runs are of 40+60 workers after at least 45 minutes of warm-up, with seed 8201. A row with only
a good share is an earlier phase of another row's run.

| Link, GB/s | Run | Good | Over 150k tokens | p99 TTFT | Hits (perfect cache) | Network bytes for each prompt byte |
| --- | --- | --- | --- | --- | --- | --- |
| 6.25 | Load 0.8 | 99.88% | 98.92% | 1.71 s | 66.7% (70.0%) | 0.53 |
| 12.5 | Load 1.0 | 99.98% | 99.87% | 1.42 s | 67.6% (69.9%) | 0.85 |
| 12.5 | Load 1.05 | 99.97% | | | | |
| 12.5 | Load 1.05 with elastic roles | 99.97% | 99.72% | 1.51 s | 68.1% (69.8%) | 0.85 |
| 12.5 | `hot-prefix` at load 1.0 | 99.99% | | | | |
| 12.5 | Load 0.9, 5% of the workers killed | 99.93% | 99.74% | 1.42 s | 66.2% (69.7%) | 0.83 |
| 50 | Load 1.0 | 100% | 100% | 0.69 s | 69.6% (69.7%) | 1.88 |
| 50 | Load 1.12 (seed 8101, an earlier build) | 99.83% | 97.87% | 1.43 s | 69.3% (69.7%) | 1.75 |
| 50 | `hot-prefix` at load 1.0 | 100% | | | | |
| 50 | Load 1.0, 5% of the workers killed | 99.69% | 97.70% | 1.87 s | 67.7% (70.5%) | 1.75 |

At 12.5 GB/s, the best baseline on this fleet is `mooncake`, which carries load 0.5. At 50 GB/s and load 3,
`kvfleet` serves 98.9% of the ceiling. Losing 5% of the workers at load 1.0 causes refusals, because computing their
blocks again needs slightly more prefill time than the other workers have.

Slow links have a price. Hits are 2 to 3.5 points lower, and SSDs write at 90 to 100% of their rate instead of
about 70%. `pool.placement = "divided"` avoids the further writes, and lowers the capacity at 6.25 GB/s by a third.

```sh
benchmarks/scheduling/link_speeds.py run curve --filter capacity --prefill 8 --warm-up 1200 --previous OLDER_KVFLEET
benchmarks/scheduling/link_speeds.py summarize curve --svg journal/link-speeds.svg
benchmarks/scheduling/link_speeds.py run table --filter 'load-'
```
