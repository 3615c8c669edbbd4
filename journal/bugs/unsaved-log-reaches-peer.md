# A crash during the log's creation was reported as a lost log

**Found by** the simulator, in deletion seed 2107189. There is no script.

**Symptom.** The only listed scheduler creates the log while an unlisted one runs, and is killed before its first write ends.
After its restart, deletions got a 202 with `is_roster_unconfirmed`, although no disk was lost.

**Cause.** The creator sent the new log's origin to its peer before it had saved it. Its next process created a second log. The two
merged into a third cluster id, so the followers of the second counted as those of a lost log.

**Fix.** A scheduler that has created a log sends nothing to its peers until it has saved it.

**Tests.** `a_new_log_reaches_a_peer_only_after_its_creator_has_saved_it` in the scheduler, and the seed in
`a_crash_during_the_creation_of_the_log_is_no_sign_of_a_loss`.

**Cost.** At a cluster's first start, the creator's first write precedes those of its peers.
