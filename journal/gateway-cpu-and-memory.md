# Gateway threads, wake-ups and memory for each stream

The problem: one of eight gateways at full load takes 560 requests/s of 350 KB and writes 43,000
chunks/s on 4,250 streams, and should need about one core. The first version took 1.25 cores alone,
and 1.5 beside a large fleet, where every wake-up starts with cold caches. Nearly half was kernel
time: one loopback write for each chunk, including the receiver's side and its wake-up.

| Option | Result |
| --- | --- |
| One thread for everything but preparation | 69 us for a small request against 112 us with two work-stealing threads, but it collapsed under the load above. Rejected |
| Read buffer of 16, 32, 64, 128 KB | 0.90, 0.78, 0.86, 0.78 CPU-ms per request: noise. hyper keeps the buffer for the connection's life, so 32 KB was kept. A stream costs about 60 KB in all |
| HTTP/2, so that the chunks of a token batch share a write | No gain at first: 26,000 writes/s for 30,000 chunks/s |
| Reporting no vectored writes, since `h2` otherwise flushes each frame of 256 bytes or more | Necessary, but still 28,400 writes/s: the connection task ran after every stream task |
| Taking tasks woken by the control thread first (`global_queue_interval(1)`) | 1,450 writes/s; time in `sendto` from 0.75 to 0.25 cores at 1,050 requests/s |

Three more changes were made together and were not measured alone: one runtime for each HTTP thread
instead of work stealing, a token bucket of 500 wake-ups/s for the control thread, and parsing token
ids on the thread that read them. They target wake-ups and cache misses beside a large fleet. On
dedicated cores with HTTP/1.1 they gained nothing measurable: 1.41 cores for the load above, on a
busier host.

A stalled reader holds at most hyper's write buffer, 32 KB unsent in the kernel
(`TCP_NOTSENT_LOWAT`) and 4 bytes for each token, and `TCP_USER_TIMEOUT` disconnects it.

## The gateway of a busy fleet

The problem: 2.2 ms for each request in the 1,000-worker run. One gateway with two HTTP threads on
40+60 (300 requests/s, HTTP/2, 100 ms chunks) shows the same cost. Cores are from single runs of 3 s.

| Change | HTTP and CPU pool threads | Control thread |
| --- | --- | --- |
| Start | 0.43 | 0.20 |
| [Parsing frame by frame](request-parsing.md) | 0.34 | 0.20 |
| A token's text inside its table entry: one cache miss instead of two | 0.31 to 0.32 | 0.20 to 0.21 |
| Huge pages for the heap (dropped) | 0.32 | 0.19 |
| The envelope inline, one allocation for each chunk (1% in `perf`); shared plans in batches of 20 ms | 0.31 to 0.32 | 0.19 |

The last run also had other changes to the control messages. Batching the plans spares 2 of a request's
12 writes, and the two standbys went from 0.21 to 0.17 cores.

What remains, as shares of the gateway's time: the kernel on the control thread 23% (about ten writes
and as many reads for each request, each waking a process), SHA-256 14%, the kernel on the HTTP threads
13%, `h2` 9%, Tokio 9%, the id parser 7%. A chunk costs about 6 us, nearly all of it cache misses on
state that was last used 100 ms earlier.

## One task for the chunks of an HTTP/2 connection

The problem: at 3,000 requests/s, four gateways took 5.1 cores, and about 2 of them went to 340,000
chunks/s. The profile showed single loads of 400 to 500 ns: the task's header (0.14 cores in
`next_task`, 0.10 in the driver's wake-up), the stream in `h2` (0.17), the shared token buffer (0.16 on
both sides) and the token texts (0.15). Under hyper they are serial, since each chunk is a turn of its
own task.

HTTP/2 is now served through `h2` itself. The driver appends tokens to two flat buffers for each
connection. One task takes them every 5 ms at most, prefetches 16 streams at a time and writes their
chunks. A stream's own task still sends the first and last chunk, and checks flow control after each 4 KiB.
That also replaced the executor that timed out stalled streams.

One gateway, 100+150 workers, 750 requests/s on 8 cores, one run each. The host's speed varies, so the
last column divides by the workers' cores in the same run.

| Change | Gateway cores | Ratio to the workers |
| --- | --- | --- |
| Start | 1.00 | 0.199 |
| Start, every heap in huge pages (dropped) | 0.87 | 0.190 |
| Batches through `h2` | 0.86 | 0.157 |
| That, huge pages for gateway and generators alone (dropped), and chunks written in a reused buffer | 0.89 | 0.159 |
| That, frames of 256 KiB instead of 64 (dropped) | 0.92 | 0.163 |

Three smaller changes were made together. Each figure is the cost of its symbols in a profile before the
change, scaled to the whole fleet: chunks inline in `h2`'s frame slab (0.10 cores of allocation), no copy
before SHA-256 (0.04), and the request id kept out of the HPACK table (0.03). With them the full-size run
has 4.36 cores of gateways, against 5.12 and 5.35 before.

| What failed | Result |
| --- | --- |
| Removing `global_queue_interval(1)`, which batching seemed to make unnecessary | With HTTP/1.1 on 2 saturated cores, first tokens took 115 ms instead of 17, and one run refused after 227 ms. Tasks that the driver wakes were taken once in 31 polls. Restored |
| Finding each id window's start independently, to break the parser's dependency chain | 87 us for 60,000 ids against 68. The loop is bound by throughput, not latency |

What remains, in cores at full size: the control threads 1.55 (0.88 in the kernel, for about ten writes a
request and 24,000 token messages a second), SHA-256 0.63, the HTTP threads' kernel time 0.66, the id parser
0.31. The aim of 5 cores for gateways and generators together was missed: they take 7.4.

## Removed again

The 0.57 ms of gateway CPU for each request stopped being a target, since no user notices it. Commit
17eee01 is the last release with these paths.

| Removed | Its gain above | Why |
| --- | --- | --- |
| The token bucket of 500 wake-ups/s, which made the control thread sleep | None measurable on dedicated cores | It added up to 2 ms to each of an admission's round trips |
| Prefetching 16 streams and their token texts | Not measured alone | It made the batch writer three nested loops |
| Chunks inline in `h2`'s frame slab, and the inline envelope | 0.10 of 5.1 cores, and 1% | A `Buf` implementation and a dependency |

Batches through `h2` stay.
