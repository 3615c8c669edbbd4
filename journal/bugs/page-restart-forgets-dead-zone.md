# A restarted scheduler's page omitted a dead zone

**Found by** an independent tester (a model), area: the live page, in a browser.

**Symptom.** After a scheduler restarted while a zone was down, its page was green, without the zone, its workers or a lost gateway.

**Cause.** The lists of absent nodes were only in memory.

**Fix.** A scheduler saves all nodes that it lists in `nodes.json`, at most once a second and only after a change. The next process
lists those that do not return. Present nodes are saved too, since a zone can die together with the scheduler. Without the
file, the verdict names the roster's workers that have not connected.

Asking the other schedulers would not cover a restart of all of them. The roster alone has no zones and no gateways.

**Tests.** `test_a_dead_zone_stays_listed_after_a_schedulers_restart` and `absent_nodes_stay_listed_across_restarts_until_they_return`.

**Cost.** One list of the nodes each second on the decision thread, which was not measured. A worker that stops cleanly while the
scheduler is down shows as lost, which is a warning for an hour unless it returns under its name or address.
