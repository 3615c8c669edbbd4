# A scheduler at two listed addresses kept losing its connections (L21)

**Found by.** An independent tester (a model), as lead L21.

**Symptom.** With `127.0.0.1:P` and `localhost:P` in one list, each connection replaced the other.

**Cause.** Each address has a dialer, and a peer has one connection.

**Fix.** A dialer claims the process before it confirms the connection. The second dialer logs a warning, and the
scheduler counts once in the list, unless that would remove a member (`ops-reused-address-removes-scheduler.md`).

**Test.** `crates/transport/tests/reload.rs`: `a_scheduler_at_two_listed_addresses_gets_one_connection_and_counts_once`.
Fails with the fix removed.

**Cost.** The second dialer repeats its handshake about twice a second.
