# A worker on the only scheduler's host advertises loopback (open)

Found by an independent tester (a model), area: server. Script: `server-advertise-on-scheduler-host.py`.

**Symptom.** The host `s0` maps its name to 127.0.1.1, and runs the only scheduler and a worker with `--listen
0.0.0.0:7001 --advertise s0:7001`. The worker logs a warning, and a gateway on another host never becomes healthy.

**Cause.** `find_source_ip` finds no scheduler beyond loopback.

**Test.** `a_node_on_the_only_schedulers_host_does_not_advertise_loopback` is expected to fail. No fix was tried.
