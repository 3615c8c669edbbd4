# One tenant within its limits takes a gateway past 1 GiB (open)

**Found by** an independent tester (a model) of scale. Script: the tester's `scale-one-tenant-exceeds-gateway-memory.py`.

**Symptom.** One tenant sends 16 kinds of request on about 8,500 HTTP/1.1 connections. In ten minutes the gateway reached 1,570 MiB, and another tenant was 80% good.

**Cause.** No single kind is unbounded, but nothing bounds their sum. An idle gateway has 83 MiB. Each row is one run on a saturated machine.

| Kinds | Seconds | Peak, MiB | What takes it |
| --- | --- | --- | --- |
| 3,900 open answers | 40 | 432 | For each: 40 KB, 23 KB more with 30 KB of headers, and 23 KB more with 16 KB of stop strings. Only the stop strings are charged. |
| 2,500 idle connections | 40 | 137 | The read buffer, which hyper keeps for a connection's life |
| Flex requests | 140 | 323 | Their limit allows 384 MiB |
| 1,000 background responses | 120 | 528 | 208 MiB until their saves. Those have 64 MiB of buffers, so the rest is probably freed memory: with purging, the peak was 382 MiB. |
| Stored responses | 140 | 301 | Their inputs |
| Choices, stop ids and slow uploads | 140 | 278 | Not traced |
| Bodies of megabytes | 40 | 343 | Bodies, and the tokenizer |

**Tried.** All kinds for 120 s, with lower limits. Every run was still rising.

| Settings | Peak, MiB |
| --- | --- |
| Defaults | 1,127 |
| `body_memory_limit` of 128 MiB | 1,051 |
| `max_connections` of 8,192 | 1,187 |
| Both, and `tokenizer_cache_size` of 64 MiB | 888 |

So no single lower default fixes it. Purging freed memory [makes refusals late](../late-refusals.md), and its run with all kinds got too little CPU time to count.
Charging each connection's 40 to 64 KB to the body memory was not built, because one of several tenants could then have only 2,000 to 3,000 ordinary streams. A fix needs one
budget for connections, bodies and flex requests together, and purging once the resident size nears it.

**Second attempt.** mimalloc's heap profiler (`MIMALLOC_PROFILE`) showed 950 MiB in use at about 1,400 MiB resident, after 100 s.

| Part | MiB | Change |
| --- | --- | --- |
| Freed, but resident | About 400 | `src/purge.rs` returns it above 640 MiB, or above 192 MiB when the gateway is nearly idle. The rated load stays near 260 MiB, so it never purges. |
| hyper's read buffers | 307 | [Released](scale-open-requests-keep-uncharged-buffers.md) |
| The tokenizer's cache | 155 | None |
| hyper's write buffers, and the handlers' futures | 63 and 54 | A future is freed when its response begins |
| Tokens of open answers, twice for unstreamed ones | 76 | None |
| Flex bodies | 76, and rising to their limit | None |

About 100 MiB of the first row were the heaps of [the store's threads](scale-background-responses-grow-gateway-memory.md).

| The tester's load | Before | After |
| --- | --- | --- |
| Peak in 100 s on a quiet host, MiB | 1,463, 1,336, 1,202 | 951, 895 |
| The small tenant's good share in those runs | 94.0, 96.0, 99.0% | 99.8, 96.8% |
| The gateway's CPU seconds in those runs | 143, 141, 144 | 125, 124 |
| Peak on a saturated host, MiB | 1,760 in 240 s | 1,046 in 600 s |
| The small tenant's good share there | 86% | 79%, at a higher host load |
| Resident a minute after the load, MiB | 1,732 | 382 |

The script, at its default of 120 s, passes with 869 MiB and 96.6% good. A third quiet run after the change was lost to a stall of its host.
In the run of 600 s the load generator had normal priority and
all cores, since builds starved it otherwise. The small tenant's refusals there were mostly `prefill_overload` and
`gateway_overload`, and were not traced. So 1 GiB and 99% are both missed, and the chart still requests 2 GiB.

**Stop strings.** Each of the 32 strings is an allocation of its own, and was read at every byte of an answer. Their first
and last four bytes are now compared first, from one array. With the script's `streams` and `unstreamed`, matching fell from 25% to 7% of a core
on the driver's thread (one `perf` run each). Tests assert no speed, so `packed_bytes_compare_like_the_first_four_bytes` checks only the result.

**Cost.** On 40+60 workers at 300 requests/s the gateway took 1.17 and 1.18 cores, against 1.13 to 1.21 in six runs before (dev profile).
The first burst after a purge faults its memory in again, as in a new gateway.

**Not built.** Refusing a tenant by the resident size would give a real bound. But a gateway has no setting for its total memory, and any
fixed figure would refuse large deployments that work today.

**Tests.** `an_idle_gateway_returns_the_memory_of_abandoned_uploads` fails without the purging. `the_shares_of_one_tenant_fit_into_a_gibibyte` is an expected failure. It adds up the limits, and does not measure a process.
