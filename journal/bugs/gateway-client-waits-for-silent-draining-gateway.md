# The client never left a gateway that went silent while it drained

**Found by** an independent tester (a model), in the area of the gateway. Script: `crashes-and-hangs/gateway-client-waits-for-silent-draining-gateway.py`.

**How it showed.** A gateway got SIGTERM and then paused, and its streams waited until their deadline.

**Cause.** The client counted silence only during one health probe. A draining gateway refuses connections, so each probe failed at once and restarted the count.

**Fix.** While an attempt is open, the count runs on across failed probes. Without one it restarts, so that the first attempt at a gateway that has just returned gets the whole timeout.

**Test.** `answer_survives_a_gateway_that_pauses_while_it_drains` in `crates/client/tests/completion/main.rs`.

**Cost.** A draining gateway that runs cannot be told from a paused one while it sends a client nothing. So if all of that client's
requests there wait for their first token for over 1 s, they move to another gateway.
