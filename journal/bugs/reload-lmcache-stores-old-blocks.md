# With LMCache, a request after a weight reload saved the old weights' blocks

**Found by** an independent tester (a model) of the connectors. Script: the tester's `reload-lmcache-stores-old-blocks.py`.

**Symptom.** `KvfleetLMCacheConnector` got a prompt of 200 tokens, `reload_weights`, a prompt of 1,200 tokens with that prefix, and
`/reset_prefix_cache`. The long prompt then got a wrong answer, in 3 of 3 reloads.

**Cause.** [The pool connector's fix](outage-reload-stores-old-blocks.md) was missing in this connector.

**Fix.** It counts reloads too, and a request from before a reload loads no old objects. The tests use a mock engine, and fail without the fix.
No tester has tried to break it.

**Cost.** After a reload, each request's blocks are hashed twice. That was not measured.
