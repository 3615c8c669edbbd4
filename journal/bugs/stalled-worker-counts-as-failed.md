# A worker that lacks CPU counts as failed (K14, open)

Found by the project's load tests (`thousand-processes.md`).

**Symptom.** In the gateway's state machine, a decode worker that stalls for 350 ms loses both of its requests, which are
planned again. After 250 ms it keeps them. Each stall starts 40 ms after a heartbeat.

**Cause.** A gateway treats a silence of `requests.worker_timeout` as a failure, unless most workers are silent.

**Why it stays.** docs/promises.md says that a silent worker is left after 350 ms. Until then, a gateway receives the same from a worker that
will run again as from one that has lost power, so no rule can keep that promise and spare the first.

| Option, not built | Reason |
| --- | --- |
| Count the silence from the next heartbeat's due time | It passes the test by moving the limit to 400 ms, for dead workers too |
| A longer timeout for a worker that has returned before | It breaks the promise for the workers that pause most |
| Keep the old attempt until the new one has a token | The relay's exactly-once rule rests on one live attempt, and the prefill is repeated anyway |

[The degradation of stalled workers](stalls-degrade-workers.md), which amplified this, is fixed.
A machine that is short of CPU needs a larger `requests.worker_timeout`.

**Test.** `a_worker_that_stalls_for_350_milliseconds_keeps_its_requests` is expected to fail.

**Cost.** None.
