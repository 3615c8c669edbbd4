# Background responses grow a gateway's memory (open)

**Found by** an independent tester (a model) of scale. Script: `scale-background-responses-grow-gateway-memory.py`.

**Symptom.** With 16 clients and a directory store, anonymous memory went from 46 to 135 MiB in 130,000 responses, and was still rising.

**Cause.** No table grows: 9 MiB were in use at 91 MiB resident. About 240 threads each owned a page of 64 KiB for each of about 20 size classes, and
those pages become resident gradually. Each HTTP thread's runtime has a blocking pool of its own, which uses its threads in rotation, so none ever timed out.

**Tried and reverted.** In 95d4063f, the store's own file operations shared one pool, which reused its most recent thread and ended a thread after 1 s without work.

| | Before | After |
| --- | --- | --- |
| Threads, on a quiet host | 148 to 160 | 50 to 64 |
| MiB after 44,000 responses there | 102, 96, 94 | 70, 68 |
| MiB on a saturated host, at 67,000, 93,000 and 123,000 | Not run | 98, 89, 94 |

The memory then levelled off, but still grew by 25 MiB in the first 44,000 responses, and the script allows 10 MiB.
A forced purge freed 16 of 50 MiB of growth. The rest is in the heaps of live threads, of which about 20 are Tokio's, for `object_store`'s own calls.

**Tried.** `mimalloc::collect` after each operation changed nothing.

**Test.** `known_issue_a_small_busy_gateway_returns_what_its_exited_threads_have_freed` is an expected failure.

## Its review

An independent tester (a model) showed with `review-http-thread-limit-fails-stored-responses.py` that the new pool failed 44 of 500 stored responses in a process
that was limited to 64 threads. Passing such calls to Tokio's pool then crashed a gateway that started under load, since that pool had no thread yet
(`review-end-start-at-thread-limit-crashes-gateway.py`). A crash is worse than this growth, so the pool was removed.
