# Control messages had no checksum without TLS

Known from the docs (K10). It has no script.

A flipped bit that TCP's checksum misses, or that a proxy causes, could change a token and so the answer.

Fix: every frame ends with a 64-bit checksum, and a mismatch closes the connection. Release 0.3.0 ignores bytes after a
frame's value, so no negotiation is needed: the first frame shows whether the peer sends checksums.

Test: `a_flipped_bit_is_an_error_in_the_first_frame_and_in_a_later_one` in `crates/transport`, which fails
without the check. Cost: 8 bytes and two hashes for each frame. A damaged small block now ends its connection's other
fetches too.
