# Short timeouts made a decode worker refuse other requests

Found by an independent tester (a model), area: admission. Script: `admit-short-timeouts-refuse-other-requests.py`. It was a
regression that no release had.

**Trigger.** 1+1 workers, one tenant, no fault. 3 requests/s read a cached document of 60,000 tokens. 2 requests/s have a `stop` string,
`max_tokens` 2,048 and a 4 s timeout, and end after about 13 tokens. 6 to 29 of the 120 readers got 429 from a worker that was 30% full.

**Cause.** Admission protected the fleet's mean answer length within each deadline. A timeout just above that length's time in an empty
batch allowed almost no other sequence. It also made fault seed 5505181 refuse every request for 3 s.

**Fix.** As before that change, only certain tokens cause refusals. The predicted length still sends later requests to another worker
if there is one. The two lengths are checked separately, which fixes a second mistake: `min_tokens` had no protection if the predicted
length could not meet the deadline. All 120 readers now complete. In 5505181, 58 of 60 requests are good after healing; 36 completed before.

**Cost.** An answer without a fixed length can again be slowed past a tight deadline (`admitted-requests-cannot-finish.md`).
Its request does not show whether it will be short. In 5505181, 7 admitted requests fail instead of 5.

**Tests.** These fail without the fix: `a_short_deadline_of_an_answer_that_may_end_early_refuses_no_other_request`,
`a_deadline_protects_min_tokens_even_if_the_predicted_length_cannot_meet_it` and
`new_requests_are_served_while_resumed_answers_near_their_deadlines`, which was an expected failure.
`placement_avoids_a_worker_whose_answer_would_miss_its_predicted_length` covers what remains of the earlier change.
