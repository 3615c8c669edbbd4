# A request after a weight reload saved the old weights' blocks

**Found by** an independent tester (a model) of the connectors. Script: the tester's `outage-reload-stores-old-blocks.py`.

**Symptom.** An engine with `KvfleetPoolConnector` got `reload_weights`, a request whose prefix was in vLLM's own cache, and
`/reset_prefix_cache`. Later answers to that prompt were wrong.

**Cause.** The reload changed only the pool's keys. The request hit the old blocks in vLLM's cache and saved them under the new keys.

**Fix.** The salt of vLLM's cache covers the number of reloads. `test_engines_share_blocks_by_their_loaded_weights` fails without
it. The script and its control pass. [Running requests](reload-running-request-stores-old-blocks.md) needed another fix.

**Cost.** After a reload, each request's blocks are hashed twice. That was not measured.
