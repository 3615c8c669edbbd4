# Open requests with large headers took a gateway to 1,300 MiB

**Found by** an independent tester (a model) of scale. Script: `scale-open-requests-keep-uncharged-buffers.py`.

**Symptom.** 12,000 open requests, each with 30 KB of headers and an ignored field of 16 KB, took a gateway to 1,301 MiB with nothing charged.

**Cause.** In a heap profile, each request had two of hyper's read buffers. The request's URI is a slice of the first (48 KiB), so hyper allocated
a second (32 KiB) to watch for the client's close. It keeps that one for the connection's life, like its write buffer (8 KiB) and the handler's future (7 KB).

**Fix.** The URI is dropped with the headers, and the future is boxed, so it is freed when the response begins. hyper cannot shrink a buffer. So
above a quarter of `gateway.max_connections`, a connection that waits for no body returns the unfilled pages of its read buffer to the kernel.
The script's peak is 580 MiB, and 515 MiB with `--control`.

**What remains.** An open request still takes about 40 KB without a charge, a third of it for its tokens in this script. Unfinished headers and
pipelined requests fill the read buffer, and stay resident. Only `gateway.max_connections` bounds these.

**Tests.** `an_open_request_keeps_no_reference_to_its_read_buffer` and `many_idle_connections_do_not_keep_their_large_headers_resident`.

**Cost.** Above that quarter, one system call and a few page faults for each large request. With the release forced on at 300 requests/s, the gateway
took 1.18 and 1.20 cores, against 1.17 and 1.18 without it, and had 180 MiB resident instead of 255.
