# A number that is not finite gave a background response three outcomes

**Found by.** An independent tester (a model), testing stored responses.

**Symptom.** With `Infinity` or `NaN` in `tools` or `metadata`, the stream said cancelled, `GET` completed, and a replay
failed.

**Script.** `lost-data/responses-nonfinite-number-cancels.py`. It exits 0, also with `--control`.

**Cause.** The stored response repeats the literal. Its status was read with plain `serde_json`, and a parse error
counted as `failed`. The tier and the error message were read in the same way.

**Fix.** All three use the parser that accepts these literals, and a parse error is `store_failed`.

**Test.** `crates/gateway/src/storage/tests.rs`:
`a_response_may_have_numbers_that_are_not_finite_and_a_damaged_one_has_no_status`.

**Cost.** None measured.
