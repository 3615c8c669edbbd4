# A rejected probe hid that a template prints only the first part

**Found by.** An independent tester (a model), testing the repairs that followed the reviews.

**Symptom.** With Mistral 3's template and no `eos_token`, later `system` blocks were still missing. No release had
this.

**Script.** The tester's own. It exits 0, also with `--control`.

**Cause.** Both probes had an assistant's message, which that configuration rejects.

**Fix.** Some probes have only a user's message, or that and a system message.

**Test.** The template of `test_no_part_is_lost_to_a_template_that_prints_only_the_first` rejects an assistant's
message.

**Cost.** None.
