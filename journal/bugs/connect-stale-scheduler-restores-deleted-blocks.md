# A scheduler without a deletion made engines hit its blocks again

**Found by** an independent tester (a model) of the connectors. Script: the tester's `connect-stale-scheduler-restores-deleted-blocks.py`.

**Symptom.** After a 200, the cluster restarts, and one of three schedulers starts first, with an empty directory. Or the engine's scheduler
loses only the other two, and a deletion gets a 202 that every worker has confirmed. Deleted prompts hit the engine's own cache.

**Cause.** A scheduler gave epochs from its own log, although its followers had later records. The engine accepted an earlier position.

**Fix.** A scheduler with a data directory gives no scope while a connected worker or gateway has a record that it lacks, so the client asks
the next one. It cannot tell the record's scope, so this holds for all. In the engine, an answer with another cluster id, or without a record
of an earlier answer, changes all local keys and empties LMCache's L1 tier. An error there would be permanent after a restored log.

**Rejected.** Refusing whenever there is no majority would cost engines their whole cache in each such outage.

**Tests.** `a_scheduler_gives_no_scope_while_it_lacks_a_record_of_a_worker` in the scheduler, and
`test_a_scheduler_without_the_deletion_restores_no_local_blocks` in `tests/engines/test_dropped_records.py`.

**Cost.** An engine that reaches only such schedulers misses every cache. A scheduler that is milliseconds behind costs a query a second
round trip. Each answer that goes back costs a cold local cache.
