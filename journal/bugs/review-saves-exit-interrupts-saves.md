# A gateway's exit interrupts the responses that start at the end of its drain

**Found by** an independent tester (a model), area: review of the fixes for interrupted saves. Script: `review-saves-exit-interrupts-saves.py`.

**Symptom.** A gateway with 70 waiting flex background responses got SIGTERM, and flex capacity appeared just before its exit. `GET` returned every answer, but 11 or 12
were billed as `cancelled` on a bucket with 200 ms of latency, and 3 with 50 ms. The token counts were right. None was wrong if the capacity appeared after the exit.

**Cause.** This is a regression of `erase_orphaned_prompts`, which runs for up to 5 s after the drain's last check. The driver still starts waiting responses meanwhile, and the
process exits without repeating that check. Another gateway completes their saves, and [writes no record](history-completed-response-billed-as-cancelled.md).

**Fix.** `serve_connections` repeats the drain's wait and the erasure until no response is running after it.

**Test.** `test_a_drain_completes_a_response_that_starts_during_the_erasure_of_prompts` fails without the fix. Its only decode worker returns once the erasure has begun,
and its answer takes longer than the erasure's timeout.
