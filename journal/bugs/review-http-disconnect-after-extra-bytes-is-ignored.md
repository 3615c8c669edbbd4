# A disconnect after extra bytes does not cancel an unstreamed answer

**Found by** an independent tester (a model), area: the HTTP server. Script: `review-http-disconnect-after-extra-bytes-is-ignored.py`.

**Symptom.** An HTTP/1.1 client sent a CRLF after its body and then closed. The answer ran for another 47 s, and counted as completed. Release 0.5.0 has it too.

**Cause.** `hyper` does not read from the socket while its buffer has bytes of a later request, so nothing sees the end of the stream.

**Not fixed.** No fix was tried. The gateway could wait for `EPOLLRDHUP` on the socket while a request is open.

**Test.** `known_issue_a_disconnect_after_extra_bytes_cancels_the_work`, an expected failure.
