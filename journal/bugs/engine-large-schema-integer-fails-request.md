# A schema's integer of 2^64 or more ended with `engine_failed`

Found by an independent tester (a model), area: vLLM. Script: `engine-large-schema-integer-fails-request.py`.

Trigger: such an integer in `maximum`, `const`, `enum` or `default`. It was a regression that no release had: 0.3.0
rounded the integer.

Cause: vLLM sends a schema to its core as MessagePack, which has no such integers. Its own route answers 500.

Fix: the schema is passed on as JSON text. What a grammar back end makes of such a number is its own matter.

Test: `test_a_large_schema_integer_is_served`, which fails without the fix. No cost.
