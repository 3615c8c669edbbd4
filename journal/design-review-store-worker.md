# Design review of the store and the worker

A model that did not write the code read every source file of `crates/store` and `crates/worker`, with
`docs/internals/workers.md` and `docs/internals/pool.md`. It found no wrong answer, no leak and no panic on bad input.

## Changes

- **Livelock test.** The loop between deferral and priority inheritance had no test. It needs a later
  task to claim blocks that an earlier one misses, which the usual update order prevents. The test lets
  the later task's fetch time out in the tick in which an unstarted reservation expires. With the fix
  reverted it fails by its 30 s timeout, and the other 52 state machine tests pass.
- **Missing replay.** `handle_serve_closed` can end a detached prefill task, but did not first replay
  the chunks that had ended without a timer, so up to one tick of compute time could be lost. Found by
  reading; it has no test of its own.
- The binary search for the common prefix of two chains was in both crates, and is now in the store only.
- `cancel_put` had an unused parameter. Metaphors and one-word function names were replaced.
- `docs/internals/workers.md` gave 1 MB for the 4 MiB limit of a small fetch, and its commands started workers
  without an SSD tier.
- A serve from SSD reserved DRAM for five read jobs, but its window held up to 16 slices. A slice from
  SSD now enters the window only as one of the first two.
- When a stream's last reply was `Missing`, a bulk thread could send it before `FinishServe` closed the
  channel, take the reader's next request for a confirmation, and close the connection. It now checks
  under the state machine's lock whether the stream has ended. No test forces that interleaving.

## Left as it is

All found by reading, and not measured.

- Inheritance undoes a deferral: a task that waits for a deferred task's blocks raises its priority
  again, so accepted work can be late. A fix changes scheduling, and needs new measurements.
- Blocks below 64 KiB that one SSD read returns share a buffer, which stays allocated until the last of
  them is evicted.
- The single-verb methods of `Store` (`pin`, `insert`, `remove`) follow Rust's collection convention.
