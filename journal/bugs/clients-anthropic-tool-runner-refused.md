# The `anthropic` package's tool runner failed at its defaults

**Found by** an independent tester (a model), area: clients. Script: `clients-anthropic-tool-runner-refused.py`.

**Symptom.** Its first request got a 400 for `thread`, which the caller never set.

**Cause.** The error lacked the code on which the runner repeats a request without a thread.

**Fix.** The error has `details.error_code`. The script and its control exit 0.

**Test.** `test_the_tool_runner_works_at_its_defaults`, which fails on 0.5.0.

**Cost.** None.
