# `--advertise` ignored an IPv6 default route

Found by an independent tester (a model), area: limits. Script: `limits-advertise-ignores-ipv6-default-route.py`. No release had it.

**Symptom.** The only scheduler's host maps its name to 127.0.1.1, and has two IPv6 addresses, a default route and no IPv4 address.
With `--listen [::]:7000`, the node refused to start. With a container bridge, it advertised the bridge's IPv4 address without a warning.
Of two default routes, it took the first interface's, whatever its metric.

**Cause.** Only the destinations in `/proc/net/route` were read, and any IPv4 address excluded those of IPv6.

**Fix.** Both routing tables are parsed, with mask, metric and reject flag. Addresses rank by their interface's best default route (IPv4,
then the metric), and only then by family. The node warns whenever the host has several addresses, of either family. No cost.

**Test.** `the_best_default_route_of_either_family_selects_the_interface`.
