# A hung prefill engine was not detected

Found by an independent tester (a model), in the area of vLLM. The script is
`crashes-and-hangs/vllm-hung-prefill-engine-undetected.py`. It exits with 0 after the fix, and so does its control.

**Symptom.** While a prompt arrived each second, 60 of 60 requests ran into their deadlines. After the fix the hang is
found after 13 s, with an `engine_timeout` of 11 s.

**Cause.** Each event and each change of the load counted as progress, and submissions and cancellations cause both
without vLLM.

**Fix.** An engine in another process counts its responses, and the worker judges only that count, for prefill and
decode.

**Test.** `test_a_hung_prefill_engine_is_found_while_prompts_arrive` in `tests/engines/test_vllm_sidecar.py` fails on
0.3.0.

**Cost.** None.
