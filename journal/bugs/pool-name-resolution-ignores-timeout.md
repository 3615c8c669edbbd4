# Resolving a scheduler's name had no timeout

Found by an independent tester (a model) of the pool clients. Script:
`crashes-and-hangs/pool-name-resolution-ignores-timeout.py`.

With a silent name server, each lookup took 10 s.

**Cause.** `lookup_host` was outside the timeout, and every call repeated it.

**Fix.** Callers share one background resolution of each name, wait for it up to `timeout`, and then use the last known
addresses. `connect` has none, so it waits up to 5 s longer if no other scheduler answers.

**Rejected.** A plain timeout would never connect where the first name server is dead, since the resolver takes 5 s to
try the second.

**Test.** `tests/engines/test_pool_client.py`: `test_a_blocked_name_resolution_times_out`.

**Cost.** None on the request path.
