# A gateway that cannot keep up leaves its load balancer

The problem: on 57 machines, two gateways on slow hosts had most of the refusals, and `/health` stayed
200 on both. It was also wrong the other way: one stopped worker of five made it 503 on every gateway
for 30 s.

| Option | Verdict |
| --- | --- |
| Each gateway decides alone, from its own lag | Not built. Under fleet-wide overload all would leave together |
| That, with a random duty cycle | Not built. Two gateways would still overlap, and a lone one would take itself down |
| Event loop lag as the signal | Not built. With admission credit a stalled gateway serves its requests (below), so leaving would gain nothing |
| Refusals for its own causes as the signal, and a permit from the schedulers | Chosen |

A scheduler keeps no state for permits beyond the gateways' last reports. It grants them while the
overloaded and unready gateways are at most a third, rounded up, and revokes all of them beyond that.
So if the load that one gateway sheds overloads the others, it returns at once. A gateway needs the
permit of every scheduler that it hears, and without one it stays.

Real processes, 8+12 workers, three gateways, load 0.7, a client that follows `/health`. One run each;
"before" is 17eee01.

| Fault on one gateway | Good before | Good after | Withdrawals |
| --- | --- | --- | --- |
| `max_connections = 30`, for 40 s | 78.9% | 96.9% | 3 |
| Paused for 70 ms twice a second, for 30 s | 97.2%, 14 late refusals | 100% | 0 |
| Paused for 150 ms of every 200 ms, for 30 s | 79.0%, 222 late refusals | 99.75% | 0 |

The first row is the gain of withdrawal. What remains there is the cost of returning: a gateway without
traffic cannot see that it has recovered, so it tries again after 10 s and refuses for 1.5 s. A growing
hold time would cut that, but would miss the aim of being back within 15 s of healing.

The other rows are the gain of credit together with one change in the HTTP layer, which had refused
every request older than 28 ms before credit could see it. While there is credit, a request's wait now
counts from the end of its thread's last stall. A real queue still grows after that point, and is shed.

## Retransmissions looked like backlog

With a 40 ms round trip and 1% loss each way, an idle gateway refused 13 and 19 of 400 requests of
20 KB. A segment behind a lost one keeps its arrival timestamp, although nothing can read it until the
retransmission. `tcpi_last_data_recv` has the right time, but on a busy HTTP/2 connection it is always
near zero and would hide a real backlog. So it applies only to bytes that arrived before
`tcpi_rcv_ooopack` was last seen to rise. Both runs then had no refusal.

## Detailed rules at 6cdf2c10

| `/health` is 503 with | When |
| --- | --- |
| `draining` | After SIGTERM |
| `unavailable` | The gateway reaches no ready scheduler, or at most half of that scheduler's workers |
| `gateway_overload` | In three of the last eight 0.5 s intervals, it refused 1% or more of its requests with `gateway_overload` or `unavailable`. It passes again 10 s after that ends. |

In the last case the gateway is **withdrawn**. So that the others can take its traffic, the schedulers permit this only while at
most a third of the gateways, rounded up, are overloaded or unavailable, and never for all. A withdrawn gateway still
serves the requests that reach it, and closes each HTTP/1.1 connection after its response.
