# Pool values of the model's block size exceed the DRAM capacity (open)

**Found by** an independent tester (a model) of upgrades. Script: the tester's `upgrade-block-sized-values-exceed-dram.py`.

**Symptom.** With the default model and 57 MB of DRAM, 200,000 single values of 2,048 bytes take a worker to 183 MB. Values of
2,047 bytes take it to 81 MB.

**Cause.** The store tells values from model blocks by size, and charges no bookkeeping for model blocks.

**Why it is open.** There was no time to try a fix. The owner identifies only unsalted values, because a salted one has the same
owner as a request of that salt. Charging all blocks would make a scaled model hold fewer than a full-size one. A fix
needs a mark in the slot's record and in a handover.

**Expected failure.** `a_value_of_the_models_block_size_is_charged_its_bookkeeping`.
