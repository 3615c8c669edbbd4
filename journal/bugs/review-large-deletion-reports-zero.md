# A large deletion closed the workers' control connections, and reported no erased block

**Found by** an independent tester (a model), area: the cache. Script: `review-cache-large-deletion-reports-zero.py`.

**Symptom.** `DELETE /v1/cache` with 600,000 separate values on two workers gave 200 with `erased_block_count: 0`, and the scheduler
suspended both workers. The deletion held. With 60,000 values the count was exact. On 0.5.0, one of two runs had half of the count.

**Cause.** One report had the events of all removed extents, about 49 bytes each, and a control connection queues
16 MiB. The counts are sent once, so they were lost with the connection. Any other change of that many extents, such as a lost drive, had the same report.

**Fix.** A stream whose events may exceed 8 MiB, or 131,072 removals, starts again instead. Its snapshot has only the remaining extents, and the
scheduler's credit paces it. The script now counts 600,000 of 600,000, and no connection closes.

**Rejected,** without building it: spreading the events over several reports. Nothing would pace them to a busy scheduler, and new blocks would wait behind them.

**Test.** `a_large_deletion_fits_the_queue_of_a_control_connection`.

**Cost.** After such a deletion, the worker's other blocks miss until the snapshot has reached them, the recently used ones first.
