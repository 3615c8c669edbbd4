# A gateway that had been idle counted as lost

Found by an independent tester (a model) of streams. Script: `review-streams-idle-gateway-counts-as-lost`.

Without a fault, another gateway restarted its new waiting flex responses, whose streams ended with `stream_superseded`.

**Cause.** An idle process writes no heartbeat, and the others kept that finding until their next listing.

**Fix.** A process renews an old heartbeat before it writes an entry. An observer lists the heartbeats again after the entries.

**Test.** `tests/python/test_background_recovery.py`: `test_an_idle_gateway_renews_its_heartbeat_before_it_returns_an_id`.

**Cost.** One more write for the first response after an idle time.
