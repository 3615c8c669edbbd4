# A paused scheduler put a stopped worker without a directory back on the roster

**Found by** an independent tester (a model) in the area of deletions, and left open in 0.5.0.

**Symptom.** Every deletion got a 202 until `decommission --absent`.

**Cause.** The scheduler read the removal from its peers, and then an older state of the worker. Such workers can share
an entry, so any state restored it.

**Fix.** The removal names the process that left. Only another process restores the entry.

**Tests.** `a_delayed_state_does_not_restore_the_entry_of_a_stopped_worker_without_a_directory`, which was an expected
failure.

**Cost.** An optional field in roster entries.
