# A switched link split a gateway's store between two directories

**Found by.** An independent tester (a model), testing the operator's tools.

**Symptom.** After the store's symbolic link was switched to a copy, a confirmed response was lost, and a deleted one
could be continued.

**Script.** The tester's `operations-store-link-splits-reads-and-writes.py`. It exits 0, also with `--control`.

**Cause.** `LocalFileSystem` resolved the link at the start, and the gateway's own file operations did so each time.

**Fix.** No operation resolves links in advance.

**Test.** `crates/gateway/src/storage/tests.rs`: `every_operation_follows_a_link_that_is_switched_to_a_copy`.

**Cost.** None.
