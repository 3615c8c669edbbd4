# The load generator

**Problem.** 3,000 to 4,500 requests/s of 350 KB bodies, 340,000 chunks/s on 34,000 streams, and every
answer verified, in about 6 cores beside the fleet.

**Bodies.** A segment is four tokens that spell its id, then a range of one corpus that is encoded
once. Prefix hashes are chained, so all its blocks are unique, and the body is a few slices of shared
memory. Verification hashes the real tokens again on low-priority threads: SHA-256 is 0.2 ms for each
request, the generator's largest cost in user space.

**Processes.** One process has 20,000 descriptors, so the load runs in single-threaded children, each
taking every N-th arrival of the same seeded workload.

**HTTP/1.1 against HTTP/2.** 100+150 workers at 750 requests/s, one profile each, in cores:

| | Generator | Gateways | Gateway writes/s, each |
| --- | --- | --- | --- |
| HTTP/1.1 | 1.66 | 2.64 | 29,800 |
| HTTP/2 | 1.24 | 2.37 | 26,500 |

HTTP/2 was expected to merge a token batch into one write, and did not. The first guess, that h2
flushes after each frame of 256 bytes or more on vectored I/O, was true but not enough: at 1,050
requests/s there were still 28,400 writes/s. The driver wakes stream tasks through Tokio's global
queue, and the runtime preferred its local queue, so the connection task ran after every stream. With
the global queue first there are 1,450 writes/s, and the gateways' `sendto` fell from 0.75 to 0.25
cores. HTTP/1.1 stays the default because stock clients use it; `--http2` is for large fleets.

At 3,000 requests/s the generator takes 4.2 cores with a p99 lag of 4.4 ms. At 4,500 on a saturated
machine it takes 4.8, with a p99 lag of 21 ms.

**Refusal latency.** On an overloaded machine the generator's own lag reached 20 ms at p99, and that
was counted against the 50 ms limit. The response is now dated by the kernel's receive timestamp, and
the last byte just before its write, because the receiver's wake-up can preempt the writer.
`TCP_NOTSENT_LOWAT` keeps that write from finishing megabytes early. Over HTTP/2 both times are
looser, and both err towards a longer latency: the last byte is dated when it leaves the body, and the
response by the socket's latest read.

**Paused gateways.** A timeout on each stream cannot work, because a healthy gateway holds the
response until the first token. The client probes `/health` and declares silence after five intervals
with no byte on any connection. Counting intervals keeps a pause of the client from looking like one
of the gateway.

**Resume bursts.** After a gateway kill, about 140 simultaneous resumes were refused by the survivor.
They now start 3 ms apart.

## Less CPU at 3,000 requests/s

The generators took 3.5 cores: 2.6 in their main threads and 0.93 in verification.

| Change | Result |
| --- | --- |
| The verifier resumes from its own state at the end of a segment, and a session stays in one process | Verification 0.93 to 0.50 cores at full size |
| No copy of the prompt's tokens; a prefetch of the answer's end before a chunk is parsed | Not measured alone. Their symbols had about 0.1 cores each |
| Huge pages for the heap (dropped) | 0.65 cores before and after, at 750 requests/s |
| Prefetching a request's 2.3 KB future at each poll (dropped) | 0.64 against 0.65. The wait moved into the prefetch |

The total is now 3.06 cores. Each chunk still misses the cache in `h2`'s stream map, its stream and the
task's header, one after another, and `h2` offers no way to look ahead. Two lanes of SHA-256 would save
about 0.1 cores, and were not built.

The last byte of an HTTP/2 request was dated when its body was queued, so the time that an upload waited in
the generator counted towards a refusal's 50 ms. It is now dated when `h2` copies it into the write buffer,
which is still before the write.
