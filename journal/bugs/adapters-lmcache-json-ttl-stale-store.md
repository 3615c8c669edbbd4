# The LMCache adapter ignored a time to live in `--l1-manager`

Found by an independent tester (a model) of the adapters and pool clients.

With `--l1-manager '{..., "size_gb": 0.02, "read_ttl_seconds": 5}'`, the client's `timeout=30`, and stores during a 25 s
pause of the schedulers, 272 of 381 hits on a second engine gave wrong answers.

**Cause.** The adapter read only the two flags, so it used L1 memory for 150 s, long after LMCache had reused it.

**Fix.** It takes the shortest time to live of all managers, each of which defaults to the flags.

**Test.** `tests/engines/test_lmcache.py`: two new cases of `test_memory_is_not_used_after_its_lock_has_expired`.

**Cost.** None.

The tester's script is `adapters-lmcache-json-ttl-stale-store.py`.
