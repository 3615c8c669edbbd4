# One mechanism for obtaining blocks

## Problem

A handoff, a cache hit on another worker, a split prompt, 100 first readers of one document and a
replica order all need "these blocks of this chain in my DRAM". Five implementations would have five
sets of failure handling. The simulator's budget (about 60 us for all that a request causes, with 117
blocks) also rules out a map entry for each block in flight.

## Design

A task has a set of missing ranges, and claims those that no other task on the worker has claimed. An
arriving range goes to every task and outgoing stream that misses it, whoever claimed it. There are no
waiter lists: when a task goes away, the others with the same first key look for sources again.
Related tasks are found by a scan of the unfinished ones, and their overlap by a binary search, because
a key commits to its prefix.

## Options

**Cancelling shared work.** Reference-counted loads that outlive their request would need a second
kind of owner for priorities, fallback sources and expiry. Instead a local waiter takes over, which
loses at most the running chunk. Only remote waiters, who would each recompute, keep a cancelled
prefill alive, cut down to the last block that one of them awaits.

**Wait cycles.** The first idea was that only a worker with real progress originates `Pending`, so that a
cycle goes silent and times out. But then a chain behind a paused root goes silent too, every waiter
times out in the same 200 ms, and each recomputes. Now every holder sends `Pending`, with its upstream
hop count plus one, at once when the count grows. A cycle counts up at network speed and the first
worker over its limit breaks it. On virtual time with 50 us latency:

| Case | Result |
| --- | --- |
| Five waiters in a chain, root paused | The document is computed once more |
| Cycles of 2 to 5 workers | Broken in under 50 ms |
| Prefill worker fetches from its own request's decode worker, which has evicted the blocks | Broken by the decode worker (lower limit) in under 15 ms; no abort |

Wrong guess: I expected a random offset on each worker's limit to give exactly one recomputation. The
count that is already travelling can still trip a second worker: one of the test's cycles computed the
document twice. Cycles need two stale plans, so this stays.

A fault seed then showed that `Missing` is the wrong way to break a cycle of prefill workers: it also
reached their decode workers, whose last source they are, and five attempts in a row aborted. A
prefill worker at its limit now drops its own source and keeps its readers waiting.

**Serving from SSD.** At first a stream read any SSD block itself. A follow-up served from the prefill
worker's own SSD then took 532 ms instead of about 275 ms, because the handoff and the request each
read the document. A stream now waits for a local request that will read the block.

**Slow sources.** A fixed timeout either fails split prompts, which legitimately wait for seconds, or
is too long for follow-ups. The rule is rent-or-buy: once overdue, a source gets as long as
recomputation would take, plus 200 ms for each hop so that the waiter nearest to the cause acts first.

## Found by fault runs

- **Message storm.** Sending every change of a hop count at once, decreases included, multiplied
  the replies at each hop of a cycle with several streams: over 10 million events in 2 ms of virtual
  time. Only growth is sent at once now, so the limit bounds the replies between two ticks.
- **Damaged SSD.** A stream answered `Missing` for a block that failed its checksum, although the
  worker's own prefill was about to recompute it, and the decode worker aborted. It now looks again.
- **Overtaking `Start`.** The second of 100 first readers started before the first, whose split plan
  has more participants, and fetched the blocks that the first was to compute. The cycle cost 1.46
  prefills of the document. An earlier reservation now counts as a claim, and the cost is 1.0.
- **Recomputation at the head of the queue.** After a partition, requests on one worker waited over
  10 s on real processes. I did not get a trace of that run; the mechanism that fits is failed or slow
  fetches turning into compute that admission never saw, with due times in the past. Such compute now
  moves behind accepted work, a slow source's price includes the queue, and a task that waits 2 s for
  its first chunk goes back to its gateway. In the simulated replay the p99 stall went from 6.6 to 5.0 s;
  that run resumes 385 requests at once, and other components changed between the two runs.
- **Livelock from that fix.** The deferral ran whenever a task looked for sources. Two tasks that
  waited for each other's blocks then raised and lowered their priorities in turn, forever, in about
  one of 1,000 fault seeds; the 420 seeds that I had run missed it. A task is now deferred only when it
  gains compute, so priorities otherwise only rise.

## Detailed rules at 6cdf2c10

| A source is dropped when | For |
| --- | --- |
| It answers `Missing` | Those blocks only |
| Its stream closes or a block fails its checksum | The rest of the stream |
| It is silent for 200 ms (400 ms for a decode worker's last source) | The rest of the stream |
| It is silent for 800 ms, in a copy between workers | The rest of the stream |
| The fetch is overdue, and would take over three times as long as computing the blocks, queueing included | The rest of the stream |
| It is the local SSD, and at its measured rate the read would end after its due time and take longer than computing the blocks | The blocks whose read has not begun |

These silences allow for 80 ms of network delay. They grow where three times the mean delay of recent fetches, plus the
link time of seven blocks (or 64 KiB parts of blocks), exceeds that. A holder adds the same link time to its 2 s below.

- A cancelled prefill continues for as long as another worker waits for its blocks.
- Workers can wait for each other in a line. If the first fails, the second computes the blocks for the rest.
- A decode worker takes blocks from a prefill worker in another domain only if no other request's fetch has delivered within 200 ms. For blocks that
  its plan leaves to another request, it first waits 40 ms for that one's reservation.
- `Pending` carries a hop count, which breaks a cycle of waiting workers when it reaches one
  worker's limit (32 to 63 on decode workers, 64 to 95 on prefill workers). A prefill worker then drops its
  source, and a decode worker answers `Missing`.
- A fetch can reach its source before the gateway's reservation does, so the source waits 15 ms for that.
- A holder pins blocks until the stream has been flushed or closed, and disconnects a reader that
  neither takes nor grants anything for 2 s. Blocks served from SSD do not enter the holder's DRAM tier.

## Thousands of sharers

`RootIndex` assumed that few unfinished acquisitions share a first block. A system prompt with `n: 16` gives a worker a thousand.
The load was 2+3 workers and prompts of 2,048 common and 600 own tokens, in the development profile, with one run each on a busy machine.

| Step | One prefix, 300/s: completed of 3,600 | A new prefix each second, 300/s: completed of 2,400, workers counted as lost |
| --- | --- | --- |
| 0.5.0 (the tester's runs) | 253 to 332; 2,052 without a prefix | Not run |
| Index by the first missing block; notify only for a provider | 2,043 | 877 to 1,222; 1 to 3 |
| Also index by chain, and narrow a lookup as its blocks are found | Not run | 1,140; 2 |
| Admission finds providers only, and a rejected reservation scans nothing | Not run | 1,355; 0 |

A prefix that is still in the prefill queue keeps all its sharers in one group, which is why the first step was not enough.
At 660 requests/s, four times the capacity, 1,344 completed with the prefix and 1,346 without. An index entry for each block was not built:
it costs every request a hash insertion for each of its 117 blocks, or 3,750 with blocks of 16 tokens.

The prefill worker's admission is still linear in its queue, and was the largest part of the last profile.
