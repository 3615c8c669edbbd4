# A read during an interrupted restore makes a response unreadable

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A restore into the store of running gateways had copied `ID.turn` but not `ID.response` for 10 s, and a client read that response.
`cp -n` and `cp -u` then skipped it, and every later `GET` gave 404. The backup still had it. Background responses were not affected.

**Cause.** `Records::wait_for_commit` writes a tombstone for a turn that has had no response for the writer's timeout, so that its 404 is final.

**Not fixed.** Three changes were rejected by reading, and none was built.

- A 404 without the tombstone lets a late commit follow it.
- A 502 without the tombstone never ends for a turn that a killed gateway of 0.5.0 has left, because it has no `owners/` entry.
- Omitting the tombstone only long after the deadline makes the decision depend on a wall clock, and leaves recent responses exposed.

**Test.** `test_a_read_during_a_restore_leaves_the_response_restorable`, an expected failure.
