# Handshakes had no rate limit (K16)

A design review by a model recorded it. 21,600 TLS handshakes without a key in 5 s took 1.4 cores of the only scheduler, on 3 shared cores.
113 of 113 requests were served meanwhile.

Fix: an address may start 1,024 handshakes at once, and then 250 a second. A further one waits before TLS starts, and is closed if it would wait over 4 ms
(at first 1 s; see `limits-handshake-limit-never-recovers.md`).

Not chosen: a limit for all peers would let a small flood exclude every node. A limit for every address would exclude the nodes that share a
host with the client, so an address from which a node has authenticated is exempt. A process on such a host therefore still has no limit.

Cost: a lock for each accepted connection. Pool clients behind one address share its rate.

Tests: `handshakes_beyond_the_burst_of_an_address_are_paced` and `a_flood_is_delayed_and_then_refused_unless_its_address_has_a_node`.
