# Cancelled plans kept their link time and decode memory

Found by an independent tester (a model), who read it in the code.

**Symptom.** In the planner, repeatedly planning and cancelling a prompt of 800,000 tokens changed the predicted first tokens
on an idle fleet. It was not run on real processes.

**Cause.** A calendar's intervals had no owner, and a reported sequence counted until a report ended it.

**Fix.** Intervals carry their attempt. They are removed when it is cancelled, ends before decoding, or starts to decode
long before its plan. A cancelled sequence leaves the forecast at once. An interval that was merged from several
attempts stays.

**Tests.** `cancelled_plans_free_their_link_time` and `cancelled_reservation_frees_its_memory_before_the_next_report`.

**Cost.** A worker's view is a few hundred bytes larger. The scheduler's throughput was not measured.
