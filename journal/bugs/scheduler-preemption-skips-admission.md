# One long answer of another tenant turned the memory check off

Found by an independent tester (a model) of the scheduler. Script: `other-promises/scheduler-preemption-skips-admission.py`.

**Symptom.** 100 requests were admitted where 19 fit, and 62 failed.

**Cause.** The planner took any preemption as enough, and did not count the requester's booked sequences. The worker
skipped its memory check for such a plan.

**Fix.** The planner checks the request against a forecast without the answers that it would preempt, and counts booked
sequences for each tenant. The worker allows only the preempted tenant's running tokens beyond its memory. The script
now has 18 admitted and none failed.

**Test.** `preemption_admits_only_what_fits_the_memory`, with one tenant and with 100. The worker's check has no test of
its own.

**Cost.** A decision that considers a preemption builds one more forecast.
