# Over HTTP/2, the 431 had no body and no request id (L21)

A lead from a model's review. Trigger: a header of 33,000 bytes.

Cause: `h2` answers by itself beyond its `max_header_list_size`, and has no hook for that.

Fix: that size is now 64 KiB, and the router applies the limit of 32 KiB. Test: `an_http2_431_has_a_request_id`, which was an expected failure.

Cost: a connection can hold 64 KiB of unfinished headers in place of 32. A larger size would let clients without a key take more memory.

`h2` was read again for a way without a fork. `recv_headers` sends the 431 before the stream reaches the application, and one setting is both the announced and the
enforced size. A filter below `h2` would need a second implementation of framing, flow control and header compression, so it was not built.

Open: a client that ignores the announced 64 KiB still gets `h2`'s own 431. Expected failure:
`an_http2_431_beyond_the_announced_size_has_a_request_id`.
