# Instructions were missing with a template that never prints a system message

**Found by** an independent tester (a model) of [the fix for Mistral's templates](clients-instructions-dropped-after-tool-result.md).

**Symptom.** With vLLM's `examples/tool_chat_template_glm4.jinja`, `instructions` had no effect if the last message was a user's. The request got a 200.

**Cause.** The probe with one system and one user's message detected the omission, but its only remedy was to merge the system messages.

**Fix.** If that probe lacks the system text, the Responses and Messages APIs always move it to the start of the last user's message.
A chat keeps vLLM's prompt.

**Test.** `test_instructions_are_kept_for_a_template_that_ignores_system_messages`.

**Cost.** These prompts differ from a chat's, and from those of a gateway of 0.5.0. A follow-up's cached prefix ends at the previous user's message.
