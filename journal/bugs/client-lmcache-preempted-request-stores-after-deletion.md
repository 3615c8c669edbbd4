# A preempted request stored its blocks through LMCache after a deletion

Found by an independent tester (a model) of the clients.

**Symptom.** Two requests filled a small KV cache, and their salts were deleted while they ran. vLLM preempted one and resumed it,
and its blocks were then in the pool.

**Cause.** A resumed request looks its tokens up again, and that lookup opened a new scope.

**Fix.** A preempted request keeps the epoch in its keys; see
`adapters-running-requests-store-after-deletion.md`. The tester's script and its control pass.

**Test.** `test_a_preempted_request_keeps_its_lmcache_keys_after_a_deletion` in `tests/engines/test_vllm_steps.py`.

**Cost.** None.

The tester's script is `client-lmcache-preempted-request-stores-after-deletion.py`.
