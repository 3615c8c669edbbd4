# A deleted response's text stayed in a temporary file (K10)

**Found by.** An independent tester (a model), testing suspected bugs.

**Symptom.** A gateway was killed during a write to a directory store. After `deleted: true`, `ID.turn#1` still had the
input.

**Script.** `lost-data/suspects-deleted-response-text-stays.py`. It exits 0, also with `--control`.

**Cause.** A deletion overwrote only the final paths.

**Fix.** A deletion writes its tombstones, and then removes the response's temporary files. A writer creates its
temporary file, checks for a tombstone, and only then writes text, so the deletion either finds the file or precedes the
check. `object_store` has no such check, so `storage/files.rs` writes the files. A repeated deletion completes an
interrupted one.

**Test.** `crates/gateway/src/storage/tests.rs`: `a_deletion_removes_the_temporary_files_of_its_response_only`.

**Cost.** A deletion lists its conversation's directory.
