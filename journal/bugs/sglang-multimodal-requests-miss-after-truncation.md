# SGLang's multimodal requests miss the pool after the log is truncated or replaced

**Found by** a developer (a model), by reading [the fix for text requests](radix-sglang-servers-split-after-pool-replacement.md). There is no script.

**Symptom.** A server that has seen the pool's replacement and a new server derive different pool keys for the same image and prompt.
By reading, a dropped record changes the keys of a request with a salt in the same way.

**Cause.** The radix cache's salt contains the pool's salt, which `observe_hashes` extracts again. For a multimodal request, SGLang
prefixes the salt or hashes it with the media first, so the pool's keys keep the factors that depend on the server's history.

**Fix.** SGLang's own `bind_multimodal_cache_namespace` runs for the pool's salt too, and that result seeds the pool's keys. No derivation is repeated
in kvfleet, where an omitted factor would give wrong answers.

**Test.** `test_multimodal_requests_have_equal_pool_keys_after_a_pool_replacement` in `tests/engines/test_sglang_server.py` uses SGLang's request class
and a real pool. No multimodal server was run.

**A related lead.** A streaming session was suspected to crash when a deletion changes its salt between turns. SGLang's
`streaming_session.py` handles a changed salt explicitly, by clearing `shares_history`. That was read, and not run.

**Cost.** After a deletion or a truncation, the salt of each multimodal request is derived twice. That was not measured.
