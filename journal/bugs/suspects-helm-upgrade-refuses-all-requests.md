# A rollout of both roles at once refused every request

**Found by** an independent tester (a model) of suspected bugs. Script: `suspects-helm-upgrade-refuses-all-requests.py`.

**Symptom.** With the chart's 2 prefill and 3 decode workers, every probe got 503 for 24 s: both prefill workers were new while the first
decode worker still drained.

**Cause.** A new worker passed `/health` although its version lacked the other role, so the old version's last prefill worker was stopped.

**Fix.** Schedulers tell a new worker to delay `/health` while that would happen. Delaying every worker whose version lacks a role would
block an operator who replaces one worker at a time, so the delay also needs an old worker of the other role to be leaving. A first attempt
failed the script, because it counted draining workers as present. The script and its control exit 0. No Kubernetes was run.

**Test.** `a_rollout_of_both_roles_keeps_the_last_old_prefill_worker_until_the_new_version_can_serve`.

**Cost.** One added message. After an unrelated loss of a worker, a rollout in one sequence can wait up to 15 minutes.
