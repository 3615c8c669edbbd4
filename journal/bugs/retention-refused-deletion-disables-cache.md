# A deletion that got 503 disabled its tenant's cache

Found by an independent tester (a model) of retention. Script: `finds/retention-refused-deletion-disables-cache.py`.

Two of three schedulers are killed while deletions of a tenant are in flight. Ten seconds after the 503, none of 8 repeated
prompts hit. Release 0.3.0 did not have this bug.

**Cause.** Since requests are fenced by log position, a scope is cached only if scheduler, gateway and worker agree on its
epoch. Any lasting difference between their logs therefore disables the cache; this bug and those of the restored and the relayed record
are three such differences. Here the scheduler fenced by unaccepted records, which it sends to no follower.

**Fix.** When a round has been open for 1 to 2 s, the scheduler plans, opens pool scopes and lists holders by a copy of the log with only
the records that are accepted or that a follower has.

**Rejected.** Sending unaccepted records to followers would make their next verification report a loss. Never fencing by them
would allow hits just after another scheduler's 202.

**Test.** `an_unaccepted_record_stops_fencing_until_it_is_known_to_be_accepted` in `crates/scheduler/src/deletion/tests/epochs.rs`.

**Cost.** A second copy of the log in memory during such an outage. A scheduler that is cut off between saving a record and
learning of its acceptance cannot tell that from a 503, so it counts as lacking the deletion (cut-off-nodes-hit-after-202.md).
