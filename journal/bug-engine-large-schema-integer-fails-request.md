# A schema's large integer ends with `engine_failed` (open)

Found by an independent tester (a model), area: engine. Script: `engine-large-schema-integer-fails-request.py`.

**Symptom.** A schema with an integer of 2^64 or more, as in `maximum`, gets 502 `engine_failed` from healthy engines.
0.3.0 rounded the integer to a float, and served the request.

**Cause.** `build_answer_format` now forwards the literal. vLLM answers 500, and each 500 counts as an engine failure.

**Test.** `test_a_large_schema_integer_is_served_or_rejected` is expected to fail. No fix was tried.
