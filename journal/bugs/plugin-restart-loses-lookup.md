# A request waits for a lookup that its restarted LMCache server has lost

**Found by** an independent tester (a model) of the LMCache corrections. Script: the tester's `plugin-restart-loses-lookup.py`.

**Symptom.** The server was killed during lookups and returned after 5.7 s. Two of 8 requests waited for `lmcache.mp.mq_timeout` (300 s). Both connectors show it.

**Cause.** LMCache's `LookupState` waits for the lost reply unless the scheduler's ping fails. A ping that is sent during the outage is answered by the new server.

**Considered, by reading; none was built.**

- Failing a scheduler's first ping, as for ranks. Those pings have no id, so the server cannot tell which schedulers it has notified. Failing all for a while disables the cache of new engines.
- A timeout in `get_num_new_matched_tokens`. `LookupState.drain` waits for the same reply, and a slow lookup that is abandoned keeps its locks. A fix must change LMCache's private state.

A lower `lmcache.mp.mq_timeout` shortens the wait.

**Fix.** Heartbeats were the wrong evidence. LMCache's client already watches its socket for a disconnection, but ends only its streams there. The connector now
also gives each pending call its timeout at that moment, and each later transfer until a reply shows a server again (`python/kvfleet/lmcache/disconnections.py`).
This also fixes [a transfer in progress](chunk-lmcache-quick-restart-hangs-engine.md). A server that is paused or loses power closes no connection, and LMCache's timeout applies.

**Test.** `test_the_exit_of_a_server_ends_its_calls_and_later_transfers` uses a real socket. It replaces two expected failures whose mocked clients had none.
