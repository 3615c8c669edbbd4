# A large deletion closes the workers' control connections, and reports no erased block (open)

**Found by** an independent tester (a model), area: the cache.

**Symptom.** `DELETE /v1/cache` with 600,000 separate values on two workers gave 200 with `erased_block_count: 0`, and the scheduler
suspended both workers. The deletion held. With 60,000 values the count was exact. On 0.5.0, one of two runs had half of the count.

**Cause,** by reading. One report has the events of all removed extents, about 49 bytes each, and a control connection queues
16 MiB. The counts are sent once, so they are lost with the connection.

**No fix has been tried.** Spreading the events over several reports changes their order relative to snapshots and attempts' updates.

**Test.** `a_large_deletion_fits_the_queue_of_a_control_connection` is an expected failure.
