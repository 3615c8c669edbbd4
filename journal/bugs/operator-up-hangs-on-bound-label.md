# `up --models` hung after a change of `[model]`

**Found by** an independent tester (a model) of the operator's tools. Script: `operator-up-hangs-on-bound-label.py`.

**Symptom.** A second `up` with another `--bytes-per-token` printed nothing for 120 s, and failed without naming the cause.

**Cause.** The schedulers' files kept the first run's bindings, so they refused the workers.

**Fix.** Before it starts the schedulers, `up` releases the labels of its workers and of their rollout in those files. Shares stay. The
script and its control exit 0.

**Test.** `up_binds_its_labels_to_its_present_settings`.

**Cost.** One file write per scheduler at each start.
