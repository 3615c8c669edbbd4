# With two versions, a background response fails when the schedulers pause

**Found by** an independent tester (a model), area: the final check of the promises. Script: `final-two-versions-background-response-fails-at-scheduler-pause.py`.

**Symptom.** It got its id, and was `failed` 59 s before its deadline. With one version it waits. Release 0.5.0 fails it too.

**Cause.** By reading, the request gets its lease terms only once its version is known, so `apply_refusal_backoff` does not see that it is a background one.

**Not fixed.** No fix was tried.

**Test.** `test_a_background_response_with_two_versions_outlasts_a_pause_of_the_schedulers`, an expected failure.
