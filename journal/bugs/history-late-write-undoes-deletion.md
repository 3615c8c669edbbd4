# A late write put a deleted response's input back

**Found by** an independent tester (a model), area: the history of requests, as a lead: stores had leftover `.input` and `.prompt` objects.

**Symptom.** A bucket answered the first writes of a background response with 503, and applied them after their repetitions and a `DELETE`.
The input, the prompt and the options then stayed until the conversation expired. No API returned them.

**Causes.** The first save overwrote whatever it found, tombstones included. And the cleanup after a response's end removed those tombstones.

**Fix.** The first save only creates. A cleanup that finds the response deleted writes the tombstones again. So does that of an offloaded input, unless a directory has confirmed its write.

**Tests.** `test_a_late_write_does_not_undo_a_deletion` and `a_first_save_that_follows_the_deletion_and_its_cleanup_leaves_no_text`. Both fail without the fix.
None covers the offloaded input.

**Cost.** One `HEAD` at the end of each background response, which was not timed. After connection resets, the first save has the 3 attempts of every conditional write.

A restart's replacement of the prompt has [its own fix](review-end-late-prompt-keeps-deleted-turn.md).
