# A request that has crashed a prefill engine is placed again before the crash is reported

**Found by** repeating `test_vllm_crashes.py` on a loaded host, after the fix of [another race](sampler-crash-reaches-decode-engine.md).

**Symptom.** In 3 of 7 runs, a request with an input error crashed two prefill engines instead of one. Two of them had a debug log, with
`BlocksUnavailable` for the first attempt, and no `CrashedEngine`.

**Cause.** The prefill worker reports the crash to the gateway, and ends its stream to the decode worker. If the decode worker's abort arrives
first, the gateway starts the next attempt at once, and ignores the report of the earlier one. `EngineFailed` was lost in the same way, so a
request could crash more than two engines.

**Fix.** If the handoff fails while a real engine's prefill is pending, the next attempt waits for 100 ms, and a report in that time counts.
Accepting the reports of earlier attempts was tried first. It was dropped without a run on engines, because the next engine can have the
request within milliseconds.

**Test.** `a_prefill_engines_failure_counts_if_the_decode_worker_aborts_first` fails without the fix. The engine test passed 7 of 7 runs with it, under the same load.

**Cost.** Such a request recovers up to 100 ms later on vLLM. A prefill worker that pauses for longer between its two messages still
lets the request reach another engine.
