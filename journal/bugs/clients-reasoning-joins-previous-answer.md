# A reasoning item moved into the previous answer

**Found by** an independent tester (a model), area: clients. Script: `clients-reasoning-joins-previous-answer.py`.

**Symptom.** After two consecutive answers, the second one's reasoning preceded the first one's text.

**Cause.** Reasoning joined any assistant's turn that had none.

**Fix.** Reasoning after text starts a turn, unless the turn has tool calls. Consecutive reasoning items share a turn, as
consecutive `thinking` blocks do. The script and its control exit 0.

**Test.** `test_reasoning_belongs_to_the_next_answer`, which fails on 0.5.0.

**Cost.** Such prompts miss the cache once.
