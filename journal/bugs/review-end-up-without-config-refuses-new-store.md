# `up` refuses stored responses after the removal of its store and its config

**Found by** an independent tester (a model), area: review of the last fixes. Script: `review-end-up-without-config-refuses-new-store.py`.

**Symptom.** Every stored response got 502 until `responses/conversations` was created. Release 0.5.0 serves them.

**Cause.** `up` recognizes [an earlier run](review-store-local-directories-at-one-path-fail.md) only by `generated-config.toml`, but the schedulers' directories remember the store's path.

**Fix.** A scheduler's `traffic-rules.json`, which has that record, counts as an earlier run too. So does its log, which is all that a restored
backup has; a tester of the first fix (a model) found that case. A first run has none of these files, and still leaves the store unused.

**Test.** `test_up_starts_an_empty_store_after_the_removal_of_its_own`, whose cases without the config, and with only the log, fail without their fixes.
