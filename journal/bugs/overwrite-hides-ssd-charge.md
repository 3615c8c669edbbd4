# A put of another size lowered a tenant's charge for its SSD copy

**Found by** an independent tester (a model) who read the store (lead L23). There is no script.

**Symptom.** After a put of 256 bytes over an SSD-only value of 8 KiB, the tenant was charged for the small value and
kept the large slot.

**Cause.** A span has one size for both tiers.

**Fix.** A value that needs another slot size drops the SSD copy, and is written anew.

**Tests.** `value_sizes::a_smaller_value_does_not_hide_the_ssd_copy_that_it_replaces`, which fails without the fix.

**Cost.** Such a value is written to the SSD again.
