# A resumed stream repeated a finish chunk or `prompt_token_ids`

**Found by** an independent tester (a model) of responses and streams. Script: the tester's `responses-resumed-stream-repeats-fields.py`.

**Symptom.** With `max_tokens: 0`, each resumption repeated the `finish_reason`. With `n: 4`, 14 of 90 resumed streams repeated the prompt's ids.

**Cause.** An end without a token had the position of the start. The ids were dropped only if a replayed chunk came first.

**Fix.** Such an end has a position of its own, and any resumed stream drops the ids. The script and its control exit 0.

**Test.** `test_an_end_without_tokens_is_not_repeated` and `test_the_prompts_token_ids_are_not_repeated`, which fail on 0.5.0.

**Cost.** None.
