# Design review of the scheduler

The review was by a model that did not write the code. It read the library code of
`crates/scheduler`, the `scheduler` and `status` commands, the scenario matrix and their docs pages.
It read only part of the tests, and not the load example.

## A suspected bug that was not one

A comment said that `mooncake` predicts the decode load for the end of the prefill. The code
subtracts only the sequences that ended since the last report, which looked like a handicap for the
baseline. Simulator, 40+60, `matrix.py` scenario `decode-bound-1.5`, seed 1000, one run each:

| Ended sequences are predicted until | Good | Good of admitted | Of ceiling |
| --- | --- | --- | --- |
| Now (kept) | 90.88% | 99.76% | 97.01% |
| The predicted first token | 83.08% | 96.43% | 90.81% |

At load 1.0 the two are identical. The code is the stronger baseline, so the comment was corrected.

## Changed

- `planner` and `pool` were public, which hid dead code from the compiler. They are private.
- `WorkerSummary` served only tests, and moved there.
- The pool built and sorted a summary of every hot prefix, of which `/status` read one field. It now
  looks that field up by key.
- The common prefix of two chains and the merging of adjacent fetch steps were each written twice.
- The report loop depended on `Iterator::last` running a closure's side effects. It is a `for` loop.
- The docs overstated shedding (a tenant within its share is spared at any pressure), and said that
  a resumed request is never checked (`deadline_too_short` applies).
- Names and comments: stage for lane, unassigned for homeless, and others.

## Fixed later

- A pool client's put ignored capacity, so on mixed hardware it filled small workers first. Puts now
  use the capacity-weighted `Placement` of requests' homes, under every policy.
- Of two duplicate homes, the one with the lower id stayed even if its worker was draining. Now the
  draining one is dropped.
- The repair scan did not record the promoted home, so a second loss waited for the next request.
- Decoded messages were not validated. A plan request, shared plan or worker profile with a value
  out of range now closes its connection, and sums of peers' counters saturate. `tests/malformed.rs`
  sends seeded extreme values in the numeric fields that the scheduler computes with.

## Review of the worker table and the plan queue

A model that had not written [these changes](worker-eligibility.md) reviewed them.

| Finding | Action |
| --- | --- |
| Each refusal renewed saturation, so bursts could keep an idle scheduler refusing. | Saturation now follows the share of time with a queue, and a test covers bursts after an overload. |
| A request that was cancelled in the queue was logged and counted as `scheduler_overload`. | It is no longer a decision, and has its own counter. |
| Two functions returned an unnamed `bool`. | They return a `Disposition`. |
| The pool can remember the index of a removed worker, and indices are reused. | No change. Orders leave in the iteration that made them. A remembered stripe lasts a few seconds and removal takes 30 s, so only a worker that restarts at once inherits one. That delays the stripe's new home until the record expires. |
| `FleetTracker` held the whole configuration, and exposes most of its fields. | It holds only the model's. Six fields stay visible within `state_machine`, because a decision borrows four of them at once. |

## Second review: overlapping mechanisms

A model that had written none of the crate read its library code and the load example, apart from the deletion log's
replication and storage. It also read about half of the gateway, without the parser and the tokenizer. The same model then
wrote [the pipeline](scheduler-pipeline.md), which this review therefore does not cover.

| Finding | Action |
| --- | --- |
| `Planner::plan` called the pool, and `FleetTracker` exposed six fields for that. | The planner knows nothing of the pool, and the tracker's fields are private. |
| Snapshot events had a queue for each worker, although credit already limits each worker's part. | One FIFO, applied by the same code as live events. |
| The relay swapped buffers under a lock, orders had a second output path, and the driver had three time slices. | Channels, one path, and fixed batches. |
| The index had a hand-written small vector, a filter that saved 20 ns on a miss, and a second fairness counter on its lock. | Removed. `SmallVec` costs about 0.6 more bytes a block. |
| The sweep over holdings, a bisection, a slab, the gateways' names and five `PlanRequest` literals were repeated. `memchr` was unused. | Each is written once, or removed. |
| Collapsing the heap into huge pages lengthened the tail. | Removed. |
| The table in `docs/architecture.md` lacked the deferral of requests that have lost their workers. | Added. |
| The role controller visits every worker once a second. | No change. With 10,000 workers, the longest slice of periodic work is usually 1 to 2 ms, and always under 5. Incremental sums would add code, and choosing donors would still need the list. |
| The gateway's HTTP threads and the plan queue each detect a standing queue. | No change. One sees only each request's wait, and the other sees its own idle time. The gateway's limits all derive from `REFUSAL_CUTOFF`. |
| Requests that have lost their workers have a token bucket, and are no class of demand. | No change. They ask again until they are placed, so their offered rate measures retries, not demand. |

The aim of fewer lines is still missed. These are the lines of `src/` without tests, comments and blank lines.

| Commit | Scheduler | Gateway |
| --- | --- | --- |
| `65b9c36` | 12,309 | 9,080 |
| `d1644c8` | 15,157 | 9,697 |
| `1ab23a5` | 15,367 | 9,742 |

This review and the pipeline removed a net 248 lines, and the earlier work on worker states and saturation had added
302. The rest of the growth is features, such as the deletion log (1,450 lines) and priced homes.
