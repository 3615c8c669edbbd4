# The worker around an engine boundary

## Problem

`Worker` had 27 shared fields and `impl` blocks in 14 files. Its `Engine` was three hash functions, and
the timing was a concrete type that admission read, true speed included. Nothing there fitted an engine
that batches by itself and answers late. The last commit of that worker, with deferred reads and
`worker.wake_interval`, is the parent of 405ff22.

## Decisions

- **Submissions state the input, not a command.** A fetch can fail after compute has begun, so the blocks
  to compute change. "Compute this range" would have put chunking and ordering in the worker again.
  `submit_prefill` is repeated with the missing and assigned sets instead. The simulated engine overlaps
  compute with fetches, and an engine that needs the whole prefix waits for it, through the same call.
- **The engine is a state machine with jobs**, not a task with channels, so the simulator runs it. Steps
  without a timer stay inside the simulated engine.
- **Tokens are pulled** on each flush. Only the first and the last are events, which keeps a step O(1).
- **One learned factor for each role**, on the engine's nominal costs. Fitting the context term in the
  worker too was rejected on paper: with 10% jitter, ten chunks give a slope that is off by more than
  100% at a million tokens, and the worker aborts on that estimate.
- **Deferral and inheritance are one rule**: a request takes the earliest position, from its target, at
  which it makes no accepted work late. The result is not written back to the acquisition, so the two
  cannot loop. An inherited priority ends with its waiter, and admission counts the compute that a new
  request would pull forward.
- **Emptying a decode worker** is one parameter, `migrate_after`, so finishing and migrating are its two
  ends. A resumed stream waits for its whole context to cross a link, 215 ms at 300,000 tokens, so
  sequences above 100 ms of link time are left to finish. Preparing the new attempt while the old one
  still streams would remove that limit, but needs the gateway; it is not built.

## Measurements

`simulate --prefill 40 --report-delay 300ms --jitter 10% --stream-interval 100ms --threads 1`, seed 1,
before the planner changed. The changes above were not measured one by one.

| | Before | 405ff22 |
| --- | --- | --- |
| p99 TTFT at load 1.0 | 562 ms | 559 ms |
| Good at 352.8 requests/s, the old capacity | 99.11% | 99.11% |
| Good at 356.7 requests/s | 98.43% | 98.36% |
| CPU seconds of the run, alternating with the parent commit | 7.86, 7.89, 7.75 | 9.23, 9.49, 8.84 |

The history digest changed, as it must: answers now store blocks. The rename that preceded the redesign
left it at 2338450429.

The simulator is 17% slower. The profile is flat, with no function of the worker above 1.2%. Answer
blocks add hashing, extents and 2% more events; the rest was not traced. The crate's source grew from
6,414 to 9,491 lines with role switches, tenants' memory and engine failures. It has one `unsafe` block,
as before.

A first estimate of the answer length divided all generated tokens by the finished answers, so that
unfinished ones counted. One tenant's endless answers would then make the worker reject everybody, so
it now learns from finished answers only, each capped at four times the mean.

## Detailed rules at 6cdf2c10

The first four rows apply only if the policy asks for **admission checks**, and the first three never apply to a request
that is already admitted. A prefill counts as late if it would end after the latest of three times: the first-token
target, the plan's due time, and 1.25 times the plan's prediction. The worker learns its speed from the engine's
last 2 s of compute, and the mean answer length from its last 64 answers.

| Reason | Cause |
| --- | --- |
| `WouldBeLate` | Prefill: the job would be late because of the queue, or would make an accepted job late |
| `WouldBeLate` | Decode: a step would take longer than `requests.token_interval_target` |
| `OutOfMemory` | Decode: running and reserved sequences exceed the memory by more than is expected to be freed in time, and the plan does not preempt another tenant |
| `OutOfMemory` | Too much DRAM is pinned or reserved |
| `OutOfMemory` | The prompt alone exceeds DRAM or decode memory |
| `UnsupportedSampling` | Decode: vLLM has no `min_p` or `logit_bias` with speculative decoding. The client gets a 400. |
| `Draining` | The worker is shutting down, is changing its role or has none yet, or its engine is unavailable |
| `InvalidPlan` | The plan has no consistent assignment for this worker |

A resumed request or a failed fetch brings compute that admission did not plan for. With admission checks,
that compute queues behind any accepted work that it would make late. It stays there even if a more urgent
request later waits for its blocks.

## Decode

Sequences join the batch between steps, the earliest due first. One joins only if that leaves each sequence
256 tokens to grow into, or leaves 1/256 of the memory free. When memory is short, a sequence is aborted,
and its gateway asks for a new plan:

| Shortage | Aborted |
| --- | --- |
| The outputs have filled the memory | The smallest sequence of the tenant that holds the most |
| A sequence whose plan preempts a tenant cannot join | That tenant's sequences, the largest first |
