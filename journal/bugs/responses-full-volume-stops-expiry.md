# One live conversation stopped all expiry on a full volume

**Found by.** An independent tester (a model), testing stored responses.

**Symptom.** Expired conversations stayed, so the volume stayed full.

**Script.** `lost-data/responses-full-volume-stops-expiry.py`. It exits 0, also with `--control`.

**Cause.** The new marker of a live conversation could not be written, and the first error ended the scan.

**Fix.** An error leaves that one marker for the next scan. A tombstone in a directory truncates its file, so a deletion
needs no free block either.

**Test.** `crates/gateway/src/storage/tests.rs`: `a_marker_that_cannot_be_moved_does_not_stop_expiry`.

**Cost.** None.
