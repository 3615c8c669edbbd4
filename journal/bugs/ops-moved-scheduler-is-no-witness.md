# A scheduler that had moved under its name was never a witness

**Found by** an independent tester (a model) of the operator's tools. Script: the tester's `ops-moved-scheduler-is-no-witness.py`.

**Symptom.** Replace one of three schedulers under its name while the old process runs. Later, kill the third and restart the first with
SIGTERM. Deletions got a 503, and restarted workers missed.

**Cause.** A namesake may answer a peer's processes that the witness never meets, so a scheduler that had ever met one witnessed nothing.

**Fix.** It witnesses the stop of a process that sent it a message after the namesake had left both its connections and its list.
No later process of that peer can have met the namesake before then. The last round of a SIGTERM is such a message.

**Test.** `a_moved_scheduler_witnesses_only_the_stops_after_its_namesake_has_left`.

**Cost.** None.
