# One slow validation made other tenants' requests time out

**Found by** an independent tester (a model) of [the previous fix](tenant-schema-validation-counts-as-hang.md).
Script: the tester's `grammar-slow-validation-blocks-other-tenants.py`, also with `--decode`.

**Symptom.** A 22 KB schema took outlines over 40 s to validate. Two of another tenant's six requests got 504 beside idle workers.

**Cause.** That fix had one thread, which a cancellation does not free. It also let a prefill wait for its validation without a bound, with probes
that kept the worker healthy, and the worker starts no other long prompt meanwhile.

**Fix.** A prefill waits 3 s at most and then runs, since the decode engine validates again. Its probes are gone. Requests without a grammar are served again.

**Test.** `test_an_engine_that_validates_a_grammar_is_not_hung` fails without the fix.

**What that left.** One slow validation blocked its engine's other requests with grammars (`--decode`). Plain vLLM blocks every request meanwhile.

**Tried and undone.** Eight threads fixed that case. A tester (a model) then showed that concurrent validations prolong Python's garbage collections beyond
`worker.engine_timeout` (`bypass-concurrent-validations-count-as-hang.py`). Engines left service, and 11 to 29 of another tenant's 65 plain requests failed, which is worse.
Two threads failed that script too. With one, the tester saw 65 of 65 served. In a later run on a busy machine, both engines left service once and one request got a 503,
so that script can still fail.

**Second fix.** Validations run in other processes, so they share no GIL or garbage collector with the server, and a cancellation ends them.
Four run at a time for up to 2 s, and only one for longer, which bounds their memory. A spawned process would import vLLM again, so the
processes are forks of one that the server forks before it has requests. `test_a_slow_validation_blocks_no_other_grammar` and `test_vllm_validation.py` cover it.
In one run on a cluster, three schemas of 250 properties took 11 to 23 s to get vLLM's own 400. Meanwhile all 43 requests with a small grammar were served, in a median of 0.03 s
as on the idle cluster, and in at most 0.31 s.

**Cost.** An invalid grammar whose validation ends after over 3 s gets its 400 after the prefill.
