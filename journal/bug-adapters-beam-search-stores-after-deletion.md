# A beam search stored its prompt again after a deletion

Found by an independent tester (a model) of the adapters and pool clients.

A salt was deleted while a completion with `use_beam_search` ran on `KvfleetPoolConnector`. The deletion erased 4 blocks,
and the pool then had 6.

**Cause.** vLLM submits an engine request for each token of each beam, and each opened a new scope. The Responses API
does the same for each tool call.

**Fix.** A step inherits the scope of its predecessor. For a beam, that has the same id prefix and salt, and the same
prompt without the last token. Through LMCache, which cannot pass a scope, only a search's first step stores.

Still open: a step on another data-parallel rank than its predecessor, a response whose client chose an id without
`resp_`, and tool calls through LMCache count as new requests.

**Rejected.** One scope for each id would stop the stores of a client that repeats its id after a deletion.

**Test.** `tests/engines/test_vllm_requests.py`: `test_a_deletion_covers_the_later_steps_of_a_request` and
`test_lmcache_stores_only_the_first_step_of_a_beam_search`. Tool calls and offline searches ran without a server only.
`test_a_deletion_covers_a_beam_step_on_another_rank` is expected to fail.

**Cost.** Up to 32,768 remembered steps in each engine. A search whose first scope query fails runs without the pool.
