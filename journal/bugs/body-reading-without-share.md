# One tenant's bodies took the HTTP threads from the others

Found by a model that combined the inputs of the `security/gateway-*` scripts.

Trigger: one tenant repeats large bodies on many connections, while another sends 20 short requests a second.

Cause: the runtime polls tasks in turn, so a tenant's part of a thread grew with its uploads. A thread with a standing queue then refused every tenant.

Fix: reading and decompressing count against the tenant's eighth of the thread. Beyond it, the tenant's uploads queue, and one starts a turn of 2 ms
each time that the other tasks have run. The thread never idles for this. A standing queue refuses no tenant within its eighth while another is beyond its own.

| The gateway on one core, one run of 6 s each | The light tenant's requests served, before | After |
| --- | --- | --- |
| 100 connections, 6.6 MB of ids in gzip | 0 of 118 | 114 of 114 |
| 60 connections, 2 MB of ids | 14 of 99 | 110 of 110 |

What failed: in the first version, `h2` went on reading for the streams that waited, up to 16 MiB of uncharged memory for each connection. With
24 connections of 16 gzip bodies, peak RSS grew by 376 MiB, against 74 MiB before the change. A connection now reads its next 256 KiB only after its
streams have consumed the last, and the growth is 23 MiB.

Cost: with several tenants, a few clock reads for each frame. Tenants that share a proxy's HTTP/2 connection wait for each other's input on it.
TLS handshakes, headers and requests without a valid key belong to no tenant, and have no share.

Tests: `a_body_does_not_wait_for_the_earlier_bodies_of_another_tenant`, `a_standing_queue_sheds_no_exempt_request` and
`http2_input_stays_in_the_socket_until_it_can_be_decompressed`, which fails on the first version.
