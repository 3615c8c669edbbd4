# Pool values of the model's block size exceeded the DRAM capacity

**Found by** an independent tester (a model) of upgrades. Script: the tester's `upgrade-block-sized-values-exceed-dram.py`.

**Symptom.** With the default model and 57 MB of DRAM, 200,000 single values of 2,048 bytes take a worker to 183 MB. Values of
2,047 bytes take it to 81 MB.

**Cause.** The store tells values from model blocks by size, and charges no bookkeeping for model blocks.

**Fix.** The owner also identifies a value if it has no salt or an unknown one. The script and its control exit 0.

**Test.** `unsalted_values_of_the_models_block_size_are_charged_their_bookkeeping`, which fails without the fix.

**Salted values** had the same owner as a request of that salt, and charging all blocks would make a scaled model hold
fewer than a full-size one. Their owner now has a mark, which a handover carries. A slot's record stores it as a 2 in
the field that says whether the owner is known, so the layout and its version stay, and no file is migrated. By its code, 0.3.0 reads a 2
as an unknown owner, which any deletion covers, and drops the mark in a handover. A value that passes through such a worker is
therefore not charged. Tests: `salted_values_of_the_models_block_size_are_charged_their_bookkeeping`, which was the expected
failure and now sets the mark, and `a_salted_value_of_the_models_block_size_is_charged_its_bookkeeping_on_each_holder`, which fails
if a put does not set it. With a salted client, the script measures 183 MB before this fix and 79 MB after it.

**Ruled out.** The tester also saw an empty worker charged for DRAM after a deletion of small values. That is heap that is
still resident. After 50,000 values of 500 bytes, the charge was 44 MB at first, and 12 MB from 12 s after the deletion, with 33 MB
resident.

**Cost.** A worker holds fewer such values.
