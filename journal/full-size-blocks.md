# Serving with full-size blocks

## Problem

With 35,840 bytes a token and certificates, release 0.2.0 served 87 to 97% of a trace well, where the same
cluster at 4 bytes a token, the reference, served 99.4%. The targets are a good share within 0.5 point of the
reference, a median TTFT of at most 1.5 times its, and at most 1.35 times the unencrypted CPU time.

All runs use `benchmarks/full_size.py` on 16 cores of the Zen 3 machine of [encryption](encryption.md), which also
covers the cipher. [First touch](first-touch.md) covers the page faults. No run below allocated a byte beyond the
resident memory.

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

## What remains

The CPU target is met, at 1.20 times in the alternating runs after step 1. **The good share is 2.4 points below the reference,
and the median TTFT is 2.1 times the reference's.** The unencrypted runs miss both too, so the cipher is not the cause.

- The reference has a link of 50 GB/s for each worker. These 16 cores move about 25 GB/s in total when they do
  nothing else, and the engines' digests need the same cores and the same memory. A mean prefix of 2.1 GB takes at
  least 85 ms instead of 43, and concurrent requests share that rate.
- The median lies where the distribution is steepest. In a run at a third of the size, the reference's fourth,
  fifth and sixth deciles were 39, 47 and 96 ms, and the seventh 236 ms.
- The lowest link estimate of a run is still 1.9 to 3.6 GB/s. The bound above suggests that this causes the extra
  refusals. A sample that was taken while the cores were saturated is not told apart from a slow link.
- Plans do not count the time that a decode engine needs to read its blocks, which probably explains the late requests.

## A real disk, and faults

Both ran once after step 1, on five Zen 5 cores.

- `--rate 2 --seconds 70 --documents 16 --seeds 7 --dram-capacity 12GB --ssd-capacity 10GB`, at 11,200 bytes a token:
  all 118 admitted requests of 119 were good, with 1,112 blocks read from the disk.
- `chaos` with full-size encrypted blocks on 2+2 workers, with 9 faults and 36 prompts under 60,000 tokens: every request
  completed with the right answer and no promise was broken. Two first tokens were late, by up to 1.8 s.
  `chaos` could not run with certificates before, because its gateways listened on random addresses.
