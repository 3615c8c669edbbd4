# A corrupt first frame passed for one of release 0.3.0

Found by an independent tester (a model), area: core. Script: `fleet-corrupt-handshake-accepted.py`.

Without TLS, a proxy flipped one bit of the port in a worker's handshake. The worker stayed registered at the wrong port,
and every request got a 503.

Cause: a first frame without a valid checksum was taken for that of a peer that sends none.

Fix: such a peer's value fills its frame, so any other first frame needs a valid checksum. A peer that started without
checksums cannot send one later.

Tests: `a_flipped_bit_is_an_error_in_the_first_frame_and_in_a_later_one` and
`a_released_peer_needs_no_checksum_but_cannot_start_to_send_one`; both fail without the fix. They replace a test that
accepted the change from no checksum to one.

Cost: the first frame of a 0.3.0 peer is parsed twice.
