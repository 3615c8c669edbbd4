# Emptying LMCache's L1 tier skipped locked objects

A lead from reading the code, reproduced with LMCache's `DramL1Manager` and a real pool. It has no script.

**Symptom.** A transfer has an object locked for reading or writing when the log drops the record of its salt's deletion. A later lookup finds the object.

**Cause.** The salt's epoch returns to its earlier value, so `ScopeService` called LMCache's `clear` once. That call keeps locked objects.

**Fix.** The keys that remain after `clear` are recorded. A lookup of one deletes the object or, while it is locked, misses it. The transfer still reads it.

**Rejected.** `clear(force=True)` frees memory that transfers are using. Each retry of `clear` would empty the whole tier again.

**Test.** `test_deleted_blocks_stay_unreachable_in_local_caches` in `tests/engines/test_dropped_records.py`.

**Cost.** After the first truncation, each L1 lookup takes one more lock and copies its list of keys. That was not measured.
