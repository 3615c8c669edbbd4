# A corrupt frame length stalled a connection for good

Found by an independent tester (a model), area: core. Script: `fleet-corrupt-frame-length-stalls-connection.py`.

Without TLS, one bit added 8 MiB to the length of a frame between the only scheduler and a gateway. Every request of the
next 100 s got a 503, and nothing was logged.

Cause: the checksum is at the frame's end, which never arrived.

Fix: a MessagePack value delimits itself. If it ends inside an incomplete frame, anywhere but 8 bytes before the frame's end,
the connection is closed. A checksum in the header was not tried, because 0.3.0 could not read it. Neither was a timeout,
which would also close the connections of paused peers.

Test: `a_frame_that_arrives_byte_by_byte_fails_only_if_its_length_is_wrong`, which fails without the fix.

Cost: an incomplete frame is parsed after each read, and from 16 KiB on each time that it has doubled. A corrupt length of
such a large frame may therefore be noticed only after as many bytes again.
