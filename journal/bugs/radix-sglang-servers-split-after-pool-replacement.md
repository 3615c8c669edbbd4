# SGLang servers shared no pages across a replacement of the pool

Found by an independent tester (a model) of the engines' own caches, with `radix-sglang-servers-split-after-pool-replacement.py`.

**Symptom.** A server handles a request, the pool restarts with empty directories, and a second server starts. Neither hits what the other
stores, until the first restarts. Only hits are lost. By reading, 0.3.0 did not have this bug.

**Cause.** A new cluster has no record of earlier deletions, so `EpochSelector.derive_salt` adds the cluster id if it differs from the first that
the process saw. SGLang hashes that salt into the pool's keys. The salt also has the log's start, so salted pages missed the pool after every truncation, even
for another tenant's deletion.

**Fix.** A derived salt now contains a second salt for the pool, which depends only on the request's salt and its epoch. `_sglang_keys.py`
computes each hash chain for both, and the back end replaces the keys. Pages of earlier requests now have the pool keys of later ones, so
they must not be stored. A scheduler already refuses those from before a dropped record, and the back end refuses those from before a new cluster id.

**Rejected by reading.** None of these was run.

- Always adding the id changes the KV event hashes of every request in ordinary use (`get_event_hash_str`), which cache-aware routers consume.
- Never adding it lets deleted pages of the radix cache hit again.
- SGLang hashes `extra_key` into the pool's keys too, in Python and in its compiled tree, so that field cannot hold a local factor.
- SGLang flushes its radix cache only when it is idle, so a flush would hold new requests until the longest answer ends.

**Limit.** SGLang hashes a multimodal request's salt together with its media, so that request keeps the old behaviour. So does a prefix that has left
the table of the last 131,072 keys. Both only lose hits.

**Test.** `test_servers_have_equal_pool_keys_after_a_pool_replacement`, `test_a_new_pool_gets_no_pages_of_earlier_requests` and
`test_a_truncation_changes_no_pool_keys` in `tests/engines/test_sglang_server.py`. The first replaces an expected failure that compared the salts, which must differ.

**Cost.** Pages with a derived salt are hashed twice, and each rank keeps that table. Neither was measured.
