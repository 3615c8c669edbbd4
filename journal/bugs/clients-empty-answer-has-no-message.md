# An empty answer had `output: []`

A lead of an independent tester (a model), area: clients.

**Symptom.** A response whose stop string came first had no item, on which the tester saw LiteLLM raise.

**Cause.** An item starts with its first text.

**Fix.** A response that ends without an item gets a message with an empty text, streamed or not. An upload has no answer,
and keeps `output: []`.

**Test.** `test_an_empty_answer_has_a_message`.

**Cost.** A follow-up of such a response has an empty assistant's turn, as a chat has.

Three other leads no longer hold. Null `input_examples` and `output_config.task_budget` are accepted, which
`test_null_stands_for_an_omitted_unsupported_field` now covers. `up --rollback` after a rotation of the admin token
stopped a cluster of 0.5.0 and not this one, in one run each. `benchmarks/flex_targets.py` prints the violations of each run,
and `bench` and `chaos` name them in their error and their report.
