# The builds behind the figures

docs/performance.md gives figures without their builds. Those from 89f84fb3 and earlier builds were not repeated after the changes in [full-size-recovery.md](full-size-recovery.md).

| Figures | Build | Seeds |
| --- | --- | --- |
| The reference topology, and other networks | 89f84fb3 | 50311 to 50313; 50314 with full SSDs, where `kvfleet`'s run was stopped after 50 minutes |
| The scheduler, and shaped zone links | 89f84fb3 | |
| `rated` on real processes | See [request-cpu-time.md](request-cpu-time.md) | 81 to 83 |
| 1,000 workers on separate machines | f69007ed | 8101 and 8102 |
| The scheduler with 5,000 workers | e864aaaa; see [decision-time.md](decision-time.md) | |
| Shaped links; full-size blocks; resumed streams; interfaces | ada8d773, before [a change for shared links](shared-links.md) that leaves flat networks alone | 50203 to 50205; 50201 to 50203; the same |
| Pool throughput | The changes of [interface-costs.md](interface-costs.md), before their rebase to 9472f9f8 | |
| `random` | e1eaf0d7; see [shared-prefixes.md](shared-prefixes.md) | 48500 to 48599 |
| Rollouts | 846ef806 with the forecast of 8f321933; see [rollouts.md](rollouts.md) | 42, 43, 41 and 45 |
| The whole day | A build shortly before 3bd43e02, and 4dbde009 for the baseline; see [recovery-policy.md](recovery-policy.md). The day on real workers: [whole-day.md](whole-day.md) | 9411 to 9413 |

## The runs behind the capacities

