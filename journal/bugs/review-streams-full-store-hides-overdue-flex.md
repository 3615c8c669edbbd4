# On a full store, a flex background response stayed in progress after its deadline

**Found by** an independent tester (a model) who reviewed the fixes of streams, on 0.6.0 before its release. Script: the tester's `review-streams-full-store-hides-overdue-flex.py`.

**Symptom.** A read at another gateway gave `in_progress` instead of `store_failed`, until the store had space. Also, a deletion left `ID.cached-tokens`.

**Cause.** The reader waited for the owner to announce the overdue save in its heartbeat, which a full store rejects too. The deletion's list of objects
lacked the new one.

**Fix.** A reader whose own last heartbeat or probe has failed treats the save as overdue. A deletion erases the count.

**Test.** `a_save_is_overdue_while_the_store_rejects_heartbeats` and `a_deletion_erases_the_cached_token_count`.

**Cost.** While the store rejects writes, a reader with a fast clock can give `store_failed` for a flex response that still waits. The deletion of a
background response has one more write.
