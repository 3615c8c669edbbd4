# A late write of a follow-up's prompt keeps a deleted earlier turn

**Found by** an independent tester (a model), area: review of the last fixes. Script: `review-end-late-prompt-keeps-deleted-turn.py`.

**Symptom.** A bucket answered the first PUT of a background follow-up's `.prompt` with 503, and applied it after that response had ended. The parent's deletion then
left its token ids in that object. No API returns them. Release 0.5.0 stores no prompts.

**Cause.** The outcome removes `.prompt` without a tombstone, so the late conditional write succeeds, and a deletion erases only its own response's objects.

**Not fixed.** No fix was tried, and only the script shows it.
