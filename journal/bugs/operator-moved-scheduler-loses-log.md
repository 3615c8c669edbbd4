# Moving the only scheduler under its name lost the log

**Found by.** An independent tester (a model), testing the operator's tools.

**Symptom.** Follow "Replace a scheduler" with one scheduler and the same `--name`. The new process created an empty
log, and every worker erased its blocks.

**Script.** The tester's `operator-moved-scheduler-loses-log.py`. It exits 0, also with `--control`, from a copy that
adds `confirm-roster` after the new cluster's first start.

**Cause.** A scheduler ignored a peer with its own name.

**Fix.** Namesakes exchange their logs. While they are connected, a scheduler's own answer to its round counts only once
the namesake has answered too.

**Test.** `tests/http_api/deletion_log/`: `the_only_scheduler_moves_to_another_address_under_its_name`. Fails on release
0.3.0.

**Cost.** A paused namesake delays the other's rounds until its connection ends.
