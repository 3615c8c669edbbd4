# Control messages had no checksum without TLS

Known from the docs (K10). It has no script.

A flipped bit that TCP's checksum misses, or that a proxy causes, could change a token and so the answer.

Fix: every frame ends with a 64-bit checksum, and a mismatch closes the connection. Release 0.3.0 ignores bytes after a
frame's value, so no negotiation is needed: a connection requires checksums once its peer has sent one.

Test: `a_flipped_bit_is_never_a_message_and_a_released_peer_needs_no_checksum` in `crates/transport`, which fails
without the check. Cost: 8 bytes and two hashes for each frame. A damaged small block now ends its connection's other
fetches too.
