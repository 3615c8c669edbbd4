# A put that started before a deletion was readable after its 200

**Found by** an independent tester (a model) in the area of deletions. Script: `review-deletions-put-borrows-later-scope.py`.

**Symptom.** With two threads on one client, 10 of 10 values at the end of a long chain survived.

**Cause.** A put read the default scope after hashing its keys. Another put had opened it meanwhile, after the deletion.

**Fix.** A put reads the default scope first.

**Tests.** `a_put_does_not_use_a_default_scope_that_was_opened_after_its_start`.

**Cost.** None.
