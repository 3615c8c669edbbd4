# Puts failed once the schedulers had restarted without `--data-dir`

**Found by** a developer (a model), as a regression of `suspects-timed-out-put-survives-deletion.md`. There is no script.

**Symptom.** Every pool put of a tenant with an earlier deletion got `NotStored`.

**Cause.** Every put carries a scope from a scheduler. One without a directory had an empty log, so the scope had epoch 0, which the
workers' logs covered. Scoped puts of 0.5.0 failed in the same way.

**Fix.** Such a scheduler pulls the records of its followers into memory, as it did from those without a cluster. It still verifies none of
them, and it truncates nothing, since their logs would not follow. Letting a worker give such a put its own epoch was rejected: a put that
was delayed past a deletion would be stored again.

**Test.** `puts_succeed_after_a_deletion_once_the_scheduler_restarts_without_its_directory`, which also requires that a scope from before
the deletion is refused.

**Cost.** The log's memory on that scheduler. No message changed.
