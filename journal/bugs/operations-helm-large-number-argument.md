# The Helm chart wrote large numbers with an exponent

**Found by** an independent tester (a model), area: operations. Script: `operations-helm-large-number-argument.py`.

**Symptom.** `extraArgs: [--dram-capacity, 256000000000]` became `2.56e+11`, and the worker exited. vLLM's arguments had the same fault.

**Cause.** Helm reads every number as a float64, and `quote` formats it with `%v`.

**Fix.** An argument that is not a string is written as JSON. Integers above 2^53 still need quotes, since Helm has already rounded them.

**Test.** `test_extra_arguments_keep_their_numbers`. **Cost.** None.
