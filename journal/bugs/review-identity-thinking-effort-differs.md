# A label's prompt format omitted `api.disabled_thinking_effort`

**Found by** an independent tester (a model) of cluster identity and labels. Script: `review-identity-thinking-effort-differs.py`.

**Symptom.** Simulated workers with another value replaced the first ones of a label, and the same request got another prompt.

**Cause.** The digest listed the keys of `[api]` by hand.

**Fix.** The digest has the key. An exhaustive pattern makes each new key a compile error until it is classified. No release has saved such
a digest.

**Test.** `the_prompt_format_covers_each_setting_that_shapes_a_prompt`.

**Cost.** None.
