# An erased drive stood for a later one that its worker could not open

**Found by** reading the code (a model). There is no script.

**Symptom.** Drive X was declared `--absent`, the schedulers were backed up, and drive Y joined. After a restore, the worker could not
open Y. `confirm-roster` succeeded, and deletions did not wait for Y.

**Cause.** A directory that cannot be opened has no known id, so any removed or replaced entry with its worker's name stood for it.

**Fix.** `--absent` saves an entry for each lost directory of the running worker, whose id is derived from the name and from the keys of
all losses and restarts of the log. Only those entries, or an absent member, stand for a directory without an id. Every possible
rollback adds such a key, so no earlier declaration outlives it. Between two such keys the roster forgets no drive that has joined.

Saving each drive's id on the worker's other drives was rejected. It fails if those are new, are from 0.5.0 or were lost at the time,
and if drives have exchanged their paths.

**Test.** `a_declaration_covers_a_drive_without_an_id_only_until_the_schedulers_may_be_restored` in the scheduler.

**Cost.** A worker that keeps listing a directory that it cannot open needs `--absent` again after each restart of a majority of the
schedulers, and if it was not running at the first one.
