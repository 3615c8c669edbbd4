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
