# The test of speed probes fails on a fast CPU

**Found by** a reviewer (a model) who read the engine tests after CI had failed in one of them. The end of CI's output did not name the
test, so `.ci/engines` now prints the failures last. The races of [a decode engine](sampler-crash-reaches-decode-engine.md) and
[a crash's report](crash-report-follows-failed-handoff.md) are the other possible causes.

**Symptom.** With `hardware.decode_step_base=2ms`, `test_a_probe_finds_that_a_slow_engine_has_recovered` fails its precondition: the
request with a deadline of 15 s is admitted. It was not seen without that setting. `up` measured 3.5 to 14.4 ms in four runs on a loaded host.

**Cause.** A scheduler weights each step by its nominal time, and limits each sample to four times its estimate, so that one stall does not
refuse requests. By that recurrence, 29 steps of 0.3 s give a prediction of over 15 s only if the nominal step takes about 3 ms or more.

**Fix.** The test sets the nominal step to 10 ms instead of using the measured one. Its workload and both assertions are unchanged.

The same reading showed that the eight simultaneous requests of `test_more_readers_run_than_unshared_memory_holds` could not be admitted on credit,
because their deadline was within the latency targets. A plan that was 40 ms late would then give a 503. They now have a deadline
of 1,000 s; the test is about memory, and asserts nothing about deadlines. That 503 was not reproduced. Another tester (a model) approved both changes.
