# Engines shared the blocks of different images

Found by an independent tester (a model) of the connectors. Script: `wrong-answers/connectors-image-counter-keys.py`.

A blue image was called red, with 128 cached tokens from another engine.

**Cause.** With both of its caches off, vLLM names an image by a counter of its process, and the connector took vLLM's
block hashes on trust.

**Fix.** `vllm/inputs.py` classifies every argument of vLLM 0.33's `Request`, and an unknown argument with a value
bypasses the pool. Blocks are shared only up to the first item without a content hash. Reading vLLM's hasher gave more
cases: a client's `uuid`; an encoder's LoRA adapter; the type of `prompt_embeds` and the mask of a mixed prompt; and
token type ids. A `uuid` that vLLM hashes with processor options cannot be told from a content hash, and stays the
client's assertion.

SGLang 1.0.1's keys were read too. They cover the salt and `extra_key`, and hashes of multimodal items replace their
tokens. SGLang itself keeps `input_embeds` and positional overrides out of its cache.

**Rejected.** Matching the counter's text fails, because vLLM hashes it when a request has `mm_processor_kwargs`.
Refusing the flags at start would refuse ordinary use.

**Test.** `tests/engines/test_vllm_requests.py`: `test_blocks_are_saved_only_before_an_unidentified_input`.

**Cost.** Such blocks are not cached in the pool.
