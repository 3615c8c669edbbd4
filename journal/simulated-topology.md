# Simulating zones and domains

## Problem

The simulator had a non-blocking network, so it could not show what placement costs on a real one. With the links below, the
topology-blind `kvfleet` policy was 77% good at load 1.0 on 48+72 workers, in a run of 20 s.

## Who owns a shared link

A node's link belongs to its shard. A shared link has senders in every shard, and the history must not depend on the threads.

| Option | Verdict |
| --- | --- |
| Shards of whole domains | Not built. The gateways share the clients, so they need one shard, and a zone spans several. |
| Each link in a shard of its own | Not built. A packet between zones has five legs, which cuts the shards' lookahead to a fifth of the latency. |
| All links in the last scheduler's shard | Chosen. There are two legs, and only that shard's lookahead is halved. A standby scheduler has time to spare. |

Control messages are encoded to get their size, so no table of sizes can go out of date. Shared links have the same 5 ms token bucket
as the nodes' links, whose bursts would otherwise show as queues that no real link has. On a flat network, the history digests of a
default run and of fault seed 84 equaled those of 0.4.0.

Every zone has the same number of domains. So 1,000 workers form 51 domains of 19 or 20, and not 50 in unequal zones.

## Mistakes

- Bytes were first counted when they entered a queue. A slowed zone link then seemed to carry 1.7 times its rate. They now count on
  delivery, and a link's busy time excludes its backlog.
- The first runs ended with leaked transfers, which looked like a fault of the model. They were health probes. One has up to 256 KiB
  of real bytes, or 2.3 GB at full size, so probes alone kept the zone links congested. See [shared links](shared-links.md).
- Fault seeds first gave narrow links to every policy. All 8 seeds that failed, of about 600, had a baseline policy. The two that were
  examined had a zone link 71% and 93% busy over the whole run. A baseline cannot recover from that, so its seeds have wide links.

## Real processes

`shaped_links.py --zones` gives each zone a bridge with two trunks. One is shaped in both directions and leads to the other zones. The
other leads to the schedulers and gateways, whose messages do not shrink with the blocks. Isolated bridge ports keep the two apart, so
no packet filter is needed.

Short runs with three zones and 1% links, 8 bytes a token, and 25 s scored after 40 s. Other jobs shared the machine, and the p99 lag of
the load generator shows how much. Runs marked * used `kvfleet up`, with the zones' outbound traffic shaped on loopback.

| Fleet, load | Cores | Generator lag | Real: good; p99 TTFT of completed | Simulated |
| --- | --- | --- | --- | --- |
| 12+18, 0.8 | 3 | 11 ms | 100%; 628 ms | 100%; 603 ms |
| 24+36, 0.9 | 3 | 3,320 ms | 0% | 100%; 651 ms |
| 24+36, 0.9 * | 7 | 54 ms | 91.1%; 2,570 ms | The same |
| 24+36, 0.9 * | 7 | 3 ms | 100%; 672 ms | The same |
| 24+36, 0.9, three runs * | 16 | 2 ms | 100%; 639 to 650 ms | The same |
| The same with links of 100% * | 7 | 5 ms | 100%; 657 ms | Not run |
| 24+36, 1.1 | 7 | 16 ms | 100%; 1,373 ms | 99.97% |
| 24+36, 1.15 | 7 | 151 ms | 62.7%, mostly for chunk gaps; 2.4% refused | 98.8%; 1.2% refused |
| 24+36, 1.2 | 7 | 64 ms | 96.6%; 2.9% refused | 97.1%; 2.9% refused |

Both capacities lie between 1.10 and 1.15, but the real runs above 1.1 lacked CPU time and need an idle machine.
The run with 91.1% is not explained: its hit ratio fell from 68.7% to
63.6%, so a short lack of CPU time may have started recomputations across zones that then sustained the overload.

A later set used seed 4394, `--rates 89.3`, and 10 cores for each run. The generators' p99 lag was 27 to 51 ms. The capacities are 1.11 and 1.10.

| 24+36, good at load | 1.1 | 1.15 | 1.2 |
| --- | --- | --- | --- |
| Real | 99.23% | 98.30% | 97.63% |
| Simulated | 99.05% | 98.17% | 97.52% |

## Separate machines

The question: do schedulers learn a zone link's rate through a real bottleneck that blocks, prompts and control messages share, and does each side serve while one zone is cut off?
One machine cannot show it, because there control traffic bypasses the shaped link. Three machines are the fewest that can.

One run of `benchmarks/separate_zones.py` on 6c24fee8 (dev profile), seed 4701: three 4-core machines with 6+4, 3+7 and 3+7 workers, so that handoffs must leave zone 0. Each had a
scheduler, a gateway and a generator, and was capped at 200 Mbit/s each way, through a user-space tunnel with a round trip of 2 ms. At 128 bytes a token that is 1.4% of its workers' links, and the prior is 1,429 Mbit/s.
The load of 0.9 was 87% of the ceiling, which small caches without SSDs set. Zone 2 was cut off from about 95 to 125 s.

