# Reasoning after an assistant's text was refused by strict templates

**Found by.** An independent tester (a model), testing the repair of the prompt adapters.

**Symptom.** A Responses history with that order got a 400 from templates whose roles must alternate. No release had
this.

**Script.** The tester's own. It exits 0, also with `--control`.

**Cause.** The reasoning starts a second assistant's message, which the merge after a rejection left apart.

**Fix.** That merge now joins the reasoning too, as the Messages API does.

**Test.** `test_reasoning_after_a_text_is_merged_for_a_strict_template`.

**Cost.** For such a template the reasoning moves before the earlier text.
