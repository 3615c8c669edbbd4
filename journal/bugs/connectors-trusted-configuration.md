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

Ruled out by reading: a sliding-window hybrid such as Gemma 2 is accepted only when vLLM gives all layers one
full-attention cache group. Every block then holds all layers, and is copied whole.

**Rejected.** The full fingerprint in the model's name: the scheduler and each rank compute the name separately, and
must not disagree.

**Test.** `test_a_second_host_pool_is_refused` in `tests/engines/test_sglang.py`, and
`test_lmcache_keys_cover_the_weights` in `tests/engines/test_vllm_requests.py`.

**Cost.** With LMCache, the scheduler and each rank hash a local model's files at start.

## The weights behind `namespace`

An adapter that started after the weights were replaced still read the earlier adapter's blocks.

**SGLang.** The back end runs in the scheduler's process. No global refers to the model runner, and SGLang freezes objects
out of the garbage collector's lists, so the back end finds the scheduler among its callers. Keys now cover the model's
files or commit, its configuration, data types and quantization, the files of the loaded LoRA adapters, and the rank's
loaded parameters. Experts are left to the files, because prefill and decode servers distribute them differently.

With latent attention, all ranks read one rank's pages, so their keys must be equal. The first fix omitted the parameters there.
Now the ranks gather them; SGLang's attachment already has a collective, in `_create_sync_groups`. Exact hashes of the shards would
separate servers with different parallelism, as they had separated the ranks of data-parallel attention. So keys cover the counts of each
parameter's byte values, summed over its distinct shards. Real servers with a small DeepSeek-V3 logged one digest with two ranks and with one.
They served no request, because SGLang's `torch_native` attention fails on that model.

Those counts miss experts and the order of elements. A plugin therefore records the files' inodes and change times before the load, and after a
change keys cover all shards exactly. That left [a directory that is swapped and swapped back](sglang-directory-swapped-during-load.md).

**LMCache with `assume_fixed_weights`.** The adapter runs in another process, and its keys have only the model's name
(`get_dcp_decorated_model_name` in LMCache 0.5.7). If that is a local path, keys now cover its files, and become private once
they change. For a hub name, keys cover the commit in the server's hub cache, and become private if that has several, or if the server
[has neither the files nor that cache](lmcache-unreadable-model-shares-blocks.md).

**Test.** `tests/engines/test_trusted_namespace.py`.
`test_keys_cover_the_loaded_model` and `test_ranks_with_equal_pages_identify_the_whole_model` in `tests/engines/test_sglang_server.py`
have mock runners.

**Cost.** Each SGLang rank hashes a local model's files and its parameters at each attachment. LMCache's adapter hashes the
files once, misses if that takes over 4 s, and lists them for each batch. None of this was measured on a large model.
