# After a 202, a pool client read deleted values that it had put in the last second

**Found by** two independent testers (models), areas: the record of clients' requests, and the operator's tools. Scripts: `census-own-put-read-after-202.py` and `steward-own-put-hits-after-202.py`.

**Symptom.** A client puts values, a deletion gets 202, and the same client gets them within 1 s, although its scheduler has the deletion. With a worker that was cut off
from the scheduler, up to 11 of 20 values hit in a new scope. With workers of 0.3.0, 8 of 8 hit. After a 200, `lookup` also counted such values, which `get` then missed.

**Cause.** A client remembers its puts for 1 s, so that it reads them before the workers' reports arrive. It added their holders to the scheduler's answer,
which omits the workers that lack a deletion.

**Fix.** If the answer does not name a recent put's holders, the client asks for the scope of the put's salt. It ignores a scoped put of another epoch, an unscoped one that a deletion may have followed,
and any put if no scheduler answers that query. A new field of the handshake identifies nodes of 0.3.0: every deletion of the tenant covers a put to such a worker, and such a scheduler is not asked.
Both scripts now see no hit, in two runs each. Sending the holders with the lookup would save the query, but its answer has no room for a rejection, and was not built.

**What stays.** [A client of 0.3.0 still has the bug](released-client-reads-deleted-value.md). Three gaps in this fix are closed in [a later one](verify-put-on-worker-that-lacks-deletion.md).

**Tests.** The three tests in `crates/client/src/pool/directory.rs` fail without the check. `a_client_reads_its_puts_after_a_deletion_but_not_those_before_it` guards the reading of a client's own puts.

**Cost.** A get or lookup between a put of its keys and the worker's next report takes one more round trip to the scheduler, or up to three just after a deletion.
A put that overlaps a deletion, or follows it by less than that round trip, can miss until that report.
