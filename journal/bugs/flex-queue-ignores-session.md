# A flex request's version ignored its session

An independent tester (a model) read it in the code of 0.5.0.

**Cause.** Behind a queue, a new flex request asked no scheduler, and drew its version by the shares. A refused one drew it too.

**Fix.** A new flex request with several versions always asks. A refusal names its session's version, and it waits in that queue.
If it gets a plan for a version with a queue, it cancels the plan and waits there.

**Tests.** `crates/gateway/src/requests/tests/flex.rs`: `a_session_waits_in_the_queue_of_its_version`.
`crates/scheduler/tests/versions.rs`: `a_refused_flex_request_learns_the_version_of_its_session`.

**Cost.** One more plan request for each such request.
