# Design review of the store and the worker

A model that did not write the code read every source file of `crates/store` and `crates/worker`, with
`docs/workers.md` and `docs/pool.md`. It found no wrong answer, no leak and no panic on bad input.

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
- `docs/workers.md` gave 1 MB for the 4 MiB limit of a small fetch, and its commands started workers
  without an SSD tier.

## Left as it is

All found by reading, and not measured.

- Inheritance undoes a deferral: a task that waits for a deferred task's blocks raises its priority
  again, so accepted work can be late. A fix changes scheduling, and needs new measurements.
- A serve from SSD reserves DRAM for five read jobs, but its window holds up to 16 slices or about
  12 MiB. Each such stream can exceed its reservation by that much.
- Blocks below 64 KiB that one SSD read returns share a buffer, which stays allocated until the last of
  them is evicted.
- When a stream's last reply is `Missing`, a bulk thread can send it before `FinishServe` closes the
  channel, and then take the reader's next request for a confirmation. The connection is closed, and the
  reader repeats the request on a new one.
- The single-verb methods of `Store` (`pin`, `insert`, `remove`) follow Rust's collection convention.
