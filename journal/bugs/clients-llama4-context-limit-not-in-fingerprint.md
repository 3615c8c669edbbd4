# Llama 4 engines with different context limits shared different blocks

Found by an independent tester (a model) of the clients. Script: `clients-llama4-context-limit-not-in-fingerprint.py`.

Two engines of a small random Llama 4 without QK norm had `--max-model-len` on either side of 32,768. The second hit
20,480 tokens of the first, and its answer differed from the third token on.

**Cause.** vLLM turns on `attn_temperature_tuning` by the context limit or the generation config, in the rank's process.
The fingerprint ignores both.

**Fix.** The weights' digest and LMCache's model name have the effective value. A search of vLLM 0.33's models for the two
settings found more candidates, which now include the limit: five models that pass it to dynamic RoPE, and dots3's video
processor. None of those was run.

**Rejected.** Including the limit for every model would change the fingerprint of every existing cluster.

**Test.** `test_only_the_digest_covers_the_attention_temperature_of_llama_4` in `tests/engines/test_vllm_configuration.py`.

**Cost.** These models get new keys.
