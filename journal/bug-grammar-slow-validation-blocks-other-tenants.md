# One slow validation made other tenants' requests time out (partly open)

**Found by** an independent tester (a model) of [the previous fix](bug-tenant-schema-validation-counts-as-hang.md).
Script: the tester's `grammar-slow-validation-blocks-other-tenants.py`, also with `--decode`.

**Symptom.** A 22 KB schema took outlines over 40 s to validate. Two of another tenant's six requests got 504 beside idle workers.

**Cause.** That fix had one thread, which a cancellation does not free. It also let a prefill wait for its validation without a bound, with probes
that kept the worker healthy, and the worker starts no other long prompt meanwhile.

**Fix.** An engine has eight threads. A prefill waits 3 s at most and then runs, since the decode engine validates again. Its probes are gone.

**Tests.** `test_slow_validations_block_no_other_grammar[1]` and `test_an_engine_that_validates_a_grammar_is_not_hung` fail without the fix.

**Still open.** Eight slow validations on one engine block its other requests with grammars; `[8]` is an expected failure. A thread cannot be
stopped, and more threads could exhaust the memory. Processes could be stopped, which was not tried. Plain vLLM blocks every request during one validation.

**Cost.** An invalid grammar that takes over 3 s to validate gets its 400 after the prefill. Eight validations can use memory at once.
