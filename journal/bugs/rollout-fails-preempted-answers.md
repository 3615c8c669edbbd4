# A rollout failed a version's preempted flex answers

A known issue of 0.5.0. A preempted stream got 502 about 10 s after its version's last workers had SIGTERM.

**Cause.** A preempted answer waits at its gateway, so its workers looked idle and exited. No other version can continue its tokens.

**Fix.** Flex plan requests say whether their gateway has a preempted answer of the deployment. While those, or admitted requests, are refused
and the model has another version, the scheduler sends `DeferDrain` with its pings. A worker that gets SIGTERM then goes on serving, and reports that it is
leaving. It drains once another worker of its role stays or no answer waits. When all workers of a role are leaving, the version
takes no new requests, so its memory empties. On real processes, the stream failed without this change, and completed with the right text with it.

**Rejected.** Draining workers could accept only resumptions, but every ranking and the store's drain assume that they get no work.
Waiting until the deadline would have passed the old expected failure, and saved no answer.

**Tests.** They replace `a_preempted_answer_outlives_the_workers_of_its_version`, whose scripted scheduler never planned again.

- Gateway: `plan_requests_report_a_preempted_answer_that_waits_behind_another_tenant`
- Scheduler: `the_last_workers_of_a_version_serve_only_a_preempted_answer_until_it_has_resumed`
- Worker: `a_worker_serves_until_the_schedulers_stop_deferring_its_drain`

**Cost and limit.** A drain can start up to 3 s later in such a version, and up to an hour later for a role's last worker.
An answer that is preempted after that worker has begun to drain still fails. Only the growth of running answers, or a request that was already reserved, can cause that.
