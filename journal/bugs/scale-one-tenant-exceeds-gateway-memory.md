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

**Test.** `the_shares_of_one_tenant_fit_into_a_gibibyte` is an expected failure. It adds up the limits, and does not measure a process.
