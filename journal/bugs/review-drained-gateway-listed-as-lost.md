# A gateway that drained during a scheduler's restart was a warning for an hour

**Found by** an independent tester (a model) that reviewed the fix in [page-restart-forgets-dead-zone.md](page-restart-forgets-dead-zone.md), which caused it.

**Symptom.** After SIGTERM to a scheduler and a gateway, the restarted scheduler showed "Gateways: gateway-1 (lost)". No command clears that.

**Cause.** Every saved node that did not return counted as lost.

**Fix.** A gateway that left while the scheduler was down is listed only while a worker of its zone is lost.

**Test.** `a_gateway_that_leaves_during_a_schedulers_restart_causes_no_warning`.

**Cost.** That scheduler omits a gateway that crashed alone in that time, as 0.5.0 does. The other schedulers list it.

**Still open.** A worker that drains in that time is `lost` until it returns or is decommissioned. A fix needs the other
schedulers' lists, and none was tried. The expected failure is `a_worker_that_drains_during_a_schedulers_restart_causes_no_warning`.
