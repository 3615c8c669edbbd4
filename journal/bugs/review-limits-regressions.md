# Three faults in the new charges of rate limits

An independent tester (a model) found them in a review of [these fixes](../rate-limits.md#output-is-charged-to-the-answer).

| Script | Symptom | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| `review-limits-reconnection-refunds-delivered-tokens` | A client resumed a long stream and then closed it. Of 2,501 delivered tokens, 133 were charged. | The superseded request refunded its tokens for the successor's prediction, which that refunded in turn. | Delivered tokens stay charged. | `the_tokens_of_a_superseded_request_stay_charged_when_its_successor_ends` |
| `review-limits-choices-never-resume-at-other-gateway` | A stream with `n: 2` got 429 at every resumption, with almost the whole limit free. | A gateway that has measured no answer predicts `max_tokens`, so the first choice took the whole limit. | An attached choice is predicted at most its share of the limit. | `all_stopped_choices_restart_at_a_gateway_that_has_measured_no_answer` |
| `review-limits-credit-multiplies-uncached-limit` | In a 250 ms pause of the schedulers, four gateways admitted four times the uncached limit. | The bound on charges without a receipt omitted prompts without a plan. | It counts them as uncached. | `prompts_on_credit_count_as_uncached_while_their_receipts_are_late` |

The second fix was incomplete: the shares add up to the whole limit, so the resumption still got 429 once the tenant had used 2.5% of that. At a gateway
that has measured no speed, such choices now divide the remainder, which `stopped_choices_divide_the_remainder_at_a_gateway_that_has_measured_no_answer`
tests. Until that gateway has delivered 16 tokens of one answer, a burst of such resumptions can exceed the limit.

**Cost.** The first fix brings back what the refund was for: a resumed answer counts for up to two minutes of its output. A successor cannot
take over the refunded amount, because it does not know whether its predecessor was superseded or had disconnected.
`a_long_answer_counts_for_one_window_after_a_reconnection` is an expected failure, and the test of repeated reconnections keeps only its bound against too low a charge.
