# A moved completion lost its grammar (L12)

Found by an independent tester (a model), in the area of the clients and connectors. The script is
`finds/clients-reasoning-grammar-after-move.py`. It exits with 0 after the fix, and so does its control.

**Symptom.** With a reasoning parser, a moved `/v1/completions` answer failed, or continued without its grammar.

**Cause.** vLLM decided from the prompt whether reasoning had ended, and the prompt included the answer so far.

**Fix.** The earlier tokens are [output tokens](vllm-k6-penalties-and-seed-after-migration.md) now.

**Test.** The case with `<think>` of `test_a_moved_answer_equals_the_uninterrupted_one` in
`tests/engines/test_vllm_cluster.py` fails on 0.3.0.

**Cost.** None.
