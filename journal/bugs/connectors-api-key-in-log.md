# Engines logged the adapter's API key

A lead from an independent tester (a model), confirmed in the source: vLLM logs its non-default arguments at start, and
LMCache its `adapter_params`.

**Cause.** Those options were the only way to give an adapter its key.

**Fix.** All three adapters read `KVFLEET_API_KEY`, and the docs say to use it. A key in the options is still logged.

**Test.** `test_the_api_key_may_come_from_the_environment` in `tests/engines/test_lmcache.py`.
