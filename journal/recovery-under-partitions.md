# How long an admitted request waits for workers

## Problem

The first `chaos` run with the `kvfleet` policy (8+12, load 0.8, 16 faults in 50 s) completed 93.8%
of requests, under the 95% target. Two faults caused nearly all failures, and both reproduced in
the simulator with `--prefill 8 --decode 12 --gateways 3 --schedulers 3 --load 0.8 --short-run
--warm-up 60s --duration 60s --fault 70s:...`.

1. A gateway that was cut off for 5 s failed every open stream after 3 s without workers, although
   their deadlines were 100 s away.
2. A gateway that was cut off together with one scheduler, one prefill and one decode worker moved
   all its streams onto that pair. Schedulers never shed an admitted request, so the prefill worker
   queued tens of seconds of recomputation. A partition of 1.2 s caused stalls of 7.8 s, because
   the requests stayed in that queue after healing.

## Changes

- The time without workers before a request fails went from 3 s to 10 s, and the longest backoff
  from 200 ms to 500 ms, which keeps a request under 40 plan requests.
- A stream that resumes declines a plan whose predicted first token is further away than the TTFT
  target plus a quarter of the time that it has waited. It asks again after the backoff, so it
  sees the healed fleet. After 10 s it takes any plan, so a million-token prompt on a small fleet
  still resumes.

| Fault | Before: failed, p99 stall | After |
| --- | --- | --- |
| Small side cut off for 1.2 s | 0, 7.8 s | 0, 2.9 s |
| Small side cut off for 5 s | 55, 10.7 s | 0, 7.6 s |
| Gateway cut off for 5 s | 99 | 0, 6.2 s |
| Gateway receives nothing for 4 s | 92 | 0, 5.2 s |

The first row is the second change alone, since no request waits 3 s there. The last two rows are
the first change alone, since that gateway gets no plan. The "after" column was measured with a
400 ms backoff limit.

## Not tried

`kvfleet-client` could resume elsewhere when a gateway reports that it is cut off. That would
shorten these stalls to the detection time, but only for that client.

## A late refusal during a partition

Seed 21 of the ten-minute `chaos` runs had one refusal after 59.2 ms, at a cut-off gateway. Sizing
the descriptor table at start gave no measurable change in three runs each way, and was left out at
first. [late-refusals.md](late-refusals.md) has the causes.
