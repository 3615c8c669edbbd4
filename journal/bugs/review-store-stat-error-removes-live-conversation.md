# Expiry removed a live conversation whose files it could not examine

**Found by.** An independent tester (a model), reviewing the fixes of the response store.

**Symptom.** With `stat` failing for the files of its live responses, expiry removed a whole conversation, without a
warning.

**Script.** The tester's script exits 0, also with `--control`.

**Cause.** The listing of `object_store` omits an entry after any error.

**Fix.** A directory's listing fails for any error but a missing file, which leaves the marker for the next scan.

**Test.** `crates/gateway/src/storage/tests.rs`: `expiry_keeps_a_conversation_with_a_file_that_it_cannot_examine`.

**Cost.** None.
