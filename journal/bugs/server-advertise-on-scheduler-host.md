# A worker on the only scheduler's host advertised loopback

Found by an independent tester (a model), area: server. Script: `server-advertise-on-scheduler-host.py`.

**Symptom.** The host `s0` maps its name to 127.0.1.1, and runs the only scheduler and a worker with `--listen
0.0.0.0:7001 --advertise s0:7001`. The worker logs a warning, and a gateway on another host never becomes healthy.

**Cause.** `find_source_ip` finds no scheduler beyond loopback.

**Fix.** The node then advertises the host's only address. Of several, it takes that of the default route's interface and warns; without
a default route, it refuses to start and lists them. `localhost` stays loopback, and so does any name on a host without a network.
Refusing whenever there are several addresses would stop a cluster on one host that has a container bridge.

**Cost.** Such a node, the scheduler included, has another address after the upgrade. If the cluster's network is not that of the
default route, the choice is wrong, and only the warning and the worker's health say so.

**Tests.** `a_node_on_the_only_schedulers_host_does_not_advertise_loopback`, which was an expected failure, and
`several_addresses_need_a_default_route`. Another test requires that `localhost` stays loopback, so the first supplies the name `s0`, its address 127.0.1.1 and the
host's interface, and requires that interface's address on any machine. `a_host_with_a_route_has_an_interface_that_replaces_loopback` uses the real resolver and interfaces.
