# A damaged turn changed a follow-up's prompt

**Found by.** An independent tester (a model), testing stored responses, by reading.

**Symptom.** A changed byte of a stored turn that left valid JSON gave the follow-up another prompt, with status 200.

**Cause.** Turns had no checksum.

**Fix.** The header has a checksum of the items, the salt, the ancestors and the expiry. A mismatch is `store_failed`.
Turns of 0.5.0 have none, and are read as before.

**Test.** `crates/gateway/src/storage/tests.rs`: `a_changed_bit_of_a_turn_never_changes_a_history`.

**Cost.** One XXH3 pass over each turn that is written or read.
