# With two versions, a background response fails when the schedulers pause

**Found by** an independent tester (a model), area: the final check of the promises. Script: `final-two-versions-background-response-fails-at-scheduler-pause.py`.

**Symptom.** It got its id, and was `failed` 59 s before its deadline. With one version it waits. Release 0.5.0 fails it too.

**Cause.** Only its lease terms said that a request is a background one, and those follow the choice of its version. So `apply_refusal_backoff` failed it like
any other request that has not started. The failure announced the admission, and the handler then returned the id.

**Fix.** The submission says it from the start, which also covers a request that is still an estimate. Once every scheduler is lost, the request takes the version whose credit
admitted it, so that its id does not wait for their return.

**Tests.** `test_a_background_response_with_two_versions_outlasts_a_pause_of_the_schedulers` and
`a_background_response_takes_the_credited_version_and_waits_if_every_scheduler_is_lost`.

**Cost.** That id takes up to a second. The credited version may not be the one that has the session's blocks.
