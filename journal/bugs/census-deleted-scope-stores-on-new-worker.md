# A put in a deleted scope succeeded on a worker without a log

**Found by** an independent tester (a model) of the core. Script: the tester's `census-deleted-scope-stores-on-new-worker.py`.

**Symptom.** After a 200, all three schedulers crashed, and one returned with an empty directory. A new worker started. It stored 9 to 11
of 30 puts in the deleted scope, and a later scope read them until the majority returned.

**Cause.** The worker compared the scope's cluster with its own only if it had one.

**Fix.** A worker that has joined no log refuses a put whose scope is from one. It would have dropped those values when it joined.
The script and its control exit 0.

**Test.** `a_worker_stores_a_scoped_put_only_after_it_has_joined_the_scopes_cluster`, which fails without the fix.

**Cost.** A worker takes no scoped puts until it is verified. A second tester saw them all fail while a directory of 0.2.0 awaited conversion, and on workers
without a directory after a crash, with two of three schedulers back. In a healthy cluster, none of 6,153 puts failed while eight workers joined.
