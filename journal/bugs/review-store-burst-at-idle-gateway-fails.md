# Concurrent background requests at an idle gateway took seconds on SeaweedFS, and some got 502

**Found by** an independent tester (a model), area: stored responses. Script: `review-store-burst-at-idle-gateway-fails.py`.

**Symptom.** Without a fault, the slowest of 5 to 40 concurrent creations took 2 to 10 s, and those at 10 s got `store_failed`. Stored streams ended late too.
It came from the [fix for idle gateways](review-streams-idle-gateway-counts-as-lost.md), so release 0.5.0 does not have it.

**Cause.** Each save saw the old heartbeat and sent its own write of that one key. The latencies suggest that SeaweedFS serializes such writes with a backoff; its side was not traced.

**Fix.** Saves share a write in flight, and its error. It continues if the save that began it is dropped. A save does not share a write that began over 1.25 s
earlier, because the [recovery's margin](review-store-paused-creation-is-erased.md) depends on that age. So a slow store gets one such write in 1.25 s, beside the periodic one.

**Tests.** `test_concurrent_creations_at_an_idle_gateway_share_a_heartbeat_write` and `concurrent_saves_share_a_heartbeat_write_and_its_result`.

**Cost.** One failed write fails every save that shares it, with a retryable error.

**Open.** A tester of this fix (a model) left one heartbeat write unanswered. That failed 8 to 20 of 20 concurrent saves after 10 s, against 1 before the fix,
although a later heartbeat had succeeded. A save could accept that later one, which was not built for lack of time.
`test_a_creation_outlasts_an_unanswered_heartbeat_write` is the expected failure.