Each cell has the good share of each seed, in percent. A capacity is interpolated between two loads, on the seeds' mean. Seed 50070 chose the loads. On it,
`policy.balancing_threshold` 1, 1.2 and 2 gave the baseline 99.64, 99.63 and 99.71% at load 1.1, so it keeps the default. The load balancer `hash` had the lower
capacity on all four workloads [before](#zones-simulated), and was not run on these seeds.

| Workload | Policy | Load: good |
| --- | --- | --- |
| `rated` | No split | 1.0: 100, 100, 100. 1.125: 99.96, 99.86, 100. 1.15: 99.77, 98.83, 99.70. 1.175: 98.06, 97.78, 98.77 |
| | `mooncake` | 1.0: 99.67, 99.65, 99.64. 1.075: 99.45, 99.37, 99.40. 1.1: 99.26, 98.87, 99.03. 1.125: 98.75, 98.22, 98.80 |
| `hot-prefix` | No split | 1.075: 99.99, 99.98. 1.125: 99.58, 99.46. 1.175: 98.64, 98.20 |
| | `mooncake` | 1.05: 99.61, 99.71. 1.1: 99.32, 99.40. 1.15: 98.85, 98.54 |
| `shared-documents` | No split | 1.1, 1.16 and 1.22: 100, 100. 1.31: 100 on the first seed |
| | `mooncake` | 1.07: 99.96, 99.96. 1.13: 99.97, 99.87. 1.19: 99.65, 99.14. 1.25: 98.71, 97.73 |
| `bursty` | No split | 1.0: 99.68, 99.63. 1.075: 99.41, 99.31 |
| | Default | 1.05: 99.88, 99.67. 1.125: 98.75, 98.29 |
| | `mooncake` | 0.9: 99.02, 99.32. 0.96: 98.54, 98.54. 1.02: 97.97, 97.83 |

The lead on `hot-prefix` is 2%, which is less than on `rated`, although the goal was more. The baseline's load balancer spreads a common prefix over the domains, and
each then serves it from its own copies. Why `kvfleet` stays 5% below that ceiling was not traced.

## Against earlier builds

`benchmarks/compare_builds.py BINARY... -- --prefill 40 --short-run --stream-interval 100ms --warm-up 15s --duration 25s`, in turn on 32 idle Zen 3 cores. Each cell has three seeds.

| Build | Good, % | p99 TTFT, ms | CPU time for a request, ms |
| --- | --- | --- | --- |
| 49d3542 | 91.4, 91.5, 91.7 | Infinite, with a median of 1,290 to 1,324 | 12.0, 12.3, 11.7 |
| 3af3484 (0.4.0) | 100, 100, 100 | 573, 666, 617 | 17.0, 18.7, 18.8 |
| 1a06288c | 100, 100, 100 | 590, 660, 611 | 18.7, 19.4, 19.4 |

A request takes 3 to 10% more CPU time than in 0.4.0, and about 60% more than in 49d3542. The latter difference is mostly on the workers. Neither was traced.

Two rounds on 89f84fb3, on 10 cores beside simulations, gave 18.9 and 18.9 ms against 18.9 and 18.7 for 3af3484, and 13.6 and 12.4 for 49d3542. A third ended when
49d3542's `bench` failed. Three rounds side by side on 6cdf2c10 gave 18.3 to 20.4 ms, against 17.7 to 19.9 and 12.0 to 13.0.

On a flat simulated network, 40+60 workers with 120 s scored after 240 s, and seed 50311:

| Build | p99 TTFT at load 1.0 | Good at 1.125, 1.15 and 1.175 | Capacity |
| --- | --- | --- | --- |
| 3af3484 | 0.63 s | 99.91, 98.88, 98.00% | 1.147 |
| 89f84fb3 | 0.63 s | 99.90, 99.04, 98.18% | 1.151 |

Offered 30,000 requests/s without domains, the scheduler of 89f84fb3 admitted 28,800, 29,500 and 25,700, and that of 3af3484 admitted 17,800, 19,900 and 18,800 in alternating runs.
The latter admitted 29,600 on another day, and this machine's cores waited 102 s for their host in 250 s. So the runs show no regression, but they do not establish a gain.

## Not repeated

These sections were in docs/performance.md, and were not measured again after the code changed. Their builds follow them, or are in the entry of their design.

### The rated workload, simulated

These runs have 400+600 workers with 400 Gbit/s links at 3,000 requests/s, which is load 1.0:
`--prefill 400 --load 1.0 --warm-up 7m --duration 30s`.

| Policy | Good | p99 TTFT of completed requests |
| --- | --- | --- |
| `kvfleet` | 100% | 0.51 s |
| `kvfleet` with `policy.split_mode = "never"` | 100% | 1.29 s |
| `mooncake` | 99.46% | 1.56 s |

Most of the lead in latency comes from splitting a prompt over several prefill workers, which vLLM cannot do. `mooncake`
does better on the simulated links of release 0.2.0, which had priorities: 99.8% good, with a p99 of 1.38 s.

`kvfleet` is also 100% good at 3,360 requests/s (`--load 1.12`), which is 97% of the ceiling.

On 100 Gbit/s links (`--set hardware.link_rate=12500000000 --load 1.05 --warm-up 45m --duration 60s`), the same fleet is
99.99% good at 3,150 requests/s, and sends 0.87 bytes for each byte of prompt.

![Each policy's capacity against the link speed](link-speeds.svg)

### Zones, simulated

48+72 workers run in [three zones with domains of 20](../docs/simulator.md#zones-and-domains), where the fleet-wide baselines have a capacity of 0.05 to 0.07. The stronger baseline is one `mooncake` fleet for each domain, behind either of two load balancers
([`--independent-domains`](../docs/simulator.md#zones-and-domains)). Each capacity below is interpolated between two runs of seed 4391, with 120 s scored after 600 s.
It can exceed the ceiling, because the refused 1% are long prompts.

| Workload | Ceiling | `kvfleet` | `mooncake`, `least-tokens` | `mooncake`, `hash` |
| --- | --- | --- | --- | --- |
| `rated` | 1.15 | 1.15 | 1.09 | 1.05 |
| `hot-prefix` | 1.12 | 1.13 | 1.08 | 1.07 |
| `shared-documents` | 1.15 | 1.16 | 1.13 | 1.13 |
| `bursty` | 1.15 | 1.10 | 0.94 | 0.90 |

### Other traffic, simulated

On 100 workloads of `--workload random --load 0.9`, a mean of 97.6% of the requests are good. Nearly all of the others are
refused, mostly in bursts that exceed the fleet's ceiling for longer than the TTFT target. By an
[upper bound](random-losses.md) that ignores links, SSDs and decode, no policy can exceed 99.4% on them.

With [shared prefixes](../docs/internals/scheduling.md) in decode memory, 40+60 workers are 99% good up to load 1.25 on `hot-prefix` and 1.55 on
`parallel-questions`, against 1.07 and 1.12 without. [The journal](shared-prefixes.md#results) has the runs.

### SSD wear

`kvfleet simulate --prefill 8 --workload daily --short-run --stream-interval 100ms --warm-up 75m`, without report delay or jitter. Capacity is the load
at which 99% of the peak hour's requests are good, estimated from [one or two runs](wear-budget.md) near it. Without a limit it is 0.87, at
about 30 drive writes a day. A flat cap is a lower `hardware.ssd_write_rate`.

| Capacity | 3 drive writes a day | 10 |
| --- | --- | --- |
| `kvfleet` with a [wear budget](../docs/internals/pool.md#wear) and both [learned orders](../docs/internals/pool.md#learned-order) | 0.69 | 0.84 |
| The same with 20 elastic workers | over 0.78 | |
| `kvfleet` with LRU under a flat cap | 0.53 to 0.56 | 0.62 |
| `mooncake` under that cap | 0.57 | under 0.65 |

With eight 7.68 TB drives in each worker and a budget of 3, load 1.0 is 99.5% good at 2.0 drive writes a day, and 97.1% above 150,000 tokens (one run).

### Several drives

`benchmarks/drives.py`, with eight directories on one virtual disk, in the dev profile on 3 shared cores. With emulated drives of 1 GB/s, one prompt is read at
94 to 97% of their summed rate. With 3.3 million blocks of 512 bytes, a worker is healthy after 6 to 9 s, indexed 10 s later, and takes up to 0.8 GB.

### Shaped links

`benchmarks/shaped_links.py --set model.vocab_size=10 --rates MBIT -- --http2 --load 0.9 --warm-up 50s` runs 8+12 real
workers with TLS behind links that the kernel shapes. They are not told the rate. At its 18 bytes a token, 200 Mbit/s
stands for 400 Gbit/s. Each row gives the worst of three runs of each case. A host that is short of CPU gives worse results: with up to
40% of the CPU time taken by other guests, 99.13% of admitted requests were good at load 2, and messages waited up to 19 ms.

| Links | Good | Good of those admitted | p99 wait of a small message on a link |
| --- | --- | --- | --- |
| 200 Mbit/s, with CUBIC or BBR, and 5 or 100 ms of buffer | 100% | 100% | 6.2 ms |
| 100 Mbit/s, in the same four cases | 99.97% | 100% | 7.7 ms |
| 50 Mbit/s, `hot-prefix` | 99.97% | 99.97% | 6.7 ms |
| 200, 100 and 50 Mbit/s mixed | 100% | 100% | 6.7 ms |
| 50 Mbit/s at load 2 | 63.6% | 99.70% | 14.3 ms |
| The 30 s after a fall from 100 to 50 Mbit/s | 99.63% | 99.69% | 8.5 ms |

### Separate machines

40+60 workers run on 100 two-core machines with TLS, 18 bytes a token and capped links, whose rate they are not told.
Three schedulers and two gateways have machines of their own. Each gateway's machine runs
`kvfleet bench --url GATEWAY --prefill 40 --short-run --shard I/2`. Each row covers 42 to 55 s after at least 270 s of warm-up,
and gives the range of three runs.

| Links | Load | Good |
| --- | --- | --- |
| 100 Mbit/s | 1.0 | 99.99 to 100% |
| 100 Mbit/s with 1% packet loss | 1.0 | 99.90 to 99.98% |
| 100 Mbit/s, while five machines are cut off | 0.9 | 99.85 to 99.94% |
| 50 Mbit/s, which stands for 100 Gbit/s | 1.0 | 99.90 to 99.97% |
| 50 Mbit/s | 1.05 | 99.68 to 99.82% |
| 50 Mbit/s | 1.1 | 98.26 to 98.77% |

In two runs between these, release 0.2.0 was 49% and 53% good on 50 Mbit/s at load 0.5, although it was told the rate.
With 8+12 workers on such machines at 100 and 200 Mbit/s, the simulator overestimates the capacity by 2 to 3%.

### Full-size encrypted blocks

`benchmarks/full_size.py --seeds $(seq 101 110)` runs 1+2 workers on 16 cores with 35,840 bytes a token and encryption.
The reference is the same 3,049 requests at 4 bytes a token.

| Machine | Good | Reference | Median TTFT | Reference |
| --- | --- | --- | --- | --- |
| Zen 5, with other work on its other cores | 96.4% | 97.1% | 271 ms | 198 ms |
| Zen 3, otherwise idle | 95.0% | 97.1% | 329 ms | 194 ms |

The three workers share one memory bus, which bursts saturate, while each link of the reference stands for 50 GB/s.
On the Zen 3 machine, encryption adds 17% to the workers' CPU time. With a real disk
(`--rate 2 --seconds 70 --documents 16 --dram-capacity 12GB --ssd-capacity 10GB`), 331 of 332 admitted requests were good, and 13 were refused.

`kvfleet bench-pool --seconds 1 --one-worker --value-size BYTES --clients N`, with and without `--tls`, alternated with a
tuned Mooncake Store on the same cores. Mooncake Store does not encrypt. These are medians of three runs, in GB/s:

| Operation | Unencrypted | Encrypted | Mooncake Store |
| --- | --- | --- | --- |
| Get 1 MiB, 4 clients | 25.4 | 24.2 | 11.9 |
| Get 16 MiB, 4 clients | 22.6 | 24.2 | 12.3 |
| Get 64 KiB, 4 clients | 17.9 | 16.4 | 2.6 |
| Get 1 MiB, 1 client | 17.5 | 17.2 | 6.0 |
| Get 1 MiB from Python (`benchmarks/engines/throughput.py`) | 17.6 | 16.4 | 6.0 |
| Put 1 MiB, 4 clients | 19.9 | 13.4 | 12.2 |

### Faults

| Run | Result |
| --- | --- |
| `kvfleet chaos` kills decode workers in turn at load 0.8, in three runs | Their running streams stall for 184 to 217 ms at p99. Counting the requests that still waited for a first token, it is 235 to 694 ms. |
| `kvfleet chaos` on 2+3 workers with full-size encrypted blocks, in three runs | No promise is broken. 90 to 98% of the requests are good, and all of those after the faults end. |
| `benchmarks/streams/stream_faults.py --seconds 110 --warm-up-seconds 10 --processes 6`, which kills, pauses or cuts off a gateway every 5 s at load 1.0; three runs, each on 18 EPYC cores | All 15,314 resumed streams complete. The p99 stall from a reconnect is 122 to 214 ms. Under 0.2% of the prefill is for answers that had begun. |
| All prefill workers of `up --workers 10` are killed | The fleet serves again after 11.4 s. |
| All of its decode workers are killed | All 18 running streams complete. |
| `simulate --seeds`, 10,000 seeds | None breaks P1 to P4. One misses the recovery check, which is a [known issue](../README.md#known-issues). |
| `simulate --prefill 400 --load 0.8 --warm-up 5m --duration 40s --tenants a:1,b:9 --gateways 1 --fault 305s:delete:gateway-0`, which deletes a tenth of the blocks | 100% good. |
| `simulate --deletion-seeds`, 10,000 seeds | All pass. |
| `benchmarks/deletion/load.py --deletions-per-second 100`, on 8+12 real workers at load 1.0 | 100% good. Logs stay under 150 kB for 13 retention periods, and a worker joins in 0.1 s or less. |
| The same script with `--prefill 4 --load 0.8 --dead-schedulers 2` | 100% good, with the hit ratio of a healthy cluster. |

### Recovery and deadlines

`benchmarks/recovery.py SCENARIO` on 12+18 real workers at load 1.0, in three short runs each. No refusal took over 36 ms.

| Scenario | Result |
| --- | --- |
| `outage`: no scheduler for 10 s, with the SDK's retries | From 10 s later, 98.9 to 99.6% of new requests are good. The backlog ends in 1.1 to 1.4 times what spare capacity allows, at under 1.3 attempts a request. |
| `outage-no-header`, cut to 65 s: retries every 100 ms | 93.6 to 97.0% of new requests are good. |
| `zone`: one of three loses power for 60 s | Good tokens are 89 to 94% of two thirds of the ceiling, and 92 to 95% of the offered ones after it returns. No answer with a live gateway fails. The p99 stall is 19 to 23 s; computing the lost tokens takes 14 to 18 s. |
| `pause`: every worker, for 450 ms | Every request completes. |
| `deadlines` of 0.1 to 10 s at load 0.5, two runs | 0.3% of the admitted ones are missed, and 91% of the feasible ones are admitted. |
| `overload`: load 2, ten runs | No refusal takes over 10 ms. |

### Connections

`benchmarks/connections.py` on 48+72 worker processes with TLS, at load 0.2, three runs each. [The journal](fetch-connections.md)
has the flags. From 120 to 1,000 workers in domains of 20, a worker's sockets grew by 7% in one run. In another, a request's CPU time stayed at 17 ms on workers, and fell on gateways and schedulers.

| Fleet | Sockets of a worker | Workers' CPU time for a request | p99 TTFT |
| --- | --- | --- | --- |
| Without domains | 129 to 132 | 14.5 to 15.9 ms | 0.30 to 0.32 s |
| `--zones 3 --domain-size 20` | 31 | 12.5 to 14.3 ms | 0.30 to 0.33 s |

### Upgrades

`benchmarks/upgrade.py` upgrades 8+12 workers, 3 schedulers and 2 gateways on one machine from release 0.4.0, under `rated`.
The time without service is the longest gap between the arrivals of two completed requests. No answer was wrong.

| [Procedure](../docs/operations.md#upgrade-to-another-protocol-version) | Load | Runs | Without service | Whole upgrade | Good meanwhile |
| --- | --- | --- | --- | --- | --- |
| Two halves | 0.4 | 5 | 0.3 to 0.4 s, like the gaps between arrivals | 37 to 44 s | 98.7 to 99.9% |
| Two halves | 0.9 | 1 | 0.3 s | 51 s | 73% |
| All nodes at once | 0.4 | 5 | 6.4 to 6.6 s | 8 s | 15 to 28% |

These caches were nearly empty. A worker with a full one takes up to `worker.drain_timeout` to stop.

### Rollouts

`rated` at load 0.9, one run each. Extra tokens are those computed beyond a perfect LRU cache's. No admitted request failed.

| Command | Good | Worst minute | Extra tokens |
| --- | --- | --- | --- |
| `simulate --prefill 40 --warm-up 20m --duration 32m --rollout 20m:30m --seed 11` | 99.96% | 99.4% | 10.5% |
| `simulate --workers 30 --warm-up 15m --duration 32m --rollout 15m:30m --seed 14` | 99.6% | 91.5% | 11.7% |
| `bench --prefill 12 --short-run --warm-up 90s --duration 200s --rollout 100s:180s --rollback 190s`, seeds 101 and 102, on 14 idle cores | 99.5%, 99.7% | 99.05%, 99.4%; 96% in the worst 6 s | 9.9%, 9.3% |
| `simulate --prefill 40 --short-run --warm-up 90s --duration 150s --seed 21 --models m@a:95,m@b:5 --fixed-share m@b=5%`, which gets 5.2% | 100% | 100% | 0.4%, and 0.5% without the canary |

### Real engines

The [scripts](../docs/vllm.md#what-was-run) in `benchmarks/engines` run vLLM on CPUs, with SmolLM2-135M-Instruct in float32.

| Script | Result |
| --- | --- |
| `conversations.py`, with and without `--faults` | All 210 answers equal those of one plain vLLM. |
| `tool_calls.py`, on granite-4.0-350m | All 16 cases equal plain vLLM's. |
| `prefill.py` | Cold TTFT at 4,000 and 8,000 tokens is 0.97 and 0.98 times that of plain vLLM on the prefill engine's cores. Eight concurrent prompts of 1,000 tokens reach 90% of its throughput. |

`follow_up.py` sends a follow-up to another engine through the pool. These are median TTFTs of three alternating rounds:

| | 4,000 tokens | 8,000 tokens |
| --- | --- | --- |
| Cold | 2,930 ms | 8,301 ms |
| kvfleet's connector | 123 ms | 185 ms |
| The whole kvfleet path | 154 ms | 209 ms |
| `MooncakeStoreConnector` | 223 ms | 386 ms |

`capacity.py` finds the highest rate at which four engines on separate 8-core machines serve 99% of long-document
requests with a TTFT under 6 s. These are requests/s on three sets of machines, whose links carried only 54 to 209 MB/s.
Only kvfleet's transfers were encrypted.

| System | Documents exceed the engines' memory | Documents fit |
| --- | --- | --- |
| kvfleet with 2+2 engines | 2.83, 2.83, 2.83 | 2.38, 2.38, 3.36 |
| `sglang-router` | 0.30, 0.50, 0.25 | 2.00, 2.38, 2.83 |
| That router with `MooncakeStoreConnector` | 1.68, 2.00, 2.38 | 1.68, 2.38, 2.38 |
| That router with kvfleet's connector | 1.68, 1.41, 1.68 | Not run |

In those runs, the scheduler's predicted TTFT had a median error of 21 to 22%.

### Scheduler

`cargo run --release -p kvfleet-scheduler --example load -- --workers 10000 --rate RATE --no-faults` runs one
scheduler against synthetic workers and gateways on 32 cores. The ranges are of three runs.

Offered 30,000 requests/s, it admits 29,400 to 29,950, with a p99 round trip of 4.1 to 15.8 ms.
Offered 90,000 requests/s, it admits 37,600 to 43,500 in time and refuses the rest.
Those figures are from an earlier release. This one, with `--blocks 30000000 --event-rate 30000`, has a p99 of 4.9 to 7.2 ms at 20,000 requests/s. Offered 30,000, it admits
25,200 to 28,900 with a p99 of 21 to 42 ms, and with `--domain-size 20` it admits 19,800 to 25,300. Release 0.4.0 admits 29,600 to 29,900 without domains.

With `--workers 1000 --blocks 3300000000 --event-rate 30000`, which stands for 61 TB of SSD a worker, it takes 25.5 GB, and its p99 round trip at 3,000 requests/s is 1.5 to 2.2 ms.
After a start it admits requests within 1.2 s, has the most recent ninth of the blocks within 10 s, and all within 88 to 94 s. Meanwhile that p99 is 4.5 to 6.7 ms.

### Their builds

The code of release 0.3.0 is that of 5ec34fb. It differs from 1ab23a5 in three fixes: the order of a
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
