# Answers that ended at a stop string never counted as ended

**Found by** an independent tester (a model) of the core.

**How it showed.** Six elastic workers got 21 prompts of 60,000 tokens a second, a third of them new, with `max_tokens` 2,048 and a
`stop` string that ended them after about 14 tokens. The fleet stayed at 2+4 with idle decode workers, and refused 8% of the requests.

**Cause.** The gateway ended such an answer with `Release`, which the scheduler counts as a censored length.

**Fix.** The gateway first sends `StopMatched`, and the decode worker reports an end of sequence. A client that disconnects still
counts as censored, so that a mass disconnection does not teach the scheduler that answers are short.

**Tests.** `the_decode_worker_is_told_of_a_stop_string_that_ends_a_stream`, `a_matched_stop_string_is_reported_as_an_end_of_sequence`,
`traffic_that_is_far_from_the_prior_is_learned`.

**Cost.** One more message for each such answer, which a worker of 0.3.0 skips.

The tester's script is `core-stop-strings-inflate-decode-demand.py`.

`the_decode_worker_is_told_of_a_stop_string_that_ends_a_stream` fails if the gateway does not send the message.
