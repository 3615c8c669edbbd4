# The builds behind the figures

docs/performance.md gives figures without their builds. The code of release 0.3.0 is that of 5ec34fb. It differs from 1ab23a5 in three fixes: the order of a
report's load and role, when the scheduler's driver reads reports, and the audit of `bench --check`. 01f0057 precedes the
planner's thread and the changes of random-losses.md. The page as of
65b9c36 and of 17eee01 has measurements that were not repeated, and this file as of 65b9c36 names their builds.

| Figures | Build | Seeds |
| --- | --- | --- |
| `rated` at 400+600 on 50 GB/s, all three rows | 01f0057 | 9201 |
| Its first row again, with the same figures: 100% good, and 507 ms | 6126e68 | 9201 |
| Its other rows again: 100% and 1.29 s without splitting, 99.46% and 1.56 s with `mooncake` | 0f0e904 | 9201 |
| The README's capacities on 8+12 again, at 50 and 12.5 GB/s: 1.16 and 1.10, and 1.05 and 0.44 with `mooncake`. All are within one step of 2.5 to 5% | 0f0e904 | 8102 |
| `rated` at 400+600 on 12.5 GB/s | 01f0057 | 8201 |
| The same at load 1.12; the deletion of a tenth | 1ab23a5 | 8202; 8203 |
| `random` | see random-losses.md | 47000 to 47099 |
| 40+60 with 45 minutes of warm-up, and the plot | see priced-homes.md | 8201, 8101, 8102 |
| Shaped links | before 01f0057, and near 1ab23a5 on the busy host; see link-scheduling.md | 41 to 43; 44 to 46 |
| Separate machines | 1ab23a5 and 65b9c36; see separate-machines.md | 9301 to 9303, 9310 to 9312 |
| Full-size blocks | 1ab23a5 on Zen 5, and 6a57875 on Zen 3 | 101 to 110 |
| Pool throughput | dcd945b, on Zen 3 | |
| Decode crashes | 1ab23a5 | 21 to 23 |
| Fault seeds | 5769455; see bugs/baseline-refuses-after-faults.md | 12100000 to 12109999 |
| Deletion seeds | 5769455 | 12000000 to 12009999 |
| Deletions under load | see deletion-log.md | |
| Real engines | 894cf4d for answers; see vllm-prefill.md for times, and capacity-on-vllm.md | |
| The scheduler at 30,000 and at 90,000 requests/s | 5ec34fb and 1ab23a5; see scheduler-pipeline.md | |

An independent black-box check of 1ab23a5 sent 12,244 requests through 179 faults and 924 deletions, and found no wrong
answer, lost outcome or deleted block after a 200. It shared saturated cores with other work. One of its probes was refused
with `gateway_overload`, which its script counts as a failure. 111 refusals took over 50 ms at its client, and two by the
gateway's clock. On reserved cores, none of 1,101 did at the gateway, and two took 78 ms at the client.
The same check of a development build of 5ec34fb, on an idle machine, found no violation in 13,635 requests, 183 faults and 929 deletions.

On 0f0e904, the plot's run gave `kvfleet` 1.16 at 25 GB/s, 0.86 at 6.25 GB/s (0.91 in the plot) and 0.05 at 3.125 GB/s (0.45). The last is on the
criterion's edge: at that speed and load 0.3, both 0.3.0 and 0f0e904 are 99.05% good, and refuse the same number of long prompts.

## Earlier releases

The index table is from 17eee01. Its runs have since grown by 16 bytes.

The index against the `RadixTree` of `dynamo-kv-router` 1.6.1 (`benchmarks/index`; 11.7 million blocks, one
core, medians of 3 alternating runs):

| | kvfleet | Dynamo | Dynamo's concurrent tree |
| --- | --- | --- | --- |
| Stored events/s | 1,550,000 | 51,700 | 42,400 |
| Bytes for each block | 4.9 | 80.3 | 81.3 |
| Lookup: full match, partial match | 0.61, 1.15 µs | 1.76, 1.72 µs | 1.81, 1.66 µs |
| Lookup: prefix on 400 workers | 1.02 µs | 14.9 µs | 4.75 µs |

The rest is from release 0.2.0.

1,000 workers on 40 machines, with TLS, 1 byte a token and emulated links, were 99.87%, 93.74% and 93.47% good in three
five-minute runs at 3,000 requests/s. In each run, the host starved one of the 15 load generators of CPU. The requests of
the other 14 were at least 99.97% good.

On simulated `random` workloads at load 0.95, a mean of 96.1% of the requests were good, against 87.6% for `mooncake` and
82.3% for `local-cache`. Over all loads, a baseline did better in about one run of eight.

Elastic fleets, simulated from a start at 40:60:

| Run | Result |
| --- | --- |
| A session trace on 20 workers | 99.99% good at 248.7/s (real processes: 100% at 242.7/s); `mooncake` on 8+12 is 98.6% good at 173.7/s |
| `shifting-mix` on 100 workers | 318 to 330/s, 1.3 times the best fixed split; on 1,000 workers with a 10-minute period, 98.6% good at 92% of the ceiling |
| `random`, 32 seeds, against the best fixed split | 1.01 as a geometric mean; 7 seeds are under 0.95 |
| The same against `mooncake` | 2.0 at a split of 40:60 (17 seeds); 1.39 at its best split (15) |
| `rated` on 1,000 workers | 99.95% good at 3,356/s |
| `hot-prefix` | 15 needless switches |
| 14 of 40 prefill workers are lost | Good again after 40 s |
