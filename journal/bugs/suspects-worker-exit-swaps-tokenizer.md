# The exit of a worker gave a running version another tokenizer

**Found by** an independent tester (a model) of suspected bugs. Script: `suspects-worker-exit-swaps-tokenizer.py`.

**Symptom.** The gateway's tokenizer files were replaced for the next version. When one worker stopped, the running version's answer
changed.

**Cause.** The gateway loads a description again when its source leaves, to follow aliases and limits. That read the files again.

**Fix.** A label is [bound to a digest](../traffic-rule-order.md) of its tokenizer and template. A description with another digest changes
the aliases and limits, and keeps the loaded tokenizer. The script and its control exit 0.

**Test.** `the_exit_of_a_worker_does_not_load_replaced_tokenizer_files`.

**Cost.** A gateway that restarts with the replaced files does not serve the old version.
