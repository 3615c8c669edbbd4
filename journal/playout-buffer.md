# Gaps between chunks: the playout buffer

## Problem

With credit and measured health, 80+120 workers on 17 machines refused nothing and failed nothing, with or
without degradations. Every request that was not good had one gap between chunks of over 250 ms:

| Stream interval 100 ms, one run | Good |
| --- | --- |
| No fault, load 1.0 | 99.66% |
| Arrivals in the 12 s before a machine's link was capped | 95.0% |
| 5% loss on one machine | 99.27% |

A host that stalls for 130 ms spoils every stream on it, and so does a packet that waits for its
retransmission timeout.

A crash has the same effect, and replanning cannot fix it. At load 0.8 a decode worker has 30 streams of 2.1 GB
each. The other eleven links need 120 ms to take them if the load is perfectly even, and a prompt at
the 99th percentile needs about 190 ms of one link by itself. The step before the crash, the plan and the first
step after it add 60 ms. That is 250 ms with nothing to recompute and nothing on SSD. The simulator gave a
median of 199 ms and a p99 of 509 ms with full-size caches, and 225 and 803 ms with a tenth of them.

## Options

| Option | Verdict |
| --- | --- |
| A standby copy of each stream on a second decode worker | Not built: it doubles the handoffs and the pinned memory |
| Hold back two or three tokens, and send one each 200 ms in a stall | Rejected: it would satisfy the gap limit, and a reader would still see the stream stop |
| Hold back enough tokens to go on at `requests.token_interval_target` (chosen) | Decode makes a token in 20 to 28 ms, and the target is 50 ms. The difference fills the reserve in the first half second. |

The cost is that the middle of an answer reaches the client up to 12 tokens, about 250 ms, later, and a stop
string is noticed that much later. The first and the last token are not delayed, so TTFT and total time stay.

Without a stream interval each decode step is sent as it comes, which the API promises, so there is no
reserve there, and a crash stalls streams as before.

One scan of the open requests each 25 ms finds the stalled streams. A timer for each would move ten times a
second.

## Results

Simulator, 8+12, load 0.8, a tenth of the caches, each decode worker killed once, 351 streams moved:

| Stream interval 100 ms | Good | p99 of each request's longest gap | Longest gap |
| --- | --- | --- | --- |
| No reserve | 96.41% | 450 ms | 978 ms |
| 600 ms of reserve | 99.94% | 171 ms | 379 ms |

p99 TTFT is 817 ms in both. The reserve does nothing for a stall of the gateway's own machine, or of the path
from it to the client.

## On by default

The stream interval defaulted to zero, so a default cluster had no reserve. A reserve without an interval would need a timer
for each token, and a large fleet would still need the flag for its CPU time. So the default interval became 100 ms.

Simulator, 8+12, load 0.8, a tenth of the caches, each decode worker hit once, seeds 11 to 13, default settings:

| | Good, 0.2.0 | After | p99 stall, 0.2.0 | After |
| --- | --- | --- | --- | --- |
| Kill | 97.2 to 98.4% | 99.98 to 100% | 473 to 625 ms | 232 to 379 ms |
| Pause | 93.5 to 94.5% | 99.2 to 99.7% | 694 to 824 ms | 585 to 674 ms |

This stall includes the time from the fault to the first token of requests that were still in prefill. Of the 1,086
requests on killed workers, at most one had a gap over 250 ms.

With that interval, the timeout that adapted to the gaps between tokens ([resume-latency.md](resume-latency.md)) is nearly
always at its upper bound, so it was removed. With `0s`, a paused decode worker is now noticed up to 140 ms later.

## A pause of the gateway inside a very short answer

With gateways that pause for 70 ms in every 500 ms, 921 of 922 requests were good, and the test of that fault requires
99.9%. The test was loosened for a while, which was wrong. The first guess at the cause, the pacing after a stall, was
wrong too. The answer had two tokens. The first went out at 14.492 s, the gateway paused from 14.500 to 14.570 s, and the
second was generated at 14.511 s. No pacing of later tokens can repair that.

| Option | Verdict |
| --- | --- |
| Subtract the pause in the check | Rejected: it is weaker than the original |
| Always hold the first token until the second | Rejected: it adds a decode step, about 20 ms, to every TTFT |
| Hold it only after the gateway has seen a pause of its own (chosen) | 922 of 922. A gateway that is not paused changes nothing |

A scan that runs over 25 ms late starts a window of 2 s. In it, a first token waits for the next chunk or for one token
interval, unless its request is already older than a quarter of the TTFT target. No token arrives earlier for this: it
trades up to 75 ms of unused TTFT budget for the mean token interval of answers of two to four tokens.

## The order of resumption

After a decode worker's crash, 42 of 1,523 interrupted requests had no token yet. They keep the blocks computed so far, but
their first tokens came a median of 0.16 s and at most 0.77 s later than without the fault, because 30 streams take the links and
SSDs first. All 13 gaps over 200 ms were in streams younger than 0.35 s, whose reserve was not full. Both kinds are
resumed last, since the oldest request goes first. Other orders did not help.

Simulator, 8+12, load 0.8, a tenth of the caches, 48 kills 5 s apart, three seeds:

| Order | p99 stall of all requests | Of running streams | Not good |
| --- | --- | --- | --- |
| Oldest first (kept) | 306, 359, 360 ms | 233, 189, 191 ms | 26 |
| Smallest reserve first | 383, 437, 379 ms | 175, 250, 203 ms | 24 |
| The same, then shortest prompt first | 485, 418, 521 ms | 211, 223, 225 ms | 26 |

## Decode crashes on real processes

`1ab23a5`, default settings, `chaos --duration 95s`, with each of the 12 decode workers killed once, 5 s apart:

| Seed | Running streams | Their p99 stall | Their longest | Requests without a token | p99 stall with those |
| --- | --- | --- | --- | --- | --- |
| 21 | 374 | 184 ms | 242 ms | 12 | 429 ms |
| 22 | 372 | 206 ms | 235 ms | 6 | 235 ms |
| 23 | 336 | 217 ms | 260 ms | 23 | 694 ms |

The median of 165 ms is the buffer's own: it starts to play 150 ms after the last chunk.
