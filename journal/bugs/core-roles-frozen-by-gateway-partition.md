# Workers followed a scheduler that planned nothing

**Found by** an independent tester (a model) of the core.

**How it showed.** With the only gateway cut off from scheduler-0 and a prefill-heavy load on 2+4 elastic workers, none switched in 70 s, and a third of the requests were refused.

**Cause.** Workers chose their scheduler by rank alone. For the same reason, a first scheduler that was cut off from one pool could
refill that pool from the other (lead L20).

**Fix.** Each ping says whether its scheduler plans most requests, is a standby or lacks a role, and a change is sent at once. Workers
prefer them in that order, then by rank. The fleet now goes to 4+2 and refuses nothing.

**Tests.** `crates/sim/tests/roles.rs`, `authority_overrides_rank_until_a_ping_is_missed`.

**Cost.** `FleetSize` has a new field. A scheduler of 0.3.0 counts as a standby, and a worker of 0.3.0 still goes by rank.

The tester's script is `core-roles-frozen-by-gateway-partition.py`.
