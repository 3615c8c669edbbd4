# Serving with full-size blocks

## Problem

With 35,840 bytes a token and certificates, release 0.2.0 served 87 to 97% of a trace well, where the same
cluster at 4 bytes a token, the reference, served 99.4%. The targets are a good share within 0.5 point of the
reference, a median TTFT of at most 1.5 times its, and at most 1.35 times the unencrypted CPU time.

All runs use `benchmarks/full_size.py` on 16 cores of the two machines of [encryption](encryption.md), which also
covers the cipher. [First touch](first-touch.md) covers the page faults. No run below allocated a byte beyond the
resident memory. The first section is from Zen 3. The later ones are from Zen 5 unless they say otherwise, where builds
and simulations on the other 16 cores shared the memory bus.

## One connection is one core

The link estimates settled at 2 to 3 GB/s on an emulated link that was many times faster. That is the rate of one
TCP connection. The window was about 15 MB, the most urgent flow took 12 MB of it, and so the streams of a fetch ran one
after the other and confirmed the estimate. Plans used that rate, and refused requests.

One run of 30 s each, with 127 scored requests:

| Variant | Refused | Late | Median TTFT | Kept |
| --- | --- | --- | --- | --- |
| A flow may take 12 MiB of the window | 11 | 2 | 410 ms | |
| It may take an eighth, between 2 and 12 MiB | 3 | 1 | 307 ms | yes |
| That, with engine threads at nice 5 and a time slice of 20 ms | 2 | 2 | 275 ms | no: within the noise |
| That, with engine threads under `SCHED_IDLE` | 1 | 2 | 310 ms | no |
| That, with the estimate fixed at the link's rate, as a bound | 0 | 1 | 358 ms | no |

Two more steps followed, measured with seeds 11, 12 and 13 for 60 s each:

1. Latency is no evidence of a full link while fewer than eight connections are in use and could explain it
   themselves. A fetch has up to 16 streams instead of 8. These two were not measured apart.
2. A holder makes later flows withdraw only when the earlier ones can fill the window, and a reader reports its
   progress for each MiB instead of each read.

| | Good of 930 | By seed | Admitted but late | Median TTFT, ms | Worker cores |
| --- | --- | --- | --- | --- | --- |
| Reference | 98.4% | 99.7, 98.1, 97.2 | 0 | 144, 173, 110 | 0.04 |
| Unencrypted, after 1 | 96.0% | 98.2, 97.1, 92.4 | 5 | 278, 287, 313 | 5.4 |
| `per-block`, after 1 | 94.2% | 95.7, 95.6, 91.0 | 16 | 347, 378, 397 | 6.5 |
| `per-block`, after 2 | 96.0% | 98.2, 96.8, 92.7 | 8 | 283, 269, 332 | 6.2 |

That left the good share 2.4 points below the reference, and the median TTFT at 2.1 times its. The unencrypted runs
missed both too, so the cipher was not the cause.

## Where the time goes

Temporary log lines gave each request's stages on seed 13. These are milliseconds, as median / 90th percentile:

| Request | Stage | Reference | Before | After the changes below |
| --- | --- | --- | --- | --- |
| Upload | End of compute to the last block's encryption | 0 / 0 | 2 / 4 | 2 / 3 |
| | From there to its arrival on the decode worker | 1 / 5 | 21 / 49 | 6 / 7 |
| | From there to the last digest | 0 / 0 | 2 / 4 | 2 / 3 |
| Follow-up whose workers hold the prefix | Reservation to the start of decode | 17 / 24 | 38 / 65 | 30 / 53 |
| Follow-up whose prefill worker fetches a part | The same | 17 / 34 | 105 / 217 | 91 / 210 |

I had guessed that the stages ran one after another. They overlap, and only the last block passes them in series.

## The roofline is the memory bus

Sixteen threads read 100 to 130 GB/s, write 80 to 95 and copy about 45. A digest reads a block once. A transfer reads it
and writes it, which may read the destination too. So a mean follow-up of 2.1 GB needs at least 17 ms for its digest,
and 45 to 65 ms for each worker that must fetch it. The reference pays nothing for the first, and its links are independent.

On average the cores are 70% idle, and `memcpy` and the socket's copy take 43% of the workers' CPU time. But the load comes
in bursts. The worst 0.6 s of seed 13 moved about 11 GB and digested about 24 GB. That is about 100 GB/s of memory traffic, so
only fewer bytes would shorten it. A handoff must sustain the engine's 5.7 GB/s during such bursts.

## Changes

Each row is one run of seed 13, with 289 requests, of which the reference serves 281 well at a median of 113 to 124 ms.

| Variant | Good | Median TTFT | Lowest link estimate |
| --- | --- | --- | --- |
| Before | 279 | 232 ms | 6.8 GB/s |
| Shorter last streams, and engine jobs in due order | 277 | 214 ms | 5.0 GB/s |
| Those, with partial streams marked and the estimate near its peak | 281 | 179 ms | 40 GB/s |

The last two rows also had two changes that were dropped later: engine threads of low priority, and homes priced without SSDs.

