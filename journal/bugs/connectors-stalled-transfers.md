# A stalled save blocked a step, and loads queued without a deadline

Lead L16, which an independent tester (a model) of the connectors read in the code.

With a paused scheduler, `handle_preemptions` did not return within 20 s for a client timeout of 60 s. Each of 50 queued
loads made its own attempt although the earlier ones had failed.

**Cause.** A preemption must end the saves that read its blocks, and could only wait for them. Only saves had a queue
timeout.

**Fix.** A preemption cancels the put, through a new `cancellation` argument. Bytes that a zero-copy send still
references fail their checksum if the step overwrites them. Loads that have waited 2 s are skipped while loads are
failing. The connector beside a worker keeps its socket timeout of 2 s.

**Test.** `tests/engines/test_vllm_requests.py`: `test_a_preemption_does_not_wait_for_a_stalled_save` and
`test_loads_do_not_queue_behind_failed_ones`.

**Cost.** A preempted request's running save may be lost.
