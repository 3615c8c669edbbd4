# The gateway rejected malformed schemas that vLLM serves

Found by an independent tester (a model), area: vLLM. Script: `engine-gateway-rejects-schema-that-vllm-serves.py`.

Trigger: a schema without `type` that has `properties` and a null `items`. It was a regression that no release had.

Cause: the check before admission visited the array keywords of a schema that vLLM compiles as an object.

Fix: it infers the type as vLLM does, and leaves a null `additionalProperties` to the engine.

Test: `test_a_schema_that_the_engine_serves_is_accepted`, whose request fails without the fix. No cost.

A tester (a model) of the clients later showed that the `outlines` back end ignores a `required` of `true`, which the gateway rejects
(`tenant-gateway-rejects-outlines-schema.py`). The docs promise a 400 for a malformed schema, so that stays. A comment that claimed otherwise was corrected.
