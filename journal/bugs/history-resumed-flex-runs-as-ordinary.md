# A resumed flex request ran as an ordinary one

**Found by** an independent tester (a model) of clients' histories under faults. Script: the tester's `history-resumed-flex-runs-as-ordinary.py`.

**Symptom.** After an attachment, a flex answer was not preempted, and ordinary requests got 429.

**Cause.** Only the admission set the precedence, and an attachment has none. It also reset the count of engine failures.

**Fix.** A request takes its precedence from its tier when it is created, and the lease carries the count. The script and its control exit 0.

**Test.** `an_attached_flex_request_is_planned_as_flex_and_in_its_epoch` and `an_attached_request_keeps_its_engine_failures`.

**Cost.** One field in a lease.
