# A draining gateway exited during an upload or a download

Found by an independent tester (a model), area: core.

Trigger: SIGTERM during an upload of 420 KB at 24 KiB/s. The client got a broken pipe after 11 s, and now gets a 200 after 17.7 s.
A client that read an answer of 720,341 bytes at 40 KB/s got 622,363 of them on 0.3.0, and now gets all.

Cause: the drain ended `gateway.client_timeout` after the state machine's last request.

Fix: the drain waits for its connections. Each ends after `gateway.client_timeout` without a request in progress and without progress of its output.
A client without a key does not extend that, and an HTTP/2 client that ignores `GOAWAY` has its later streams refused.

Tests: `connections::a_drain_waits_for_an_upload`, which fails on 0.3.0, and `an_http2_client_that_ignores_the_shutdown_does_not_hold_a_drain`.
Cost: the slowest valid upload, 32 MiB at 16 KiB/s, holds a drain for 34 minutes.

The tester's script is `core-gateway-drain-drops-upload.py`.
