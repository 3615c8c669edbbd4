# SGLang servers share no pages across a replacement of the pool

Open. Found by an independent tester (a model) of the engines' own caches, with `radix-sglang-servers-split-after-pool-replacement.py`.

**Symptom.** A server handles a request, the pool restarts with empty directories, and a second server starts. Neither hits what the other
stores, until the first restarts. Only hits are lost. By reading, 0.3.0 did not have this bug.

**Cause.** A new cluster has no record of earlier deletions, so `EpochSelector.derive_salt` adds the cluster id if it differs from the first that
the process saw. SGLang hashes that salt into the pool's keys.

**Rejected by reading.** None of these was run.

- Always adding the id changes the KV event hashes of every request in ordinary use (`get_event_hash_str`), which cache-aware routers consume.
- Never adding it lets deleted pages of the radix cache hit again.
- SGLang hashes `extra_key` into the pool's keys too, in Python and in its compiled tree, so that field cannot hold a local factor.

Not tried: flushing the radix cache on all ranks when the id changes, in place of the new salt.

**Test.** `test_servers_derive_equal_salts_after_a_pool_replacement` is expected to fail.
