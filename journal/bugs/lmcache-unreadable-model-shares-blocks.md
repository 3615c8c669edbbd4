# Engines with different weights shared blocks through an LMCache server that could not read the model

The rest of K7, a known issue. It has no script.

**Symptom.** Two LMCache servers have `assume_fixed_weights`, one `namespace`, and neither the model's path nor its hub cache, as in
containers of their own. Their engines use LMCache's own connector and different revisions. Each hits the other's blocks.

**Cause.** `LocalModel` took such a name for a model without files, which has a constant digest. It did the same if `namespace` named any
cached commit, although an engine without a pinned revision downloads and runs the next one.

**Fix.** Without files or exactly one cached commit, keys have a random id, which changes whenever an engine registers. The server logs the
remedies: access to the files, or `KvfleetLMCacheConnector`.

**Rejected.** Removing `assume_fixed_weights` would also refuse the setups whose weights the server can identify.

**Limit.** Engines that use one server at the same time send it equal keys. LMCache mixes those in L1, with or without the pool.

**Test.** `test_lmcache_keys_cover_the_revision` and `test_lmcache_keys_cover_the_revision_without_a_hub_cache` in
`tests/engines/test_trusted_namespace.py`. The second had compared LMCache's model names, which no change to kvfleet affects. It now stores and reads.

**Cost.** Such servers share no blocks, and an engine's start makes its server miss the pool. That includes a hub cache with several commits and a correct `namespace`.
