# A reported lifetime did not begin, or ends early (K58, partly open)

**Found by** the review of the docs (a model).

**Symptom.** `usage.cache_lifetime` reported a grant, but its blocks had no lifetime if the scheduler failed between its plan and the admission.

**Cause.** Only the scheduler that made a plan knew its homes, and it ordered their copies at the admission.

**Fix.** The plan lists those copies, and each standby orders them too. If no scheduler that was told of the plan is still connected at the end of the prefill,
the response grants only the blocks before the first such copy. Ordering the copies with the plan was rejected, because refused requests would get lifetimes.

**Tests.** `a_standby_orders_the_copies_of_a_grant` in `crates/scheduler/src/replication/tests/lifetimes.rs`, and
`a_grant_omits_the_copies_that_no_scheduler_may_have_ordered` in `crates/gateway/src/requests/tests/lifetimes.rs`.

**Cost.** `Plan` has an optional field. A home gets each order with a lifetime once from each scheduler, and fetches the blocks once.

**Still open.** No fix was tried for these two. Their tests are expected failures in `crates/store/tests/store/lifetimes.rs`.

| Trigger | What a fix needs | Test |
| --- | --- | --- |
| The holder restarts. | The end of the lifetime in the SSD record, which is a new format, and a write for each renewal | `a_lifetime_outlasts_a_restart` |
| Requests need the DRAM of unwritten blocks. | Refusing those requests until the SSD and its wear budget have taken the blocks | `a_lifetime_outlasts_a_request_that_needs_all_dram` |
