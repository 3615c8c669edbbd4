# Small differences in prompts and items

**Found by** an independent tester (a model), area: clients. It was a lead without a script.

**Symptom.** (1) An empty final message of the assistant added a turn. (2) A chat's `refusal` was dropped. (3) An empty block in a
tool result gave the APIs different prompts. (4) A tool's name was taken from its first delta only. (5) Nested fields of tools and
blocks were ignored. Running vLLM showed two more: (6) for a template that reads parts, it keeps empty texts when it joins them, and (7)
it passes a part's other fields to the template.

**Cause.** Each adapter had its own rules, and the tests' description of vLLM lacked (6) and (7).

**Fix.** (1) is answered with the generation prompt. (2) gets a 400, since vLLM ignores the field, and a part of that type works. (3),
(6) and (7) follow vLLM. (4) A call's start event waits for its arguments, the next item or the end. (5) Tables reject the known fields
that a chat cannot represent. A message's `phase` stays accepted: a chat shows commentary by the calls that follow it.

**Test.** `test_prompt_parity.py` and `test_a_template_gets_the_other_fields_of_a_part`, which fail on 0.5.0, and
`a_tool_call_starts_with_its_whole_name`. No engine was seen to split a name.

**Cost.** Such prompts miss the cache once.
