# Deleted blocks hit in an engine's cache once the log dropped their record

Found by an independent tester (a model) of the engines' adapters. The script is `finds/weights-prefix-cache-hits-after-record-drop.py`.

**Symptom.** With `pool.max_idle_age=10s`, a deleted prompt had 0 cached tokens 1 s after the deletion, and another had 512 after 26 s.

**Cause.** The local salt had only the epoch, which returns to its old value when the record is dropped.

**Fix.** The salt of vLLM's prefix cache and of SGLang's radix cache also covers the log's start, as a worker's does, and a change of the
cluster's id. An LMCache server empties its L1 tier when either changes. New keys there would have missed the pool too, and would never match a quota again.

**Test.** `tests/engines/test_dropped_records.py`.

**Cost.** After each truncation, requests with a salt miss the local cache once. All requests miss L1 once.
