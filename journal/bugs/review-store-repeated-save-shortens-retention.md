# A repeated save kept the first attempt's expiry

**Found by.** An independent tester (a model), reviewing the fixes of the response store.

**Symptom.** After an outage of the store between the turn and the response, longer than the retention, a background
response ended as cancelled and could not be read.

**Script.** The tester's script exits 0, also with `--control`.

**Cause.** The expiry is in the turn, which is written once and before the commit.

**Fix.** A save that finds its turn writes the later expiry to `ID.expiry`. Readers look for that only once the turn's
has passed.

**Test.** `crates/gateway/src/storage/tests.rs`: `the_retention_counts_from_the_save_that_commits`.

**Cost.** One more read for an expired background response.
