# A reload accepted malformed scheduler addresses

**Found by** an independent tester (a model), area: the operator's tools. Script:
`operator-reload-accepts-malformed-addresses.py`.

**Symptom.** After SIGHUP with `addresses = ["s0:7000,s1:7000"]`, a URL or a leading space, every node dropped its schedulers and
requests got 503.

**Cause.** Any text before the last colon counted as a host.

**Fix.** A host must be a name, an IPv4 address or an IPv6 address. The same check covers `--schedulers` and the start.

**Test.** `an_address_with_a_malformed_host_is_rejected`.

**Cost.** A node with one malformed entry used to start without that scheduler, and now refuses to start.
