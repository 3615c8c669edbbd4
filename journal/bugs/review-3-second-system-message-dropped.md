# A second system message was missing from the prompt

**Found by.** An independent tester (a model), testing the repairs that followed the reviews.

**Symptom.** With the templates of Qwen3-VL, SmolLM3, Phi-4-mini and DeepSeek-R1-Distill, a Responses or Messages
request with two system texts was answered from one. 0.5.0 has this too.

**Script.** The tester's own. It exits 0, also with `--control`.

**Cause.** These templates skip the message without an error, so the merge after a rejection never ran.

**Fix.** The probes that run when a template is loaded include several system and developer messages. If one is missing
from a result, these APIs merge them at the start. A chat keeps vLLM's prompt.

**Test.** `test_no_instruction_is_lost_to_a_template_that_prints_only_the_first`.

**Cost.** With such a template, each new system message makes the prompt miss the cache. A template's load renders 16
short probes.
