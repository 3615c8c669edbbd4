# `cached_tokens` was too low after a move

Found by an independent tester (a model), in the area of the gateway. The script is
`wrong-answers/gateway-cached-tokens-after-migration.py`. It exits with 0 after the fix, and so does its control.

**Symptom.** A prompt with 1,024 cached tokens reported 700.

**Cause.** The gateway added up all that each attempt computed, including the answer so far and the prompt's tail once
more.

**Fix.** Each plan computes a suffix, so the longest suffix counts, without the answer. Tokens beyond a plan, after a
failed fetch, are added.

**Test.** `cached_tokens_count_neither_the_answer_nor_a_token_twice` fails without the fix.
`migrates_off_a_paused_worker_and_drops_its_late_tokens` expected the double count, and now expects the single one.

**Cost.** None.
