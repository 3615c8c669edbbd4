# After a 202, a put on a worker that lacked the deletion succeeded in a deleted scope, or exposed a deleted value

**Found by** two independent testers (models), areas: the record of clients' requests, and the latest fixes. Scripts: `put-in-deleted-scope-after-202.py`,
`verify-new-put-reads-deleted-value-on-lagging-worker.py` and `verify-new-put-reads-deleted-value.py`.

**Symptom.** The scheduler has a deletion, and a worker lacks it because its input is delayed or it runs 0.3.0.

| Case | Before | After |
| --- | --- | --- |
| Puts in the deleted scope that succeed, of 40 | 3 | 0 |
| Gets that return the deleted value after an unscoped put of its key, of 40, with one delayed worker | 7 to 15 | 0 |
| The same with workers of 0.3.0 | 40 | 0 |

**Cause.** Only the worker checked a put's scope. An unscoped put has no epoch to check, and a worker keeps the bytes of a key that it holds.
[The client's check](census-own-put-read-after-202.md) took such a put for new data because it began after the deletion. If no scheduler answered a lookup, the client skipped that check.

**Fix.** The placement query carries the scope. If a deletion may cover it, the scheduler places no block, and the client returns `NotStored`.
The client's scope query names the workers of its recent unscoped puts, and the answer says which of them lack a deletion, by the rule that lookups use.
Without a scheduler, every key is a miss, as the docs said.

**Rejected.** Placing puts only on workers that have every deletion fails all puts while each worker is milliseconds behind or runs 0.3.0, and a fallback for that case keeps the bug.
With this fix, 19,266 puts and their gets all succeeded during 200 deletions of other salts (`--control` of the first script).

**Tests.** `no_worker_gets_a_put_in_a_deleted_scope`, `a_scope_answer_names_the_queried_workers_that_lack_a_deletion`, `a_put_is_not_stored_if_the_scheduler_places_no_block`,
`a_later_put_without_a_scope_has_no_holder_if_its_worker_lacks_the_deletion` and `a_recent_put_has_no_holder_if_no_scheduler_answers`. All fail without the fix.

**Cost.** Three new fields, which 0.3.0 skips, and no further round trip. A client misses its own unscoped put on a worker that lacks a deletion, as other clients did, and all of its puts while no scheduler answers.

A later tester's 71,914 pairs of puts and gets, under deletions and faults, read no deleted value. With two of three workers on 0.3.0, 1,039 reads of the
client's own unscoped put missed, against 24 before the fix.
