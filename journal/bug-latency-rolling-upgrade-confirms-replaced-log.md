# A rolling upgrade from 0.2.0 confirms a log that replaces a lost one (open)

**Found by** an independent tester (a model), area: the latest fixes. Script: `latency-rolling-upgrade-confirms-replaced-log.py`.

**Symptom.** The schedulers are upgraded. A worker of this release joins, stores blocks and stops. Every scheduler loses its directory while all running nodes are of 0.2.0, and the upgrade then finishes.
A deletion gets a 200 with 6 to 25 of its blocks on the stopped worker's disk. That worker erased them when it returned. 0.3.0 answers 200 too.

**Cause.** [A rolling upgrade confirms the new log](bug-steward-stale-released-roster-confirms-log.md) from the roster of a running worker of 0.2.0, which lacks the joins since the schedulers' upgrade.

**Status.** No running node has a trace of the lost log, so the schedulers get the same messages as in an ordinary rolling upgrade. The only fix found is to require `confirm-roster` after every such upgrade.
That was tried and undone, as that entry says.

**Test.** `a_rolling_upgrade_does_not_confirm_the_replacement_of_a_lost_log` is an expected failure. It has the inputs of `a_rolling_upgrade_confirms_the_roster_once_every_directory_has_joined`, so only one of them can pass.
