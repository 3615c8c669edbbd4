# An engine exited after its LMCache server restarted with a smaller chunk

**Found by** an independent tester (a model), in the area of connectors. The script is
`connectors-lmcache-restart-chunk-size-stops-engine.py`. It exits with 0 after the fix, and so does its control.

**Symptom.** vLLM's scheduler failed an assertion, because a hit had more tokens than its prompt.

**Cause.** LMCache compares chunk sizes only after a failed ping, and a short restart fails none of a scheduler's.

**Fix.** A closed connection marks the server as unhealthy in the scheduler, and a thread compares the sizes as soon as it
returns. The first version waited for the next heartbeat, so requests missed for up to that interval after each restart.

**Test.** `test_a_scheduler_trusts_no_server_whose_connection_has_closed` in `tests/engines/test_lmcache_restarts.py`.

**Cost.** None.
