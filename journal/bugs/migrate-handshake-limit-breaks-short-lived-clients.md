# The handshake rate limit refused short-lived pool clients

Found by an independent tester (a model), area: upgrades. Script: `migrate-handshake-limit-breaks-short-lived-clients.py`.
It was a regression from the fix in `handshakes-without-rate-limit.md`. No release had it.

**Symptom.** A program on an address without a node created a `PoolClient` for each of 3,000 tasks. 538 to 848 puts failed with
"Connection reset by peer" on an idle cluster. On 0.3.0, none did.

**Cause.** The limit was made for handshakes without a key, but counted those with a valid one too.

**Fix.** A pool client's successful handshake releases its reservation, so only pending and failed ones count. All 3,000 tasks succeed,
at over 1,000 a second. Not chosen: exempting the client's address like a node's. One valid handshake would then remove the limit
for every peer behind that address.

**Cost.** One more lock for each pool connection. As in 0.3.0, the holder of a key can make handshakes at any rate. The listener cannot
know a key before the handshake, so a client is still refused if its address has over 1,024 pending handshakes, or floods it with failing ones.

**Tests.** `handshakes_with_a_valid_api_key_use_none_of_the_burst` fails without the fix.
`authenticated_handshakes_neither_use_nor_raise_the_rate_of_their_address` and the unchanged
`handshakes_beyond_the_burst_of_an_address_are_paced` show that the limit remains.
