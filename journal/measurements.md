# The builds behind the figures

docs/performance.md gives figures without their builds. The code of release 0.3.0 is that of 01f0057. The page as of
65b9c36 and of 17eee01 has measurements that were not repeated, and this file as of 65b9c36 names their builds.

| Figures | Build | Seeds |
| --- | --- | --- |
| `rated` at 400+600 on 50 GB/s, all three rows | 01f0057 | 9201 |
| The same on 12.5 GB/s; `random` | aad07b2 | 31000 to 31099 for `random` |
| 40+60 with 45 minutes of warm-up, and the plot | see priced-homes.md | 8101, 8102 |
| Losing 5% at load 1.0 | an early build of priced homes, with 7 minutes of warm-up | |
| Shaped links | see link-scheduling.md | 41 to 43 |
| Separate machines | 01f0057 without link-time optimization, and 65b9c36 | 9102, 9103 |
| Full-size blocks, pool throughput | dcd945b, on Zen 3; the CPU ratio is from one transfer fix earlier | 11 to 13 |
| Fault seeds | shortly before f81dc5c. One more failure was fixed afterwards, and one was a timeout on a busy machine | 910000 to 919999, and 800247 |
| Deletion seeds | 01f0057 | 300000 to 309999 |
| Deletions under load | see deletion-log.md | |
| Real engines | 894cf4d for answers; see vllm-prefill.md for times | |
| The scheduler at 20,000 and 50,000 requests/s, for 5 s each | 01f0057 | |
| The scheduler at 30,000 requests/s | before the last change to its saturation detector | |
| The index | 17eee01 | |

In the runs that alternated with those of 01f0057, the scheduler of 65b9c36 had a p99 of 2.1 to 3.7 s at 20,000 requests/s
and of 6.1 to 6.7 s at 50,000, on a load without fetch samples, exclusions or cancellations. The run of 01f0057 with a p99 of
778 ms was the first on its machine, and was not traced.

An independent black-box check of 01f0057 sent 13,152 requests through 175 faults and 927 deletions, and found no wrong
answer, lost outcome or deleted block after a 200. It shared its cores with other work, and five refusals took over 50 ms at
its client. On idle cores and e9a1e80, the slowest of 1,176 refusals took 38 ms.
