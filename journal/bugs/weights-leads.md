# Smaller gaps in the engines' adapters

Leads of an independent tester (a model) of the engines' adapters. They have no scripts.

| Symptom and cause | Fix | Test |
| --- | --- | --- |
| With a hub model and a `VLLM_PLUGINS` without `kvfleet`, an engine started, and deletions missed later beam steps. Only a local model checked for the plugin. | Every connector refuses to start without it. | `test_a_hub_model_needs_the_plugin` |
| `continued_tokens` that violated the grammar got 502, because vLLM reports a rejected token as an internal error. After an end-of-sequence token, the grammar allowed any text. | The scheduler marks both with a `stop_reason`, which becomes a 400. | `test_a_continuation_must_match_its_grammar` |
| Two outages without a request between them shared an epoch, so the second hit local blocks that were deleted between them. | Each request of an outage now has [its own epoch](engine-cache-hits-during-pool-outage.md). | `test_requests_without_a_scope_have_different_salts` |

**Ruled out.** The loaders `tensorizer`, `ipc_cache` and `modelexpress` give a constant digest. The pool's and the worker's connectors refuse them at start
(`_LOAD_FORMATS` in `support.py`). With LMCache they are weights from elsewhere, which the documented `namespace` must identify.

**Cost.** An engine whose `VLLM_PLUGINS` lacks `kvfleet` does not start.
