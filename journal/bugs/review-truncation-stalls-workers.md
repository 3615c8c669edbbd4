# Dropping a salt's record stalled workers with many pool values

**Found by** an independent tester (a model) that reviewed the fix in [truncation-erases-later-values.md](truncation-erases-later-values.md), which caused it.

**Symptom.** With up to 600,000 separate values of `UNKNOWN_SALT` on two workers, the slowest completion took 0.52 s and 1.28 s at the truncation, and 0.06 s without one.

**Cause.** The worker removed each extent from its queues and its scope index and inserted it again, in one step of its loop.

**Fix.** It assigns the epoch in place. With 468,532 values, the script's slowest completion then took 0.24 s, in one run on a loaded machine.

**Tests.** `crates/store/tests/store/truncation.rs` covers the epochs. No test fails without this fix, because only the duration differs.

**Still open.** The step is still linear in the tenant's values, once for each issuer that truncates. The expected failure
`a_truncation_updates_a_bounded_number_of_values_in_one_step` counts the values.
