# A restart of the LMCache server between two heartbeats blocked vLLM

**Found by** an independent tester (a model) of the connectors' latest fixes. Script: the tester's `chunk-lmcache-quick-restart-hangs-engine.py`.

**Symptom.** The server was killed and listened again before a heartbeat failed. The next request of a CPU engine had no answer within 45 s, and in one run a step
blocked for 148 s, until the tester stopped it. LMCache's own connector shows it too. GPUs were not run.

**Cause.** It is in LMCache. A rank registers again only after a failed ping, and the server answers the ping of an unknown rank with success.
Its `prepare_store` then raises and sends no reply, so by reading the rank waits for `lmcache.mp.mq_timeout` (300 s).

**A second trigger.** Another independent tester (a model) of the plugin restarted the server before an engine's first store, with either connector
(`probe-restart-before-first-store-hangs-engine.py`). The length of that outage does not matter, because a rank's heartbeat starts with its first store or load.

**Fix.** The adapter makes its server fail one ping of an unknown rank, which then registers after its next ping. Until then, the server answers that rank's CPU transfers
with failures, as LMCache does for GPUs. Failing every ping would prevent the registration, which follows only a successful one.
A new script killed the server of a real CPU engine for under 3 s. No request then took over 0.9 s, and hits returned after 19 s, with and without shared memory.
LMCache 0.5.6 behaved the same. GPUs were not run.

**A transfer in progress.** By reading, a call that the server received before its exit never gets a reply, and a CPU rank waits `lmcache.mp.mq_timeout` for it.
The new server does not know that call. [The disconnection now ends it](plugin-restart-loses-lookup.md).

**A server that is paused or has lost power** closes no connection, so a step waited the same 300 s, which is also vLLM's limit for a step. The engine's sockets now use ZeroMQ's
pings, whose timeout of 10 s closes the connection. A lower `mq_timeout` would also fail the calls of a server that is only busy, and LMCache starts its own heartbeat only
with a transfer. A late store is harmless, since its message carries its own copy of the bytes.

**Tests.** `tests/engines/test_lmcache_restarts.py` has the second trigger with a real engine and server, the ping and the replies.

**Cost.** After an outage that a rank has noticed by itself, it can register one heartbeat interval later than before.
