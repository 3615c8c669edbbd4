# One start with a wrong model or capacity destroyed the SSD tier

**Found by** an independent tester (a model) who read the store (lead L7). There is no script.

**Cause.** Opening the files truncated them to the capacity, which a wrong `[model]` scales down, before any scheduler
could refuse the worker. Converting format 1 with a wrong block size discarded every record.

**Fix.** The store recovers all slots, and evicts down to the capacity in LRU order once it is verified. Slots beyond
the capacity are not used again. Format 1 files without a valid record stay until the first round of deletions, which
also needs the verification.

**Tests.** `disk::a_start_with_wrong_options_loses_no_block_before_the_verification`; run without the change to the
conversion, it fails. `files_are_sparse_and_stay_within_the_capacity` asserted the truncated length, and now asserts the
number of slots that hold bytes.

**Cost.** A file keeps its length after the capacity is lowered, but not its space. A wrong capacity with the right
model still evicts, because the cluster accepts it.
