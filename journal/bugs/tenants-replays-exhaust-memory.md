# Concurrent replays were loaded before they were charged

Found by an independent tester (a model) of tenants and limits. Script: `tenants-replays-exhaust-memory`.

600 replays of an answer of 40,000 tokens took a gateway to between 1,560 and 2,600 MiB.

**Cause.** A replay charged the size of the input, and then loaded all events.

**Fix.** A replay reads the size of the events, and waits for that much of the buffer that saves use too. Tenants take turns. It then keeps,
and is charged for, only the events that its client lacks. A plain read is charged for the output too.
The script peaks at 176 MiB, and all 600 replays get 200.

**First attempt.** Replays polled the body memory with a backoff. That left the memory idle, and refused replays after 10 s.

**Test.** `tests/python/test_background_recovery.py`: `test_concurrent_replays_wait_for_the_body_memory`.

**Cost.** Up to four more store calls for each replay.
