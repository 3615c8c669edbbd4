# Collecting past files after a full volume lost usage records

**Found by.** An independent tester (a model), testing tenants' accounting.

**Symptom.** 178 of 270 requests were billed, and the gateway never wrote again.

**Script.** `lost-data/tenants-usage-records-lost-after-full-volume.py`. It exits 0, also with `--control`.

**Cause.** A write that had stopped inside a line stayed on its file, also once that was removed. The open file kept the
volume full.

**Fix.** Each attempt closes a file that is past or collected, and starts the unfinished line again in a new one. Bytes
count as written only if the file is still in place afterwards. Every file has a new name.

**Test.** `crates/gateway/src/monitoring/usage_log.rs`:
`a_line_that_is_unfinished_in_a_collected_file_starts_again_in_a_new_one`.

**Cost.** Four `stat` calls for each batch. A file that is moved during a write can share a record with the next, which
the documented merge removes.
