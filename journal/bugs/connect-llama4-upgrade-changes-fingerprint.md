# A rolling upgrade from 0.3.0 took a Llama 4 cluster down

Found by an independent tester (a model) of the connectors. The script is `finds/connect-llama4-upgrade-changes-fingerprint.py`.

**Symptom.** After the changelog's steps, no upgraded worker joined, because the `[model]` sections differed. Every request got 503.

**Cause.** Two fixes had added factors to the fingerprint, which the handshake compares: the settings that some models derive from the
context limit, and the variants of ROCm.

**Fix.** Both are part of `model.weights_digest` instead, which is in the keys too, but may differ from the schedulers'.

**Test.** `test_only_the_digest_covers_the_attention_temperature_of_llama_4` and `test_only_the_digest_covers_the_variants_of_rocm` in
`tests/engines/test_vllm_configuration.py`. ROCm is a mock there.

**Cost.** None.
