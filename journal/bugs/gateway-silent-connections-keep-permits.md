# Silent connections kept every tenant out

Found by an independent tester (a model), area: gateway. Script: `security/gateway-silent-connections-keep-permits.py`.

64 of 64 connections without a byte were open after 15 s, and a tenant got a 429. Now none is open, and it gets a 200.

Cause: the header timeout started at the first byte, and a connection took its permit when it was accepted.

Fix: the timeout starts at the accept. That alone is not enough, since a client can reconnect or repeat `GET /health`. So a
connection takes its permit at its first authenticated request. Those without one are bounded by closing the oldest.

Tests: `connections::a_connection_that_sends_nothing_is_closed_after_the_client_timeout` and
`tenant_shares::connections_of_one_tenant_and_of_clients_without_a_key_leave_capacity_for_another_tenant`; both fail on 0.3.0.
Cost: a pool that connects over 10 s before its first request must connect again.
