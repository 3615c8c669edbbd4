# The stall of a request whose worker fails

## Problem

The target is a stall under 1 s at p99 when one worker of 8+12 is killed or paused at load 0.8. A
decode worker has about 30 requests, but a prefill worker has about 2, so a run with a few faults says
nothing about prefill. The figures here are from the simulator, in short runs with seed 7: 24 decode
faults (719 requests) or 80 prefill faults (about 140 requests). A stall is the longest gap between
tokens, or the time from the fault to the first token.

## Where the time goes

A pause costs 350 to 375 ms of detection, and a kill none. For decode pauses (p99 893 ms), timestamps
on the 30 slowest resumed attempts showed 400 to 800 ms until prefill had the prompt, and at most 40 ms
from there to joining the batch. I had expected waits for decode memory; there were none. In a short
run most of a prompt comes from SSDs, all 30 requests read at once, and the stripes whose home was the
failed worker are recomputed. With full-size caches the same mix of 8 faults gave 622 ms against 880 ms.

A request that loses its prefill worker starts its upload again, and a split placed each segment at
the end of a queue.

| Planning of a resumed request | p99 after a pause | p99 after a kill |
| --- | --- | --- |
| As any split | 1,235 ms | 1,093 ms |
| Half the split target | 1,406 ms | 1,034 ms |
| Segments go before queues under 0.8 s | 1,051 ms | 846 ms |
| Both, with 0.6 of the target | 1,132 ms | 1,101 ms |

The p99 of 140 samples is the second largest, so differences of 100 ms are noise. Going ahead of the
queues helps only the few largest uploads, and left the p99 TTFT of all requests at 1.0 s.

## Detecting a paused decode worker sooner

With 350 ms of detection, decode pauses gave a p99 stall of 0.95 to 1.16 s over nine seeds (24 pauses
of 3 s, 8 s apart, about 690 requests in each). The rest of the stall is SSD reads and recomputation
that all of the worker's streams need at once, so detection was the part to cut.

| Option | Verdict |
| --- | --- |
| A lower `requests.worker_timeout` | It must cover two heartbeats, and more frequent heartbeats cost a large fleet too many wake-ups |
| A second, speculative attempt during the silence | Not built: it breaks the rule of one live attempt, on which the exactly-once relay rests |
| A timeout from the token gaps (chosen) | A streaming worker is heard every 12 to 28 ms. Its timeout is three times the longest gap of any stream in the last 15 to 30 s, from 210 to 350 ms. |

The same nine seeds then gave 0.77 to 0.90 s. Of 24 further seeds, 23 were under 1 s and one gave
1.16 s. A loaded machine has gaps over 117 ms, and so keeps the old timeout; so does nearly any fleet
with a stream interval of 100 ms.

## An abandoned prefill that outranked resumed streams

The longest stall of those runs, 1.37 s, was a resumed stream whose prefill worker computed something
else for a second. An upload had lost its decode worker to the pause. Its first prefill was detached
and kept running, because the paused worker's fetch still awaited its blocks. The upload's second
attempt waited for the first 93 of those blocks and lent the task its urgent priority, which the task
then kept for the other 226.

A detached task now keeps an inherited priority only while a local task waits for it. The two worst
seeds went from p99 stalls of 0.98 and 1.16 s to 0.90 and 0.91 s, and the scripted case from 964 ms
to under 150 ms. The detached task still computes blocks that nobody will read until the paused
reader's stream closes. A stall of 2.7 s that was seen once before had no recorded seed, and did not
recur in 51 runs before this change; a longer upload in this situation would give one.

Prefill pauses keep the 350 ms of detection. Their longest stall was 0.8 to 1.3 s in 11 of 12 seeds,
with about 40 requests each. In the twelfth (2.0 s), an upload of 200,000 tokens was planned again
with one segment of 155,000.

On 30 further seeds with both changes, decode pauses gave a p99 of 0.75 to 0.97 s. Prefill pauses gave
0.79 to 1.29 s on 12 seeds. Of three such stalls that were traced, two were split uploads whose last
segment ended about 0.45 s after its plan said; in one, that worker recomputed 120 blocks that the plan
had it fetch. Why is open. A guess is that the new attempt shares the claims of the abandoned one,
whose fetch from the paused worker times out.

## The due time of a resumed request

One real run in six still had a p99 stall of 1.11 s. In the simulator, most slow streams computed
almost nothing, yet were due after 0.5 to 0.8 s. A job is never due before the one ahead of it in the
prefill queue. A stream that waits for its SSD reads saves no compute time by overtaking, so it went
to the end of the queue, and its reads got that late due time too.

| 12 decode pauses, seeds 201 to 215 | Mean of the p99 stalls | Worst |
| --- | --- | --- |
| Before | 0.86 s | 1.12 s |
| The due time ignores the queue, so worker and scheduler disagree on the order | 0.80 s | 1.05 s |
| The inherited delay costs 0.5 s of latency for each second (chosen) | 0.79 s | 0.90 s |
| It costs 1.5 | 0.80 s | 1.01 s |
| 0.5, and it may push other jobs 0.5 s past their target | 0.80 s | 0.89 s |
| 0.5, and due at 15% of its predicted time instead of 30% | 0.78 s | 0.91 s |

On 18 unseen seeds the gain was smaller: a mean of 0.80 to 0.79 s, and a worst of 0.94 to 0.89 s. The
p99 TTFT of all requests stayed at 0.88 s.
