# A value that a client of 0.3.0 overwrote survived a salt's deletion

**Found by** an independent tester (a model) of upgrades, by reading. There is no script, and it was reproduced only in the store.

**Symptom.** A current client stores a value without a salt, and a client of 0.3.0 puts the same key. Any salt's deletion should
cover that client's values, but this one stayed.

**Cause.** A put kept the owner of an existing extent.

**Fix.** A put with an unknown salt gives an unsalted extent its owner, which the next erasure saves.

**Test.** `any_salt_covers_an_unsalted_value_that_a_released_client_has_overwritten`, which fails without the fix.

**Cost.** A salt's deletion then also erases the other values of that extent.
