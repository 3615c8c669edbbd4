# A stream with `n` above 1 that was resumed after its first chunk was billed as cached

**Found by** an independent tester (a model) of the fixes to choices. Script: `review-choices-early-disconnect-bills-new-prompt-as-cached.py`. Release 0.5.0 has it too.

**Symptom.** With `n: 16` and no fault, 39 of 40 new prompts of 3,020 tokens had 2,560 cached tokens.

**Cause.** Event ids and the record of a cancelled request take the least count of the choices, and a choice had one only from its first token. Other choices
got theirs before the one that had computed the prompt. The resumption restarted that one, which hit its own blocks.

**Fix.** One of several choices reports its count when its prefill starts and ends. Until its first token, that count enters the event ids and the record.

**Rejected.** The count at the admission is 0 for an estimate and on credit, so a cached prompt would be billed as uncached.

**Tests.** `a_new_prompt_is_not_cached_for_choices_that_resume_after_their_first_chunk`, `one_of_several_choices_reports_its_prefill_before_its_first_token`
and `a_choice_without_a_token_counts_with_its_prefill_once_another_has_one`.
