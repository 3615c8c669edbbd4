# A request that crashes a prefill engine's sampler can also crash a decode engine

**Found by** repeating the engine tests after CI had failed in one of them. The end of CI's output did not name the test, so this bug is a
possible cause of that failure, as are [a second race](crash-report-follows-failed-handoff.md) and [the probe test's](probe-test-depends-on-cpu-speed.md). Release 0.5.0 has the same order of events.

**Symptom.** `test_a_request_that_raises_an_input_error_crashes_one_engine[prefill]` counted two crashed engines in 1 of 3 runs. The
logs showed the same exception in a prefill engine and a decode engine, within about 35 ms.

**Cause.** The connector saves a step's blocks after the forward pass, and vLLM samples after that. The prefill worker passed each block
on at once. With the last one the decode worker started the request, in a race with the crash's report and the gateway's cancellation.

**Fix.** A prefill completion returns its last block only after its token. The earlier blocks still leave as they are saved.

**Test.** The test's sampler now waits 1 s before it raises, so the blocks always win the race. It then fails without the fix, and passes
with it. The test also counts an engine as crashed if that cannot generate a token. It used `/health` after the first crash that it
saw, which could miss the second.

**Cost.** On vLLM, the first token of a prompt with uncached blocks is later by the time from the last save to the prefill's token. A tester
(a model) measured 4 to 6 ms with the tests' small model on 8 shared cores, in 120 alternating pairs for each length: medians of 34.7 and 39.2 ms
for 130 tokens, 61.1 and 64.8 ms for 390, and 105.5 and 111.0 ms for 900.
