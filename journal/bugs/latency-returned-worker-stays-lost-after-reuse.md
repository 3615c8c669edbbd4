# A worker that moved away and back stayed lost if another took its second address

**Found by** an independent tester (a model), area: the latest fixes. Script: `latency-returned-worker-stays-lost-after-reuse.py`.

**Symptom.** A worker moves from address A to B and dies. A known worker takes B, and the first returns at A within 30 s. `status` listed it as active at A and as lost at B.

**Cause.** A regression from [an earlier fix](status-reused-address.md), which moves the entry at B to the departures. The entry at A then had no successor, so A did not count as a new address.

**Fix.** That move also removes the entries that the departed one succeeded, as their timeout would have.

**Test.** `a_worker_that_moves_back_is_listed_once_although_another_took_its_second_address`, which fails without the fix.

**Cost.** One more scan of the workers when a known worker takes another's address.
