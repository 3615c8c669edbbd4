# LMCache's and SGLang's adapters trusted their configuration

K7, from the record, and the rest of lead L14, which an independent tester (a model) of the connectors read in the code.

An unchanged `namespace` gave new weights the old ones' keys. SGLang's back end accepted a server with several host
pools, and stored only one.

**Cause.** Neither plugin interface says anything about the weights, and the back end did not check the registration of
host pools.

**Fix.** `KvfleetLMCacheConnector` puts a hash of the weights, the data type and the quantization into the model's name.
SGLang's back end refuses any host pool but `kv`.

Not fixable in kvfleet: LMCache's own connector mixes adapters in L1, before any call reaches the plugin, and the
plugin's keys have no trace of the adapter. Its keys are refused unless the operator sets `assume_fixed_weights`.
SGLang's `HiCacheStorageConfig` has only the model's name, so its `namespace` is still trusted.

Ruled out by reading: a sliding-window hybrid such as Gemma 2 is accepted only when vLLM gives all layers one
full-attention cache group. Every block then holds all layers, and is copied whole.

**Rejected.** The full fingerprint in the model's name: the scheduler and each rank compute the name separately, and
must not disagree.

**Test.** `test_a_second_host_pool_is_refused` in `tests/engines/test_sglang.py`, and
`test_lmcache_keys_cover_the_weights` in `tests/engines/test_vllm_requests.py`.

**Cost.** With LMCache, the scheduler and each rank hash a local model's files at start.

**Open.** The two tests in `tests/engines/test_trusted_namespace.py` are expected to fail: an adapter that starts after the
weights file was replaced reads the earlier adapter's blocks. They run no engine.
