# The retention counted from a response's start

**Found by.** An independent tester (a model), testing stored responses.

**Symptom.** A response that took longer than `gateway.response_retention` was reported as stored, and could never be
read.

**Script.** `lost-data/responses-retention-counts-from-start.py`. It exits 0, also with `--control`.

**Cause.** The id fixed the expiry before the first token.

**Fix.** The id has an upper bound, the deadline plus the retention. The turn has the exact time, which reads,
follow-ups and removal use. A failed or cancelled response has no turn, and expires at the bound.

**Test.** `crates/gateway/src/storage/tests.rs`: `reads_and_removal_count_the_retention_from_the_outcome`;
`tests/python/test_stored_responses.py`: `test_a_response_that_outlasts_its_retention_is_read_after_its_outcome`.

**Cost.** Expiry reads one turn of each conversation that its ids alone do not show to have expired.
