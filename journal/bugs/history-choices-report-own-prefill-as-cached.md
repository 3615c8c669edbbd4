# A request with `n` above 1 reported its own prefill as cached

**Found by** an independent tester (a model), area: histories under faults. Script: `history-choices-report-own-prefill-as-cached.py`. Release 0.5.0 has it too.

**Symptom.** A prefill worker stalled for 200 ms, and the decode workers then crashed. A new document of 60,000 tokens was billed as mostly cached.

**Cause.** The scheduler's log confirmed the tester's guess. The first choice's plan had 0 cached blocks, and the others had 117, all in flight. The first choice was planned again
before its start, and then had 117 in flight too, from the others' bookings. So the choices computed blocks that no plan included, and the lost attempts counted none of them.

**Fix.** A plan says how many of its cached blocks are in flight. With `n` above 1, they all count as computed if the attempt ends during its prefill, or
computes a block beyond its plan. The second rule covers choices that divide those blocks, because a response reports only its least count.

**Rejected.** Counting a plan that is replaced before its start would miss one whose reply never arrived, and would bill work after each rejected reservation.

**Tests.** `blocks_in_flight_that_a_choice_may_have_computed_are_not_cached` and `a_plan_counts_the_cached_blocks_that_are_in_flight`.

**Cost.** `Plan` has a new field, which schedulers of 0.5.0 omit, so their plans keep the bug. If another request computes the blocks in flight, a fault
makes them count as uncached, as in [the known issue](history-choices-divide-prefill.md).

**Not tested.** By reading, a request with `n: 1` can still miss such work. The request that it waits for must be cancelled, and its own attempt must then be lost.

## Its review

An independent tester (a model) showed with `review-choices-document-on-ssd-is-billed-as-uncached.py` that this fix overbilled preempted flex requests without any fault.
Later choices fetch a document from the first one's booking instead of reading the SSD again, and so counted stored blocks as in flight. The plan now counts only the
blocks beyond the stored prefix. `stored_blocks_that_come_from_a_booking_are_not_in_flight` tests that.
