# The pool was unusable without a worker of each role

**Found by** an independent tester (a model) of the pool, with `other-promises/pool-one-missing-role-disables-pool.py`.

**How it showed.** With two prefill workers and the only decode worker killed, 0 of 300 values hit and puts failed.

**Cause.** Pool queries and scopes used the condition for planning completions.

**Fix.** They need only a known fleet with an active worker. A scheduler that lacks a role still declines once it has seen for 6 s that
another scheduler reaches more workers, so that clients fail over. The script now gets 205 hits, and its put is stored.

**Tests.** `pool_clients_are_served_without_a_role_unless_another_scheduler_reaches_it`.

**Cost.** For those 6 s, the clients of a scheduler that is cut off from one role miss that role's values. They used to fail over at once.
