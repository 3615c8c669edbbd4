# Pool values of the model's block size exceeded the DRAM capacity

**Found by** an independent tester (a model) of upgrades. Script: the tester's `upgrade-block-sized-values-exceed-dram.py`.

**Symptom.** With the default model and 57 MB of DRAM, 200,000 single values of 2,048 bytes take a worker to 183 MB. Values of
2,047 bytes take it to 81 MB.

**Cause.** The store tells values from model blocks by size, and charges no bookkeeping for model blocks.

**Fix.** The owner also identifies a value if it has no salt or an unknown one. The script and its control exit 0.

**Test.** `unsalted_values_of_the_models_block_size_are_charged_their_bookkeeping`, which fails without the fix.

**Still open.** A salted value has the same owner as a request of that salt. Charging all blocks would make a scaled model hold
fewer than a full-size one. A fix needs a mark in the slot's record and in a handover, which was not tried.
`salted_values_of_the_models_block_size_are_charged_their_bookkeeping` is the expected failure.

**Ruled out.** The tester also saw an empty worker charged for DRAM after a deletion of small values. That is heap that is
still resident. After 50,000 values of 500 bytes, the charge was 44 MB at first, and 12 MB from 12 s after the deletion, with 33 MB
resident.

**Cost.** A worker holds fewer such values.
