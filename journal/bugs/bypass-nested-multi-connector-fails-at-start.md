# `KvfleetLMCacheConnector` failed at start in a nested `MultiConnector`

Found by an independent tester (a model) of the LMCache fixes. It has no script.

**Symptom.** The engine did not start if the connector's `MultiConnector` was a part of another one.

**Cause.** `_uses_kvfleet` checked one level of parts, so the plugin did not observe the engine.

**Fix.** It checks the parts at any depth.

**Test.** `test_the_plugin_imports_the_module_of_a_nested_part` in `tests/engines/test_vllm_multi_connector.py`.

**Cost.** None.
