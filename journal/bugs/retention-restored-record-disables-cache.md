# A restored log disabled the cache for a salt

Found by an independent tester (a model) of retention. Script: `finds/retention-restored-record-disables-cache.py`.

A salt is deleted, the schedulers are backed up, and the log drops the record. The schedulers are restored, the roster is
confirmed, and the gateway restarts. None of 4 repeated prompts of that salt hit. Release 0.3.0 did not have this bug.

**Cause.** A salt's epoch depends on the retained records. Schedulers took missing records from followers, but no truncations,
so the gateway's epoch differed from the workers'.

**Fix.** A scheduler drops the records that any follower of its cluster has dropped.

**Test.** `schedulers_drop_the_records_that_a_follower_has_dropped` in `crates/scheduler/src/deletion/tests/epochs.rs`.
The deletion seeds cannot show this bug, because those that truncate drop the record again after 3 s.

**Cost.** A worker that was away and lacks such a record erases all of its blocks, as it would have without the restore.
