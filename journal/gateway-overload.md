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

The load generator had the same blind spot as the gateway, and now also subtracts the time that a
response waited in its own socket.

Not built: a probe task that measures event loop lag, which misses the accept backlog and pauses;
lower priority for the CPU threads, which would starve them beside 1,000 workers; closing refused
connections unread, which resets clients before they read the refusal.

What remains: a refusal still costs the receipt of its body, about 0.2 ms for 350 KB. Two cores fall
behind at about 7,000 such requests/s. Under steady saturation, p99 stays under 35 ms but the
maximum is 45-125 ms. Bursts of 150 requests on 2 cores or 300 on 8 still get refusals after up to
90 ms. The cause of these tails was not isolated; the host was busy with other work.
