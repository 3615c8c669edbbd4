# SGLang missed a model directory that was swapped and swapped back during its start

The rest of K7, a known issue. It has no script.

**Symptom.** Another checkpoint takes the model's path while SGLang loads it, and the original returns before the back end attaches. If the two differ
only in experts or, with latent attention, in the order of elements, the server has the original's keys. A directory of `--lora-paths` had the same bug for any difference.

**Cause.** Renaming a directory changes neither the inodes nor the change times of its files, and the description of the parameters is inexact so
that it is equal for any parallelism.

**Fix.** As for vLLM, the plugin hashes each tensor between the default loader and the model, where it is not yet sharded. LoRA adapters use that loader too. If the
plugin saw no tensor of a local model, keys cover every rank's exact parameters.

**Rejected by reading.** The change times of the directories on the path also change when a sibling is created, which would disable sharing.

**Test.** `test_keys_cover_a_directory_that_was_swapped_only_during_the_load` and `test_ranks_with_equal_pages_identify_the_order_of_elements`
in `tests/engines/test_sglang_server.py`. A real server with a small DeepSeek-V3, whose launcher swapped the directories around the load, logged the original's
digest before the fix, and another one after it. Servers with one and with two ranks still log equal digests.

**Cost.** With the package installed, each rank of a server with a hierarchical cache hashes a local checkpoint once more at start. That was not measured on
a large model. With other loaders, or without the plugin, only servers with equal parallelism share a local model's pages.
