# Answers that shared a slow HTTP/2 connection were reset

Found by an independent tester (a model), area: the HTTP server. Script: `server-http2-resets-shared-downloads.py`. It
was a regression that no release had.

Trigger: 40 responses of 60 KB on one connection that the client reads at 100 KB/s. 37 were reset.

Cause: each body had to arrive at the minimum rate by itself.

Fix: what the client reads of any body on the connection extends each stream's timer. Cost: a stream with a closed
window lasts while its connection carries other bodies at the minimum rate.

Test: `answers_that_share_a_slow_connection_all_arrive`, which fails without the fix.
