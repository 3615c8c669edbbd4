# A put that had timed out was stored after a deletion's 200

**Found by** an independent tester (a model) in the area of suspected bugs. Script: `suspects-timed-out-put-survives-deletion.py`.

**Symptom.** A worker paused, a put without a scope timed out, and the tenant deleted its cache. After the 200, another
client read the value.

**Cause.** Such a put carried no log position, so the worker dated it when it read the request from its socket. The same
held for an interrupted or delayed put.

**Fix.** Every put carries a scope. Without one from the caller, the client opens one for the start of the call, and its
puts reuse that for 1 s. An older scope is safe, because it is covered by more deletions. If the scheduler finds it
covered, the put opens another for its own start. The client's separate check of its recent puts without a scope is
gone. No message changed.

**Tests.** `a_put_without_a_scope_tells_its_worker_which_deletions_preceded_it` in the pool client.

**Cost.** One more query a second for each client that puts without a scope. Such a put fails with `NotStored` if it
overlaps a deletion of its tenant, or if its worker lacks one. Clients of 0.5.0 keep the bug until they are upgraded.
