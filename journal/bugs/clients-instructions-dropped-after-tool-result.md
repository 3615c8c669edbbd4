# Instructions were missing from a prompt that did not end with a user's message

**Found by** an independent tester (a model), area: clients. Script: `clients-instructions-dropped-after-tool-result.py`.

**Symptom.** With the templates of Mistral NeMo and Mistral 7B v0.3, `instructions` and `system` had no effect after a tool result, before a
prefill, and in a follow-up that continued an incomplete answer. The request got a 200.

**Cause.** These templates print the system message only within a final user's message, and every probe ended with one. Rendering all of
`trl`'s templates showed a second form: Gemma 3's and Mistral's oldest print nothing of a conversation that has only a system message.

**Fix.** Two more probes detect both. For such a template and conversation, the Responses and Messages APIs move the leading system messages to
the start of the last user's message, followed by an empty line, as the template would. So the step after a tool call keeps the prefix of the
step before it. Without a user's message, they become one. A chat keeps vLLM's prompt.

**Tests.** `test_instructions_are_kept_after_a_tool_result`, `test_instructions_are_kept_before_a_prefill` and
`test_instructions_are_kept_without_a_user_message`.

**Cost.** These prompts differ from a chat's, and from those of a gateway of 0.5.0.
