# Second copies got lifetimes without a charge

**Found by** an independent tester (a model), area: the core.

**Symptom.** With slow links, both workers of a request keep some of its blocks. One tenant then held three times its quota of lifetimes.

**Cause.** A grant charges one home for each block, but a request's workers gave the lifetime to every home copy that they had. So did the order for the
surplus copy that a migration needs.

**Fix.** A request extends lifetimes only in its assignment's `home_ranges`, and an order only if it is for a home copy.

**Tests.** `only_the_charged_home_copies_get_a_lifetime` in `crates/worker/tests/state_machine/lifetimes.rs`, and
`test_second_copies_stay_within_the_lifetime_quota`, which was an expected failure.

**Cost.** None.
