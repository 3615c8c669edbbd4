# Later blocks of a system prompt were missing from the prompt

**Found by.** An independent tester (a model), testing the repair of the prompt adapters.

**Symptom.** With the templates of Llama 3.1, Gemma 3 and Mistral 3, a Messages request with several `system` blocks was
answered from the first block alone. No release had this; in 0.5.0 the same loss hit the parts of a Responses system
message.

**Script.** The tester's own. It exits 0, also with `--control`.

**Cause.** Each block had become a part of its own, and these templates print `content[0].text` only.

**Fix.** When a template is loaded, the gateway renders a conversation with two parts in each message, without and with
tools. For each role whose second part is missing, the Responses and Messages APIs join the parts. A chat keeps vLLM's
prompt.

**Test.** `test_no_part_is_lost_to_a_template_that_prints_only_the_first`.

**Cost.** Two more renderings when a template is loaded. With such a template, a chat with several parts has another
prompt than the other two APIs.
