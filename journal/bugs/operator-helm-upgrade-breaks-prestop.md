# After an upgrade of the chart, a pod of 0.5.0 did not decommission itself

**Found by** an independent tester (a model), area: the operator's tools. Script: `operator-helm-upgrade-breaks-prestop.py`.

**Symptom.** The hook of a scaled-away pod that the rollout had not replaced yet exited with 2, and every later deletion got 202.

**Cause.** The kubelet updates the mounted script in running pods. The new script needed a third argument, which their command
lacks.

**Fix.** That argument is optional.

**Test.** `test_the_hook_of_a_pod_of_0_5_0_runs_the_upgraded_script`.
