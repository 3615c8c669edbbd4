# Event streams that shared a slow HTTP/2 connection were reset

Found by an independent tester (a model), area: the fleet. Script: `fleet-http2-resets-shared-streams.py`.

Trigger: 40 streams with `return_token_ids`, 10,000 words and 500 output tokens each, on one connection that the client reads at 100 KB/s.
31 to 34 were reset after 16 s.

Cause: only whole bodies and last chunks counted as the client's progress, when they were queued.

Fix: the progress is now the bytes written to the socket. Counting every chunk when it is queued would not do, because the first chunks of all streams are queued at once.
Cost: an atomic addition for each write, and a stream with a closed window lasts while its connection carries other streams at 16 KiB/s.

Test: `event_streams_that_share_a_slow_connection_all_arrive`.
