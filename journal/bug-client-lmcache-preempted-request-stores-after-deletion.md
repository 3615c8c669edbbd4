# A preempted request stored its blocks through LMCache after a deletion

Found by an independent tester (a model) of the clients.

**Symptom.** Two requests filled a small KV cache, and their salts were deleted while they ran. vLLM preempted one and resumed it,
and its blocks were then in the pool.

**Cause.** A resumed request looks its tokens up again, and that lookup opened a new scope.

**Fix.** A preempted request stores nothing, unless its keys have its epoch; see
`bug-adapters-running-requests-store-after-deletion.md`. The tester's script and its control pass.

**Test.** `test_lmcache_stores_nothing_after_a_preemption` in `tests/engines/test_vllm_steps.py`.

**Cost.** Without `kvfleet` in the connector's extra config, the rest of such a request is not cached.
