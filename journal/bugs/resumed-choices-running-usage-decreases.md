# The running usage of a resumed stream with several choices decreased

**Found by** the project's [history check](../history-checks.md), in its first run: in 57 of 61 resumed streams with `n` above 1.

**Symptom.** With `continuous_usage_stats`, `completion_tokens` went from 69 to 20 at a resumption, and reached the true count some chunks later. The usage
chunk and the bill were right.

**Cause.** A resumed stream decodes each choice again from its first token, and a chunk had the total of the choices that were decoded so far.

**Fix.** A chunk counts the client's tokens of every choice, which its event id has.

**Test.** `test_the_running_usage_counts_every_token_of_the_client`, which fails without the fix.

**Cost.** One sum over the choices for each chunk, with that option only.
