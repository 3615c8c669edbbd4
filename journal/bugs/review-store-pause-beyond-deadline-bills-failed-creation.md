# A creation that got 502 after a pause beyond its deadline was billed

**Found by** an independent tester (a model), area: review of the store's fixes. Script: `review-store-pause-beyond-deadline-bills-failed-creation.py`.

**Symptom.** A gateway paused for 12 s during the first saves of requests with a deadline of 11 s. Some got 502, though another gateway had completed and billed them.

**Cause.** The wait for the [fence](history-failed-background-creation-is-billed.md) ended at the deadline, so it was zero.

**Fix.** A gateway that is over 250 ms past the deadline waits the whole second, and so returns the id. The script and its control exit 0.

**Test.** `a_fence_is_awaited_beyond_the_deadline_only_after_a_pause` covers the wait, and fails without the fix. Only the script covers the pause.

**Cost.** An error that is already late can be 1 s later.
