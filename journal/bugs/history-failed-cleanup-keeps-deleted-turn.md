# One failed removal after a follow-up's commit kept a deleted turn

**Found by** an independent tester (a model), area: recorded histories of stored responses under faults. Script: `history-failed-cleanup-keeps-deleted-turn.py`.

**Symptom.** The removal of a background follow-up's `ID.prompt` failed once. The previous turn's token ids then outlived its deletion.

**Cause.** The error was only logged, and the response's entry was removed.

**Fix.** The entry stays until the prompt is gone, so the recovery repeats the cleanup. [The fix of late prompts](review-end-late-prompt-keeps-deleted-turn.md) has that change and its cost.

**Test.** `test_a_prompt_does_not_outlive_the_deletion_of_an_earlier_turn[cleanup]`.
