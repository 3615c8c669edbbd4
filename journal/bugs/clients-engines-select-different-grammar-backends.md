# Engines selected different grammar back ends

Found by an independent tester (a model), in the area of the clients and connectors. The script is
`finds/clients-engines-select-different-grammar-backends.py`. It exits with 0 after the fix, and so does its control.

**Symptom.** Identical requests got 200 or 400 by their placement, and a moved answer failed.

**Cause.** With the back end `auto`, vLLM serves only the back end of an engine's first grammar.

**Fix.** The connector compiles a grammar of another back end with a second manager. Fixing the back end to XGrammar
would have rejected schemas that worked before.

**Test.** `test_an_engine_serves_the_grammars_of_two_backends` in `tests/engines/test_vllm_sidecar.py` fails without the
fix.

**Cost.** The package patches a method of vLLM at run time. If a tokenizer is larger than its model's vocabulary,
guidance cannot share the bitmask, so every engine rejects a grammar that needs it and names the flag that selects it.
That case and the outlines back end were not run.
