# The vLLM plugin crashed if `kv_transfer_config` was a dict

Found by an independent tester (a model) of the connectors. The script is `finds/connect-plugin-rejects-dict-transfer-config.py`.

**Symptom.** With the package installed, `AsyncEngineArgs(..., kv_transfer_config={...})` raised a `TypeError` at start, with any connector. 0.3.0 had no plugin.

**Cause.** `_uses_kvfleet` read the argument before vLLM had converted it.

**Fix.** It accepts both forms.

**Test.** `test_the_transfer_config_may_be_a_dict` in `tests/engines/test_vllm_weights.py`.

**Cost.** None.
