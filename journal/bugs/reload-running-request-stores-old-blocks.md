# A request that ran during a weight reload saved old blocks under the new keys

**Found by** an independent tester (a model) of the connectors. Script: the tester's `reload-running-request-stores-old-blocks.py`.

**Symptom.** An engine with `KvfleetPoolConnector` got `reload_weights` while it streamed an answer. After `/reset_prefix_cache`, the prompt plus that
answer hit the pool and got a wrong answer, in 3 of 3 reloads.

**Cause.** Each save read the current namespace, although the request's later blocks depend on KV from the old weights.

**Fix.** A running request saves nothing after a reload, and a queued or preempted one gets new block hashes.

**Tests.** `test_a_request_that_spans_a_reload_saves_no_later_block` runs a real engine, and fails without the fix. Queued and preempted requests
are tested on a mock engine only. No tester has tried to break the fix. [A reset that preempts no request](reload-failed-reset-stores-old-blocks.md) needed another fix.

**Cost.** The later blocks of requests that span a reload are not cached in the pool.
