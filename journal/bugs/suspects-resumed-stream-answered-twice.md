# A resumed stream completed on both connections

**Found by** an independent tester (a model) of suspected bugs. Script: the tester's `suspects-resumed-stream-answered-twice.py`.

**Symptom.** A gateway and a decode worker paused for 2 s. The client resumed elsewhere, and both connections ended with `[DONE]`.

**Cause.** A regeneration took new stream keys, and fenced nothing. An attachment's fence reached only the workers that were connected at that moment.

**Fix.** A regeneration keeps the keys and broadcasts a higher fencing token. A gateway repeats its fences to each worker that connects. The script and its control exit 0.

**Test.** `test_a_regeneration_supersedes_a_paused_gateway_and_worker`, which fails on 0.5.0. Also `a_worker_that_connects_again_gets_the_fences_that_still_hold`.

**Cost.** A gateway keeps up to 8,192 fences, and sends them in one message for each new connection to a worker.
