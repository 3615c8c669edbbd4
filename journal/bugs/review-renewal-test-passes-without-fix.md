# A test of free renewals passed without its fix

**Found by** an independent tester (a model) that reviewed the fix in [core-reconnection-ends-free-renewals.md](core-reconnection-ends-free-renewals.md).

**Cause.** `test_a_renewal_is_free_after_workers_reconnect` repeated its last renewal, and each partial grant made a longer prefix free.

**Fix.** It asserts on the first renewal after the reconnection, as the expected failure did. The tester saw that fail twice without the product's fix.
