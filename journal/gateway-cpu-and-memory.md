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

Three more changes landed together and were not measured alone: one runtime for each HTTP thread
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
state that was last used 100 ms earlier. Not built: serving HTTP/2 through `h2` directly, with one task
that writes a whole batch of chunks. It would save an estimated 12%, for a second server beside hyper.
