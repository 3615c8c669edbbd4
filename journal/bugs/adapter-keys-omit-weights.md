# Keys omitted some weights and settings

**Found by** a model that compiled the known bugs from the documents. There is no script.

**Symptoms and causes.** After a worker extension had changed the weights, a real engine loaded 256 tokens of the old ones.
LMCache's keys omitted vLLM's version and all weights that were neither local nor on the hub. SGLang's keys had a LoRA adapter's
present `adapter_config.json` instead of the loaded one. The last two were shown on the engines' own objects, and not on servers.

**Fix.** A call of the operator's own code on the ranks counts as a reload, except beside a worker, which makes no such call.
Tensors are hashed unless a hub commit identifies them, and an engine whose loader is not observed gets keys of its own. LMCache's
keys have any version of vLLM but 0.33.0, so stored ones stay valid. SGLang's have the loaded settings of each adapter.

**Tests.** `test_weights_that_an_extension_has_changed_share_no_blocks` in `tests/engines/test_vllm_front_end.py`,
`test_lmcache_keys_cover_weights_from_elsewhere` and `test_keys_cover_the_loaded_model` fail on 0.5.0.

**Limit.** Code that changes weights without any call through vLLM, such as a thread in a rank, is not noticed.

**Cost.** A custom call that only reads also ends the sharing. The pages of SGLang servers with LoRA adapters, and LMCache's
objects of weights from elsewhere, miss once.
