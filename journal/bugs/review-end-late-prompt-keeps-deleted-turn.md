# A late write of a follow-up's prompt keeps a deleted earlier turn

**Found by** an independent tester (a model), area: review of the last fixes. Script: `review-end-late-prompt-keeps-deleted-turn.py`.

**Symptom.** A bucket answered the first PUT of a background follow-up's `.prompt` with 503, and applied it after that response had ended. The parent's deletion then
left its token ids in that object. No API returns them. Release 0.5.0 stores no prompts.

**Causes.** A deletion erases only its own response's objects, and four things could leave `.prompt` after the outcome.

| Cause | Fix |
| --- | --- |
| The outcome removed it without a tombstone, so a late first write succeeded. | In a bucket the outcome leaves a tombstone. A directory's first write is never repeated, so a late one means a [failed creation](review-store-failed-creation-keeps-input.md). |
| A restart replaced it unconditionally, also over a deletion's tombstone. | In a bucket the replacement has `If-Match`. In a directory it creates its temporary file and then checks for an outcome, whose cleanup removes that file first. |
| A cleanup that failed was only logged. | The response's entry stays until the prompt is gone, so the recovery repeats the cleanup. |
| A gateway was lost during the first save, and the recovery dropped an entry without a record. | The recovery erases what that save has written. |

**Rejected.** A new name for each replacement needs a listing, or a tombstone for every possible name. Listing the directory at every outcome is quadratic for
a document with thousands of questions, so a replacement first writes the marker `ID.replaced`.

**Tests.** `test_a_prompt_does_not_outlive_the_deletion_of_an_earlier_turn`, `test_a_gateway_that_is_lost_during_a_first_save_leaves_no_text`,
`a_late_replacement_of_a_deleted_prompt_leaves_no_text` and `a_replacement_in_a_directory_leaves_no_prompt_after_the_outcome_or_the_deletion`.
The tester's script was not kept; the first test has its steps.

**Cost.** In a bucket, each background response keeps one more empty object until it expires, and takes two more reads after its end. A restart takes two more
`HEAD`s, or one more synced file in a directory. None was timed.

**Limit.** A server that ignores `If-Match`, or rejects the current ETag, gets an unconditional replacement as before.
