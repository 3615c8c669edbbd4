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