- **Shorter last streams.** Streams are consecutive ranges and blocks are computed in order, so a handoff used one connection
  at a time, which is slower than the engine. A stream now has at most a quarter of the rest of its range. The median handoff fell from 21 to 6 ms.
- **Partial streams are marked.** A one-block stream counted as a small fetch and went first, so a true small fetch waited
  220 ms behind dozens of them.
- **Engine jobs in due order.** Two alternating pairs of 25 s gave medians of 140 and 124 ms with it, and 158 and 142 ms without.
- **The estimate stays near its peak.** A fast link has a backlog only while the cores are busy, so its samples are
  biased. Five samples within 260 ms took an estimate from 11.7 to 5.0 GB/s. Plans then avoided the worker, and no sample
  followed. Above 1 GB/s, an estimate is now at least 80% of the highest of 16 samples. I did not build a detector of CPU
  pressure, because memory bandwidth and the peer's cores would escape it.
- **Eight full flows are a full window.** In the last row the estimates never left 40 GB/s, because a fetch has too few streams
  to fill such a window, and predictions were up to 750 ms too early. Now they reach 8 to 14 GB/s in most runs.
- **Budgets use the configured link rate.** Below an estimate of 10 GB/s, a prompt of 200,000 tokens got an extended budget,
  and was admitted with a predicted TTFT of 2.9 s.

| Tried and dropped | Result |
| --- | --- |
| Engine threads at nice 5 that yield between cipher chunks | A follow-up took 40 and 40 ms, against 38 and 43 without. Nice 15 gained nothing over nice 5. |
| Pricing homes without SSD reads in a pool that has no SSD | In the simulator at 12 GB/s, the mean of ten medians fell from 196 to 189 ms. But `rated` without SSDs fell from 88.1 to 87.8% good. |
| Keeping recent surplus copies instead of old homes | Not built. Unlimited DRAM bounds its gain in the simulator: 217 to 195 ms at 12 GB/s, and 0.5 point at 7 GB/s. It is the next thing to try, since the worst bursts fetch prefixes that were evicted 1 to 2 s before. |

## A real disk

The first full-size run had 16 refusals in 135 requests, and one TTFT of 4.2 s. The disk read about 400 MB/s, and a worker
read its own SSD whatever the plan said, although that prompt needed 0.4 s of compute. A plan can now tell the worker to compute such
blocks. A worker also cancels its own read if that would end late, which covers a block that left DRAM after the last report.

| Simulator | Before | After |
| --- | --- | --- |
| This workload with such a disk, ten seeds: good / admitted of 1,214 | 1,072 / 1,105 | 1,173 / 1,173 |
| `rated` on 8+12, at 50, 12.5 and 6.25 GB/s and loads 1.05, 1.0 and 0.8 | 99.93, 99.91, 99.89% | 99.92, 99.92, 99.89% |
| The same at load 0.8, overloaded by SSDs of 1 GB/s: all, and over 150,000 tokens | 94.2, 71.0% | 93.7, 74.1% |

## Results

Seeds 101 to 110 have 3,049 requests, and none was used for tuning. The median is over all of them.

| Machine | Good | Reference | Admitted but late | Median TTFT | Reference | Worker cores |
| --- | --- | --- | --- | --- | --- | --- |
| Zen 5, shared, 1ab23a5 | 96.39% | 97.08% | 8 | 271 ms | 198 ms | 4.6 |
| Zen 3, idle, 6a57875 | 94.98% | 97.11% | 28 | 329 ms | 194 ms | 6.3 |

**The good share misses its target, by 0.2 point on Zen 5 and by 1.6 on Zen 3.** The median meets it on Zen 5, at 1.37 times, and
misses it on Zen 3, at 1.70. Single seeds on Zen 5 range from 1.03 to 2.2 times, the highest where the reference's median is a follow-up
that does not queue. The Zen 5 host took 3 to 95 core-seconds from each run. An earlier run of seed 13, in which timers were about 5 ms late, moved
only 4 to 8 GB/s and had 275 good requests.

On Zen 3, seeds 101 to 103 alternated with d1644c8. The newer commit also has changes to admission.

| | Good of 314, 289, 273 | Median TTFT, ms | Worker cores |
| --- | --- | --- | --- |
| d1644c8 | 305, 271, 263 | 290, 247, 233 | 5.9 |
| 6a57875 | 310, 278, 266 | 317, 246, 177 | 6.1 |
| 6a57875, unencrypted | 312, 284, 268 | 315, 217, 165 | 5.2 |
| Reference | 312, 288, 268 | 128, 62, 78 | 0.05 |

Encryption takes 1.17 times the CPU, which meets the target. With the real disk on Zen 3
(`--rate 2 --seconds 70 --documents 16 --seeds 7 8 9 --dram-capacity 12GB --ssd-capacity 10GB`), 331 of 332 admitted requests
were good, or 99.7%. Thirteen were refused, and 823 blocks came from the disk.

`chaos` ran on 2+3 workers with full-size encrypted blocks and seeds 21 to 23. All 410 answers were right, no promise was broken, and
every request after healing was good. The runs were 97.3, 89.8 and 98.0% good overall. The proxies copy every block twice more, which leaves a link
about 6 GB/s. Eight first tokens of the second run were late, the worst after 5.7 s, and I did not trace them.
