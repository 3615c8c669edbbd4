# A background response was erased after its client got the id, if its gateway paused for just under 10 s

**Found by** an independent tester (a model), area: stored responses. Script: `review-store-paused-creation-is-erased.py`.

**Symptom.** A gateway paused for 9.85 s during a first save, between the entry and `ID.pending`, and then returned the id. On a bucket every `GET` gave 404, and on a directory
the response failed. It came from the [erasure of failed creations](review-end-late-prompt-keeps-deleted-turn.md), so release 0.5.0 does not have it.

| Cause | Fix | Test |
| --- | --- | --- |
| The recovery erased an incomplete save 10 s after the last heartbeat, which can precede the save by 1.25 s. | It waits for 11.25 s. | `an_entry_may_be_incomplete_until_the_timeout_of_a_save_after_the_last_heartbeat` |
| A first save that found the recovery's tombstones succeeded. | It fails with `store_failed`. | `test_a_creation_that_finds_the_tombstones_of_its_recovery_fails` |
| A directory has no tombstones, and `timeout` accepts a task that has finished, however late. So a pause of 13 s still returned the id. Another tester (a model) found that. | The save checks the clock after its writes. | `a_first_save_fails_if_its_caller_resumes_after_the_deadline` |

The margin needs no slack. The observer counts from the end of the first listing that has the heartbeat, which follows the start of its write, to the start of its last listing.
The save's deadline is fixed before the heartbeat's age is checked. With the first two fixes, the script lost 0 of 4 responses on a bucket and 0 of 6 on a directory.

**Cost.** The text of a lost gateway's incomplete save stays 1.25 s longer. A gateway that pauses for over 10 s after complete writes gives 502 too.
