# An interrupted answer whose prompt was on SSD never resumed

Found by an independent tester (a model) of the scheduler. Script: `crashes-and-hangs/scheduler-resumed-request-starves-on-ssd.py`.

**Symptom.** After a rolling restart, an answer with a million prompt tokens was deferred until its deadline while any
other request ran. Follow-ups on the document were refused.

**Cause.** `Budget::compute` took every cached block as free, so no plan could meet the budget.

**Fix.** The unavoidable time includes the reads on idle SSDs (`Router::predict_supply_seconds`), up to the time of
computing the blocks again. A cold prompt that needed between the target less the margin and the target starved in the
same way, so a resumed request's budget is extended from half of the target on.

**Tests.** `long_prompt_on_ssd_is_planned_beside_a_short_request` and
`stalled_prompt_that_takes_almost_the_target_is_planned_beside_a_short_request`.

**Cost.** A very long prompt on SSD can be served after the first-token target, where it was refused before.
