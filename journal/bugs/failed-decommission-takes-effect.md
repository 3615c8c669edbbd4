# A failed `decommission` of a paused worker took effect later (L8)

**Found by.** An independent tester (a model), as lead L8.

**Symptom.** The command said that the worker is not connected, and to start it and try again.

**Cause.** The order was already in the paused worker's socket.

**Fix.** A scheduler first asks the worker for its state, with an empty batch of the log, and sends the order in reply.
The request ends with the connection, which is when the command fails. Workers of 0.3.0 answer that batch too. The first
fix only changed the message.

**What stays.** A worker that is paused after its answer has begun the decommission, and finishes it when it resumes. The
error says so. No exchange can close that, because its last message can be delayed in the same way.

**Test.** `tests/http_api/deletion_log/`: `a_failed_decommission_of_a_paused_worker_has_no_effect`. It fails on the
previous binary.

**Cost.** One round trip for each decommission.
