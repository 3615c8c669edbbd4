# The idle timeout closed a stream that waited for a busy fleet

Found by an independent tester (a model), area: gateway. Script: `crashes-and-hangs/gateway-idle-timeout-drops-waiting-stream.py`.

A stream that waited for decode memory was closed after 250 s with no outcome. It now completes after 284 s.

Cause: a request stopped counting at its status line, so a silent stream looked like an idle connection.

Fix: a request counts until its response ends. The other timers that can close a connection:

- The idle timer dropped an HTTP/2 connection without `GOAWAY`, so a request on its way was lost. It now starts a graceful close. Pings no longer count as use.
- The first-request timer did not see an HTTP/2 request whose task had not run yet. The request is now counted when it is accepted.
- The drain had a timer of its own; see `core-gateway-drain-drops-upload.md`.
- hyper's header timer runs only between requests. `TCP_USER_TIMEOUT` and HTTP/2's read timer run only while output waits for the client.

Test: `connections::a_silent_stream_does_not_count_as_an_idle_connection`. The 120 s are a constant, so it runs the same timer through a drain,
with `gateway.client_timeout`. It fails if the stream is not counted; it passes on 0.3.0, whose drain had the other timer.
