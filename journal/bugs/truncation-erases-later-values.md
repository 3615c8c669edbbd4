# Dropping a salt's record can erase later values with an unknown salt

**Found by** a model that followed a lead from reading the code. There is no script; it was shown only in a store test.

**Symptom.** On 0.3.0, delete a salt and then store a pool value. Upgrade, and let the log drop the record. At the worker's next
verification, as after it has lost every scheduler, the value is a miss. By reading, the same holds for any value with `UNKNOWN_SALT` and any release's record.

**Cause.** The value's epoch includes the record's hash, which the truncation subtracts, and the log covers every epoch but its own.
The blocks of a reused salt are lost for the same reason.

**Still open.** No fix was built. Keeping the hash needs a digest for each tenant in the log's format, which nodes of 0.3.0 would drop.
Changing the extents' epochs needs a rewrite of their records that is atomic with the truncation. A mistake in either could revive deleted data, and the bug only causes misses.

**Test.** The expected failure `truncating_a_salts_record_keeps_the_values_that_were_stored_after_it`.

**Cost.** None.
