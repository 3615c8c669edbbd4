# A retry for a paused worker blocked the client's other calls

Found by an independent tester (a model) of the adapters and pool clients.

On links of 125 MB/s, a worker was paused 0.8 s into a get of 12 values of 16 MiB. That get took over 20 s, and a get of
2 MiB from a healthy worker 18 to 21 s. It was a regression from `pool-parallel-batches-time-out-on-slow-link.md`.

**Cause.** The early progress looked like a slow link. The retry held the client's link for the sum of all timeouts.

**Fix.** Before and during a retry, the client probes the worker with a handshake. Silence ends the retry. Batches of a
worker that has not been slow do not wait for the link.

**Failed.** With a get of an absent key as the probe, the slow link's script missed 17 of 24 values again.

**Ruled out.** In one run, that get reported no miss. By reading, a retry cannot report unverified bytes: `get_batch` clears
a value's length before it writes the buffer, and sets it only after the checksum of those bytes has passed. A replica on
a second worker would explain the run; that was not confirmed.

**Test.** `tests/engines/test_pool_client.py`: `test_a_worker_that_pauses_during_a_slow_get_is_not_retried`.

**Cost.** A worker that stops during a slow batch is abandoned one `timeout` later than in 0.3.0. Each waiting retry opens
at most 4 connections a second.

The tester's script is `adapters-paused-worker-blocks-other-calls.py`.
