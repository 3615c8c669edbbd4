# A worker that lacks CPU counts as failed (K14, open)

Found by the project's load tests (`thousand-processes.md`).

**Symptom.** In the gateway's state machine, a decode worker that stalls for 350 ms loses both of its requests, which are
planned again. After 250 ms it keeps them. Each stall starts 40 ms after a heartbeat.

**Cause.** A gateway treats a silence of `requests.worker_timeout` as a failure, unless most workers are silent.

**Test.** `a_worker_that_stalls_for_350_milliseconds_keeps_its_requests` is expected to fail.
