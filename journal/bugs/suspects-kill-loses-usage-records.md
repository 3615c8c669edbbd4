# A killed gateway lost the records of completed answers (K7)

**Found by.** An independent tester (a model), testing suspected bugs.

**Symptom.** 20 of 1,130 answers had no record after five kills, on a volume whose syncs took 400 ms.

**Script.** `lost-data/suspects-kill-loses-usage-records.py`. It exits 0, also with `--control`.

**Cause.** An answer did not wait for its record, and one thread both wrote and synced.

**Fix.** The end of an answer waits until the kernel has its record, unless the current write has taken 200 ms. Another
thread syncs. Any gateway can serve a background response once it is stored, so it gets a record with all its tokens
before that, with the outcome that a kill would give it. `kvfleet usage` skips the NUL bytes that a power loss leaves.

**Test.** `crates/gateway/src/monitoring/usage_log.rs`: `an_answer_waits_for_its_record_unless_the_write_is_stalled`;
`tests/python/test_usage_records.py`: `test_an_answer_ends_after_its_record_is_written` and
`test_usage_reads_a_file_that_a_power_loss_has_left`.

**Cost.** Two thread switches and a write before an answer's last byte, only with a usage log. A background response has
two lines, and so has [a streamed one](responses-kill-after-save-loses-usage.md).
