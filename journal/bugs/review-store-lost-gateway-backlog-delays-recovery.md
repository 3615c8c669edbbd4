# A lost gateway's failed creations delay the recovery of its accepted responses

**Open.** No fix was built, for lack of time.

**Found by** an independent tester (a model), area: review of the store's fixes. Script: `review-store-lost-gateway-backlog-delays-recovery.py`.

**Symptom.** SeaweedFS with 20 ms of latency rejected writes, and 6,000 creations failed at one gateway. After the outage it accepted 20 responses with a timeout of 30 s,
and was killed with the decode workers. The last recovery came after 29 to 42 s instead of 14 s, and 3, 8 and 1 of the responses failed in three runs on an overloaded host.
None failed without the failed creations, or if the surviving gateway had them.

**Cause.** `list_entries` gives every entry of a lost owner `is_unpublished: false`, so `limit_unpublished_entries` does nothing. The accepted responses are shuffled among
thousands of entries that take five reads each. The bug precedes [that limit](review-store-failed-creation-keeps-input.md), but its change enlarged this backlog from 4,650 to 5,950
entries, because an entry stays while the bucket rejects its tombstones.

**Proposed fix.** First read only the tenant and `ID.pending` of a lost owner's entries, 128 at once. Recover those with a record, and at most 512 of the others.

**Test.** `known_issue_the_failed_creations_of_a_lost_gateway_are_recovered_last` is the expected failure. It checks the cause, since the effect is a delay.
