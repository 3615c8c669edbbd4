# Relative suspicion and the retry budget

## Problem

When all workers paused once for 400 ms, every gateway took each of them for dead after 210 to 350 ms,
and every scheduler suspended them. All streams moved, to workers that had just lost their own. In the
simulator (8+12, load 0.8) the p99 stall was 6.5 s. Repeated every 2 s, 3% of the requests were good, 19% of
prefill was wasted and 27 admitted requests failed.

## Options

| Option | Verdict |
| --- | --- |
| Longer timeouts | A single dead worker then stalls its streams for as long |
| Timeouts that grow with recent gaps, which streaming workers already had | The first pause is not covered, and it is capped by `requests.worker_timeout` |
| Compare each worker's silence with the others' (chosen) | One dead worker is detected as fast as before |

A gateway counts a worker with attempts as quiet after two thirds of the streaming timeout, so that it
notices a common silence before it suspects anyone. While most are quiet, and at least three, silence is
excused for up to 2 s. After that it is an outage and the streams move. A worker that has only just got its first
attempt counts for neither side: during a pause, new reservations would otherwise look like live workers.

A scheduler slows its silence clock eight times instead, as it already did while its own input was backlogged.
It reports the quiet workers as inactive, so gateways leave a scheduler that alone is cut off as soon as before.

Holding streams must not hold admissions. A gateway whose reservations nobody has answered for 500 ms is not
ready and admits nothing blindly. That one rule covers a full partition, one towards the workers and a long
common pause, and it replaced "a tenth of the workers are excluded", which failed `/health` when one of five exited.

## Retry budget

Two limits, because the two kinds of retry have different denominators. Hedges and plans around a slow
worker are a fifth of new requests, with a burst of 50; beyond that a request waits for its first attempt,
and is admitted on its plan or on credit. Resumed streams are limited to a fifth of the open requests at
a time, and at least 64, so that one dead decode worker never waits. Its gain alone was not measured.

## Results

| Simulator, 8+12, load 0.8, seed 1 | Before | After |
| --- | --- | --- |
| One pause: migrations; longest stall | 413; 6.97 s | 0; 0.61 s |
| Repeated: migrations; failed; wasted prefill | 3,853; 27; 19% | 4; 0; 0.07% |
| Repeated: longest gap between chunks | 30 s | 0.42 s |

The second column includes the workers' own change: each extends its timeouts by its own pause. The good share under
repeated pauses is still 13%, since a 400 ms gap is itself not good; see [the playout buffer](playout-buffer.md).

## Arrivals during a common pause

Streams survived a pause of all workers, but new requests did not. Each late reservation excluded its workers and tried others, so after about
100 ms the gateway had excluded a whole pool, and the scheduler answered `unavailable`. A late reply is now no evidence while most workers owe
messages and none has sent one since the reservation. The request is admitted on its plan and keeps its workers. The limit of 500 ms above still bounds
what a gateway admits in a real partition.

Simulated on 12+18 workers at load 1.0, a pause of 450 ms refused 34 requests before, and none after on seeds 1 to 3. On 400+600, all 53,878 requests of one run complete.

## Detailed rules at 6cdf2c10

- Silence does not count while the observer's own process is paused.
- While most workers are silent, a gateway moves no answer for 2 s, and admits requests on their plans for 500 ms. A scheduler then counts silence eight times
  slower, and grants no credit.
- A gateway repeats a plan request or a late reservation for at most a fifth of its new requests, beyond a burst of 50.
  It resumes at most a fifth of its open requests at a time, or 64 if that is more.
- Orders for background copies are hints. A connection that falls behind drops them and stays open.
