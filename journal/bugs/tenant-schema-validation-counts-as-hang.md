# A burst of large schemas made healthy engines count as hung

**Found by** an independent tester (a model) of the clients and connectors. Script: the tester's `tenant-schema-validation-counts-as-hang.py`.

**Symptom.** One tenant sent 96 requests with an 80 KB schema. The decode engine left service, and 86 of them got 502, as did another tenant's requests.

**Cause.** vLLM validates each schema on its API server's event loop, without a cache, so `/health` got no answer.
[The earlier fix](vllm-slow-schema-counts-as-engine-hang.md) covered only the compilation.

**Fix.** The worker's route validates on threads of its own; XGrammar releases the interpreter lock. vLLM logs once that it deprecates the
prepared request that `generate` then gets. The first version [blocked other requests](grammar-slow-validation-blocks-other-tenants.md).

**Test.** `test_an_engine_that_validates_a_grammar_is_not_hung` fails without the fix.

**Cost.** A switch of threads for each request with a grammar, which was not measured.
