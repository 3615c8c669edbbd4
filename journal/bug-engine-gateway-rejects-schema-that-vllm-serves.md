# The gateway rejects some malformed schemas that vLLM serves (open)

Found by an independent tester (a model), area: engine. Script: `engine-gateway-rejects-schema-that-vllm-serves.py`.

**Symptom.** The schema `{"properties": {"a": {"type": "integer"}}, "items": null}` gets 400 `invalid_value`. vLLM and
0.3.0 serve it.

**Cause.** Without `type`, `validate_schema` checks both the object and the array keywords. This is a regression from
the fix of K23.

**Test.** `test_a_schema_that_the_engine_serves_is_accepted` is expected to fail. No fix was tried.
