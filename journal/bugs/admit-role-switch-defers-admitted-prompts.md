# A role switch put admitted prompts behind new requests

Found by an independent tester (a model), area: admission. Script: `admit-role-switch-defers-admitted-prompts.py`. It was a
regression that no release had.

**Trigger.** `--workers 6` with `hardware.prefill_tokens_per_second=16000`, and short prompts that overload the prefill pool. Three readers of a new
120,000-token document, with 60 s timeouts, are admitted just before their decode worker starts to switch. Two had their first token after 22 s instead of 6 s.

**Cause.** The fix for seed 5101514 (`backlog-refuses-requests-after-faults.md`) aborted every attempt on a switching worker whose first token was
seconds away. The scheduler counted them as interrupted answers, and deferred them once the first had spent the budget for those.

**Fix.** Only attempts whose wait no budget limits move early: resumed requests under a baseline policy. Every other attempt stays until its
first token, as in 0.3.0. Seed 5101514 still passes, with 86% good after healing.

**Cost.** A switch again waits for the first tokens of the prompts that were admitted before it.

**Test.** `migration_does_not_abort_a_new_request_during_its_prefill`, which fails without the fix.
