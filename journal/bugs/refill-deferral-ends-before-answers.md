# A deferred refill starts a few seconds before the answers that it protects end

**Found by** an independent tester (a model) of the last fixes, with `refill-deferral-ends-before-answers.py`.
[The deferral](record-prefill-pause-fails-running-answers.md) was incomplete; bf89039 and 0.3.0 fail as many answers.

**How it showed.** With `--workers 3`, 48 answers of 6,000 tokens (900 s timeout) and 18 of 700 tokens (25 s timeout) run, all with 100,000-token prompts.
The prefill worker gets SIGKILL. The 503s lasted 21 s, and 9 of the 18 short answers still got 504 (the tester's runs).

**Cause.** `should_defer_refill` took the deferral that saves an answer from the other workers' wait for memory, which was over `roles.migrate_after`.
It ignored that an answer is also saved when it ends.

**Fix.** Whether a longer deferral helps now depends only on the answers that would outlast it.

**Test.** `a_refill_is_deferred_until_the_answers_with_near_deadlines_have_ended`.

**Cost.** In this state the 503s last until those answers end, with the deferral still bounded by `roles.migrate_after`. Once a second, the scheduler reads
every running sequence once more.
