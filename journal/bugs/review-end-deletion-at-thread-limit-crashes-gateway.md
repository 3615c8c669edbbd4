# At its thread limit, a gateway crashes on a deletion or SIGHUP

**Found by** an independent tester (a model), area: review of the last fixes. Script: `review-end-deletion-at-thread-limit-crashes-gateway.py`.

**Symptom.** With a limit of 64 threads and a burst of stored responses, `DELETE /v1/cache` made the main thread panic. Release 0.5.0 does too.

**Cause.** The store's threads take the whole limit, and Tokio's `spawn_blocking` panics if its pool has no thread and cannot start one.

**Fix.** Libraries call `spawn_blocking` too, for name resolution and in `object_store`, and a release build aborts on a panic. So each pool keeps a thread.

| Place | Change |
| --- | --- |
| The main runtime of each role, the response store, each drive, the vLLM adapter | `retain_blocking_thread` keeps one job running or queued. It requeues itself every 2 s, behind the waiting jobs. |
| A worker's engine threads | The first starts with the worker, and they never exit. There is at most one for each core. |
| Transfer threads | A multi-thread runtime panics if its thread cannot start. They are plain threads now, with [a fallback](final-worker-panics-without-descriptors.md). |
| The thread that replaces pages | If it cannot start, the caller does the work. |

An unlimited `thread_keep_alive` for the other pools would have kept every thread of a burst and its heap. A periodic empty job would not outlast a pause of the process.

**Test.** `test_nodes_that_cannot_start_a_thread_serve_delete_and_reload` lowers `RLIMIT_NPROC` of running nodes to 1, which makes every start fail whatever else
the user runs. It fails without the fix, and does not cover vLLM or the page replacement. `the_retained_thread_runs_the_waiting_jobs_and_does_not_exit` tests the helper.

**Cost.** Two mostly sleeping threads for each of those pools, and up to about five after a burst. At the limit, a job can wait 2 s.

**Not changed.** A node that cannot start its initial threads still exits at its start, in some places with a panic. So do the commands that are not nodes.
