# A rolling upgrade from 0.2.0 confirmed a log that replaced a lost one

**Found by** an independent tester (a model), area: the latest fixes. Script: `latency-rolling-upgrade-confirms-replaced-log.py`, which was not kept.
The fix was checked with `roster-rolling-upgrade-confirms-replaced-log.py`, written from this entry.

**Symptom.** The schedulers are upgraded. A worker of this release joins, stores blocks and stops. Every scheduler loses its directory while all running nodes are of 0.2.0, and the upgrade then finishes.
A deletion got a 200 with 6 to 25 of its blocks on the stopped worker's disk. That worker erased them when it returned. 0.3.0 answers 200 too.

**Cause.** [A rolling upgrade confirms the new log](steward-stale-released-roster-confirms-log.md) from the roster of a running worker of 0.2.0, which lacks the joins since the schedulers' upgrade.
No running node had a trace of the lost log.

**Fix.** The schedulers now leave one. A worker of 0.2.0 saves any roster record in its own format, so it gets a *cluster record*: the removal of a worker named `deletion log ID`.
It is sent once a majority has saved the log, so that a crash leaves no record of a log that never existed. The upgraded worker reports it with the rest of its old roster.
Another log's id counts as a loss, as it does from a worker of this release. That loss is recorded before the directory counts as converted, and so before the log can confirm itself.
It is recorded only while the roster is unconfirmed, so the record's only possible effect is a 202 until `confirm-roster`.

The deletion now gets a 202 with `is_roster_unconfirmed`, and a 200 after the documented recovery. Without the loss it gets a 202 that names the stopped worker.
`deletions/operator-upgrade-on-full-volume.py` and the other five scripts that start 0.2.0 exit 0, also with `--control`.

**What failed.** Requiring `confirm-roster` after every such upgrade was tried and undone, as that entry says. This entry then concluded, wrongly, that the two cases cannot be told apart.

**What no fix can close.** Stop every worker of 0.2.0 before the first log is created, and start them on 0.2.0 again after its loss (`--stopped`, which still gets the 200).
They got no message from that log, and the schedulers' directories are empty. Every running process thus has the input of an ordinary rolling upgrade, which must get a 200.
A lost log that only schedulers of 0.3.0 kept has sent no record either. The gateways of 0.2.0 save nothing.

**Tests.** `a_cluster_record_reveals_a_log_that_was_lost_during_a_rolling_upgrade` fails without the fix. `a_released_worker_gets_one_cluster_record_once_the_log_is_saved` and
`a_released_worker_that_lacks_only_the_cluster_record_stays_admitted` cover its side effects. `a_rolling_upgrade_does_not_confirm_the_replacement_of_a_lost_log` is the expected failure for a worker without the record.

**Cost.** One message for each connection of a worker of 0.2.0, and about 60 bytes in its log. `LogBatch` has a new field, which is sent only to those workers.

A tester (a model) of the fix showed that the README understated the remaining case (`volume-served-workers-lack-cluster-record.py`): the log exists only once an
upgraded worker or gateway has joined. The README was corrected. Its 18 upgrades with crashes, rollbacks, lost logs and full volumes had no other false 200.
