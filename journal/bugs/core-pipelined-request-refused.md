# An idle gateway refused pipelined requests

Found by an independent tester (a model), area: core.

Trigger: three pipelined HTTP/1.1 requests with bodies of 180 KB, and a deadline that rules out credit. They got 200, 429 and 429, and now three 200s.

Cause: the kernel's receive time dated the arrival, so the wait for the previous response counted as overload.

Fix: a request arrives no earlier than the last write of the previous response. Writes of the TLS handshake do not count, since they would hide a real wait.

Test: `connections::a_pipelined_request_arrives_when_the_previous_response_ends`, which fails on 0.3.0. Cost: one clock read for each HTTP/1.1 write.

The tester's script is `core-pipelined-request-refused.py`.
