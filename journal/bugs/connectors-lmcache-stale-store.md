# The LMCache adapter used memory after its lock had expired

Found by an independent tester (a model) of the connectors. Script: `wrong-answers/connectors-lmcache-stale-store.py`.

After a pause of the schedulers, 238 of 349 hits gave wrong answers. The first part of lead L14, a get that writes after
its lock has expired, is the same bug.

**Cause.** Queued calls held views of L1 memory without a deadline. LMCache's locks expire, and it does not tell the
plugin.

**Fix.** A put copies the object and then checks that half of the lock's time to live has not passed. A get reads into
its own buffer, and checks before it copies. The plugin gets no configuration, so it reads the two flags from the
server's command line.

**Rejected.** Copying at submission needs as much memory as a batch, and blocks LMCache's store thread. A fixed deadline
below the least time to live, 1 s, would drop large healthy batches.

**Test.** `tests/engines/test_lmcache.py`: `test_memory_is_not_used_after_its_lock_has_expired`.

**Cost.** One copy of each object, in each direction. Its effect on throughput was not measured.
