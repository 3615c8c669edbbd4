# Choices that fit got a 400

**Found by** an independent tester (a model), area: histories under faults. Script: `history-choices-that-fit-get-400.py`.

**Symptom.** A request with `n: 16` and 260,000 tokens got `invalid_value` once one of two decode workers had left, although the other had just served it.

**Cause.** The gateway's check counted the whole prompt for each choice, but a decode worker holds a shared prompt once.

**Fix.** It counts the prompt's whole blocks once for each worker, unless the gateway's `hardware.decode_prefix_sharing` is off.

**Test.** `choices_that_fit_only_with_a_shared_prompt_are_served`, which fails without the fix.

**Its review** found [a regression](review-choices-unshared-prompt-is-refused-for-ever.md) for prompts that are not shared.