| Seconds | Good in zones 0 and 1 | In zone 2 | Refused, all zones | Zone 0's outbound rate at its scheduler, Mbit/s |
| --- | --- | --- | --- | --- |
| 30 to 60 | 95.3% | 96.1% | 4.3% | 174 to 203 |
| 60 to 94 | 90.3% | 80.6% | 4.2% | 191 to 216 |
| 100 to 125, cut | 87.0% | 42.1% | 26.9% | 186 to 211 |
| 135 to 170 | 84.9% | 89.7% | 13.0% | 124 to 193 |

- **Rates are learned.** The first crossings came after 10 s, and by 20 s all three schedulers had 195 to 204 Mbit/s for the busy link.
- **They are biased low elsewhere.** Inbound directions that share that bottleneck, and rarely used directions, got 51 to 211 Mbit/s. After the heal the busy link's estimate fell too, and
  more was refused than before the cut. Traffic that the estimator does not count, or a lack of CPU time, may be the cause; it was not traced.
- **Each side served.** All 12,210 answers were right, and each request had one outcome. Zone 2 refused more than its 3+7 workers explain, and one of its first tokens took 32 s. Neither was traced.
- **One of 1,373 refusals took 80 ms,** on the machine whose generator lagged by up to 98 ms.
- 96.8% of the admitted requests were good over the scored 140 s. Of the others, 270 had a chunk gap and 49 a late first token.

## Cost on a flat network

`bench --prefill 8 --decode 12 --load 1.0 --duration 45s --seed 90417` ran alternately on release builds of 3af3484 and 81837c6, on 32 idle cores.
All six runs were 100% good. The difference includes every change between the two commits, and was not traced.

| Commit | p99 TTFT | CPU time |
| --- | --- | --- |
| 3af3484 | 1,272, 1,243, 1,245 ms | 52.9, 60.5, 50.6 s |
| 81837c6 | 1,263, 1,356, 1,330 ms | 61.9, 53.2, 56.8 s |

In the simulator, 40+60 workers on f0745404 and on release 0.4.0, with 60 s scored after 240 s:

| Load, seed | Good, new; old | p99 TTFT of completed, ms |
| --- | --- | --- |
| 1.0, 4611 | 100%; 100% | 608; 607 |
| 1.125, 4610 | 99.73%; 99.73% | 1,392; 1,400 |
| 1.15, 4610 | 99.09%; 98.98% | 1,700; 1,723 |

## Longer runs

The manual's runs are of f0745404, before decode workers shared prefixes. With that, three of them on seeds 4612 to 4614 gave 100% for `rated`, 99.20% for domains of one role and 100% for `hot-prefix`.
These earlier ones, with the same columns, had longer warm-ups and preceded the fix of starved imports.

| Run | Seed | Warm-up | Load (ceiling) | Good | p99 TTFT of completed | Bytes that leave a domain | A zone |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `rated` | 4301 | 900 s | 1.1 (1.15) | 100.00% | 1.18 s | 0.020 | 0.000 |
| `rated` | 4308 | 600 s | 1.125 (1.15) | 99.43% | 1.82 s | 0.087 | 0.006 |
| `hot-prefix` | 4302 | 600 s | 1.0 (1.09) | 100.00% | 0.54 s | 0.010 | 0.001 |
| `hot-prefix` | 4310 | 600 s | 1.05 (1.10) | 100.00% | 0.55 s | 0.009 | 0.001 |
| `shared-documents` | 4303 | 600 s | 1.0 (1.17) | 100.00% | 0.41 s | 0.004 | 0.000 |
| `shared-documents` | 4313 | 600 s | 1.1 (1.06) | 96.98% | 0.73 s | 0.115 | 0.004 |
| `bursty` | 4309 | 600 s | 1.0 (1.16) | 99.99% | 1.77 s | 0.008 | 0.000 |
| `--single-role-domains --oversubscription 4` | 4304 | 600 s | 1.0 (1.14) | 100.00% | 0.81 s | 1.060 | 0.000 |
| One domain in each zone | 4305 | 600 s | 1.0 (1.16) | 100.00% | 0.73 s | 0.000 | 0.000 |
| `--gateway-zones 1`, and one uplink at 25% for 30 s | 4306 | 600 s | 1.0 (1.14) | 100.00% | 0.72 s | 0.008 | 0.000 |
| 400+600, `rated` | 4314 | 70 s | 1.1 (1.16) | 100.00% | 0.67 s | 0.042 | 0.000 |
| 400+600, `hot-prefix` | 4312 | 45 s | 1.0 (1.08) | 100.00% | 0.47 s | 0.033 | 0.005 |

## 5,000 workers

`simulate --prefill 2000 --zones 3 --domain-size 20 --report-delay 300ms --jitter 10% --short-run --warm-up 0s --duration 25s --seed 7102`
was 100% good at 14,983 requests/s, with a p99 TTFT of 557 ms and 0.005 bytes between domains for each prompt byte. It had no warm-up:
DRAM filled, and the SSDs did not. Three threads ran it at 0.05 times real time.

## Fault seeds

Seeds 0..1000 pass. Of 7200000..7200700, 7200150 fails: 2+3 workers in two zones, two of them elastic, complete 51 of 72 requests after
healing, against 71 without faults. The rest are refused. The cause is not traced.
