# `KvfleetLMCacheConnector` in a `MultiConnector` crashed the engine

Found by an independent tester (a model) of the LMCache corrections. The script is `finds/plugin-multi-connector-unregistered-name-crashes-engine.py`.

**Symptom.** The first request got status 500, and vLLM exited with `Connector 'KvfleetLMCacheConnector' is not registered`.

**Cause.** `MultiConnector` decodes a part's statistics by its class name in vLLM's registry, and ignores its module path. kvfleet's other connectors have no statistics.

**Fix.** The plugin resolves that name in `get_connector_class_by_name`, which has no other caller in vLLM.

**Rejected by reading.** `register_connector` would also accept a configuration without the module path, for which the plugin does not observe the front end.

**Limit.** A subclass with another name needs its own registration, like every external connector with statistics.

**Test.** `test_the_statistics_of_a_part_are_absent_or_decoded` in `tests/engines/test_vllm_multi_connector.py`.

**Cost.** None.
