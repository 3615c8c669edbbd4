# With several versions and no workers, a background request got no id until its deadline

**Found by** an independent tester (a model), area: stored responses. Script: `review-store-two-versions-id-waits-for-deadline.py`.

**Symptom.** Credit admitted the request during a stall of the scheduler, and the decode workers died. The `POST` had no status line for its whole timeout, and then mostly got `store_failed`.

**Cause.** The id needs a version, which the request took from its credit only if every scheduler was lost. A running scheduler had no plan, and since
[the request counts as a background one](final-two-versions-background-response-fails-at-scheduler-pause.md), no timeout ended that wait.

**Fix.** It also takes the credited version at any refusal from a second after its arrival on, including a deferral for overload.

**Test.** `a_background_response_takes_the_credited_version_if_the_schedulers_have_no_plan`.

**Cost.** That id takes up to about 1.5 s. The request then waits for its version, even if another has room first, unless its own stops.
