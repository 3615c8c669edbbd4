# Two documented inputs of the Messages API got a 400

**Found by** an independent tester (a model), area: clients. Script: `clients-messages-documented-blocks-refused.py`.

**Symptom.** A `document` in a tool result, and the thinking type `between_tools`, were unknown variants.

**Cause.** Tool results had their own reader, which knew only text, and the enum lacked that type.

**Fix.** One reader serves all blocks. `tool_reference` still gets a 400, which the manual now lists. The script and its control exit 0.

**Test.** `test_random_conversations_have_one_prompt` and `test_the_tool_runner_works_at_its_defaults`, which fail on 0.5.0.

**Cost.** None.
