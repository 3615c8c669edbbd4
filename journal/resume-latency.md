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
