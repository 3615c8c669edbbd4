# Silent schedulers limited an engine to one request a second

Found by an independent tester (a model) of the connectors. Script: `crashes-and-hangs/connectors-lookup-backlog.py`.

Of 60 concurrent requests, the slowest took 60 s.

**Cause.** Each request waited without a deadline for its own lookup, behind all earlier ones.

**Fix.** In vLLM, a lookup is a miss 4 s after it was queued, and is not started after that. Its request then saves
nothing. In LMCache's adapter, calls that have waited 2 s fail while other calls are failing.

**Test.** `tests/engines/test_vllm_requests.py`:
`test_every_lookup_ends_after_one_timeout_while_the_schedulers_are_silent`; `tests/engines/test_lmcache.py`:
`test_lookups_do_not_queue_behind_failed_ones`.

**Cost.** Each request still waits up to 4 s during such an outage.
