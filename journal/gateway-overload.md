# Refusing within 50 ms when the gateway itself is saturated

The problem: the first gateway bounded only its CPU queue. With 2,000 connections sending 350 KB
prompts to 8 cores, it completed 1 request/s and refused the rest after 470 ms (median), while its
own clock said 40 ms. A burst of 150 resumed requests also got late refusals in a fault run.

Figures are single runs of the `http_load` example on a shared VM, whose speed varied by 40%.

| Cause | Change | Effect |
| --- | --- | --- |
| Bytes waited in socket buffers before the clock started. Uploads delayed the state machine and its control messages, so admissions timed out. Refused requests were parsed first | Date arrival by `TCP_INFO`; run the state machine on its own thread; refuse at the headers and discard the body. Measured together | The same load: 5,800 completed/s. Burst of 150: first token after 25 ms, from 64 |
| hyper yields after each 32 KB, so all uploads advanced together. Each turn was short, the measured wait was near zero, and every request was late | Poll a connection again while it reads, up to 32 times | 2 cores, 1,000 connections: refusal p99 from 534 to 25 ms, completed from 1,470 to 2,720/s |
| Shedding on the mean wait of 64 requests took a burst for a standing queue | Mean of 512, and a hard limit of 28 ms | Burst of 150 on 2 cores: 44 admitted before, 66 after; within the noise |

Not built: a probe task that measures event loop lag, which misses the accept backlog and pauses;
lower priority for the CPU threads, which would starve them beside 1,000 workers; closing refused
connections unread, which resets clients before they read the refusal.

What remains: a refusal still costs the receipt of its body, about 0.2 ms for 350 KB. Two cores fall
behind at about 7,000 such requests/s.

## Late refusals in bursts

Bursts still got refusals after up to 90 ms, while `refusal_seconds` counted nearly all under 50 ms.
There were two causes. Figures are the latest refusal at the client, with 350 KB bodies and the
gateway on 2 cores unless noted.

1. The load generator counted the time that a response waited in its own socket, although its comment
   and this entry said otherwise. 400 requests on used connections: 73-92 ms before, 29-39 ms after
   subtracting that time (from `TCP_INFO`, so with an error of up to 4 ms).
2. A new connection has a receive buffer of 128 KiB. The rest of the body stayed in the client's
   socket (`TCPToZeroWindowAdv` 660), so the gateway dated its arrival late and shed too little.
   The listener now starts connections with room for 2 MiB, by raising and lowering `SO_RCVLOWAT`.

The second change alone, on the first burst of new connections, three alternating runs:

| Burst | Before | After |
| --- | --- | --- |
| 150 requests | 49-58 ms, 105-133 admitted | 32-37 ms, 81-118 admitted |
| 400 requests | 73-97 ms | 37-40 ms |
| 300 requests; gateway, cluster and generator share 8 cores | 48-71 ms | 46-51 ms |

Fewer are admitted, since requests that were already late now count as late. Repeated bursts of 150
are refused within 16 ms instead of 40, but only 14% are admitted instead of 22-33% (not alternating
runs). A likely cause, not tested, is that the mean wait does not decay between bursts.

| Tried and dropped | Result |
| --- | --- |
| Suspecting delayed ACKs (`quickack 1` on the route) | 65-87 ms, no gain |
| Refusing after 20 ms instead of 28, and checking again after the body | Used connections, 400 requests: 31-32 ms against 36-39; 150 requests: 32-33 against 24-30. No clear gain |
| That, and answering before discarding the body when the wait exceeds 15 ms | Worse: 83-84 ms for 400 requests, and 186-366 ms against 20-31 under steady saturation |

Not measured: bursts over HTTP/2 or TLS, and bodies above 2 MiB, which still hide part of their wait.

## Tokenizing on the HTTP threads

A follow-up with up to 40 KiB of uncached text is tokenized on the thread that read it, which spares two
wake-ups. Unconditionally, that broke the 50 ms. Gateway on 2 cores, 300 to 500 connections of 240 KB
prose or random words, latest refusal in each run of 2 s; ordinary thread priorities unless noted.

| Version | Latest refusal | Completed/s, random words |
| --- | --- | --- |
| Before: all text on the CPU pool, and any request refused at its headers while that is congested | 37 to 48 ms | 58 to 117 |
| Short text always on the HTTP thread | 43 to 53 ms; 57 to 76 ms at raised priority, which starves the pool | 380 to 1,290 |
| Only while no job waits and the request has waited under 2 ms | 49 to 76 ms; 24 to 44 ms at raised priority | 400 to 820 |
| Pool waits counted from arrival, with limits of 12 and 20 ms instead of 10 and 15 | 41 to 78 ms | 300 to 560 |
| Limits of 10 and 15 ms, and text over 1 KiB is refused undecoded while the pool is congested (chosen) | 26 to 54 ms; 22 to 43 ms at raised priority | 230 to 570 |

The second row completes the most, but refusals in time come first. Token ids and short texts are now
served while the pool is congested.

Over HTTP/2 the same work hid a queue: one turn of the connection reads up to 2 MB of requests, and each
was dated from its own turn. Sixty prompts of 30 KB were all "admitted in time", the last after 69 ms.
With the time since the read added, the last response comes after 32 ms.

That exposed the untested guess above: the mean wait did not decay between bursts, so a third burst had
2 of 60 admitted. It now restarts after 100 ms without a queue. Repeated bursts of 150 id prompts have 71%
admitted instead of 17%; in exchange the latest refusal of a burst of 400 moves from 19 to 41 ms.

## Stalled HTTP/2 streams

A black-box check found that a stream with an exhausted flow-control window kept decoding past
`gateway.client_timeout`: its socket is healthy, and hyper stops polling the body, so a timer inside
the body cannot fire. The timer is now around the stream's task, which hyper spawns through an executor
of ours, and exists only while the stream is blocked. Dropping the task resets the stream.

## One cutoff

Three limits decided when a request was too late: 28 ms in the HTTP queue, 25 to 30 ms for a plan, and 40 ms overall. The queue had
two detectors, a mean wait under a lock and a stall clock for each thread. Now there is one cutoff of 30 ms, and each thread
sheds once its queue is as old as the cutoff allows. One HTTP thread, 350 KB bodies, three runs each:

| Version | Bursts of 150: admitted; latest refusal | 500 connections: completed/s; latest refusal |
| --- | --- | --- |
| 0.2.0 | 40 to 53; 38 to 43 ms | 632 to 1,092; 19 to 29 ms |
| Shed once the queue is 50 ms old | 69 to 76; **61 to 67 ms** | 538 to 745; 17 to **76 ms** |
| 25 ms, from when its first request was taken | 36 to 43; 38 to 48 ms | 612 to 889; 15 to 19 ms |

The new versions were built without link-time optimization.

## Fewer descriptors than connections

With 1,024 file descriptors and 1,100 streams, a further request got its 429 after 11 s, and `/health` was as late. The streams held every
descriptor long before `gateway.max_connections`, so new connections waited in the listener's backlog.

The descriptor limit now bounds both the connections that may carry requests and all open ones, and leaves a reserve for the cluster's own.
The same run gives a 429 and a healthy 200 in 2 ms each. The cost is that such a gateway holds only 513 connections with requests.

The first version lowered `gateway.max_connections` itself, which also limits HTTP/2 streams, although they need no descriptor. It also
reserved up to 8,192 descriptors for the cluster, which left 10,001 connections under a limit of 20,000. The reserve is now at most 2,048, so a fleet of
more workers than that needs a limit above all of its connections.
