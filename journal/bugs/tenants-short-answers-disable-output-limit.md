# A burst of long answers after short ones got three times the output limit (partly fixed)

**Found by** an independent tester (a model) of tenants. Script: the tester's `tenants-short-answers-disable-output-limit.py`.

**Symptom.** After 7,281 tokens of short answers, a burst of 300 requests got about 29,000 more with a limit of 10,000.

**Cause.** Each request was charged the predicted length, and the whole burst was admitted before any answer could correct that.

**Fix.** An answer's exposure is the most that it can generate in a minute, minus its prediction. The sum over open answers is bounded by one limit,
which the gateways divide, or by twice the sum at which predictions have recently held. The script's burst got 5,511 and 6,963 tokens in two runs, so the minute had 128% and 142% of the limit. A fixed bound of one limit was not built: with a default `max_tokens`, it would allow a tenant with 20,000 tokens a minute only four
short requests at a time, for good. What remains is a burst of long answers that is no larger than twice the earlier bursts of short ones. Nothing in
those requests differs, so only refusing the short ones too, or pausing admitted answers, would bound it.

**Test.** `a_burst_is_admitted_on_short_predictions_only_as_far_as_such_bursts_were_short`, and
`test_long_answers_after_short_ones_stay_within_the_output_limit`, which was an expected failure.
`long_answers_stay_within_the_limit_after_bursts_of_short_ones` is an expected failure for what remains.

**Cost.** A burst of short answers with a large `max_tokens` can get 429 with a delay of under a second, until the bound has doubled often enough.
